#pragma once

// Chromium gives HTTP/2 window back by a rule: when it reads a body's bytes 5 s or more after it
// last did, or has half of the window to give. It does so for the connection, and for each stream
// that is still open. The times depend on the path, so these frames are no steps of a visit. The
// client sends them between its steps, and a relay passes over them.

#include <map>

#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

class WindowUpdates {
 public:
  static constexpr Duration kInterval = 5s;
  // The windows that Chromium announces.
  static constexpr uint32_t kStreamWindow = 6 << 20;
  static constexpr uint32_t kConnectionWindow = 15 << 20;

  // `gaps` and `random` must outlive it.
  WindowUpdates(const UpdateGaps& gaps, crypto::Random& random) : gaps_(gaps), random_(random) {}

  // The client has sent a request's head. The first also starts the connection's clock.
  void open(uint32_t stream, Instant now);
  // So many bytes of a response's body have arrived, and perhaps its end.
  void handle_response(uint32_t stream, size_t bytes, bool ends, Instant now);

  [[nodiscard]] Instant next_timer() const { return next_; }
  // The frame that is due then. It has a record of its own, of kWindowUpdateSize bytes.
  Bytes take();

 private:
  struct Window {
    Instant last_given;
    uint64_t owed = 0;
    Instant due = kNever;

    void note_read(size_t bytes, uint32_t size, Instant at);
  };

  Duration draw(const Quantiles& gaps);
  // The first of those that are due soonest.
  std::map<uint32_t, Window>::iterator soonest();

  const UpdateGaps& gaps_;
  crypto::Random& random_;
  // By stream, with 0 for the connection.
  std::map<uint32_t, Window> windows_;
  Instant next_ = kNever;
};

}  // namespace refract::cover
