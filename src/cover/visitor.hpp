#pragma once

#include <memory>

#include "cover/player.hpp"
#include "cover/profile.hpp"
#include "cover/system.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

// The client's side of a visit. It makes the visit to the real decoy, as valid HTTP, until the
// relay proves itself, and plays on from there against the relay.
//
//   while (auto write = visitor.poll(now)) {
//     for (const Step& step : write->steps) {
//       visitor.refracted() ? seal_frames(step.size) : seal_http(visitor.content(step));
//     }
//   }
class Visitor {
 public:
  struct Content {
    // step.size - kRecordFrame bytes, or more in the rare case that a request does not fit. None
    // for a frame of a WebSocket that the real decoy has not opened.
    Bytes bytes;
    // In the first request: where its cookie's value lies. That is at least crypto::kOfferChars
    // random characters of base64url, free to replace.
    std::optional<size_t> offer_at;
    size_t cookie_size = 0;
    // So many of the last bytes are a body's, and may be replaced by any that look random.
    size_t noise = 0;
    // So many requests end in it.
    size_t requests = 0;
  };

  // `profile` and `random` must outlive it. `start` is when the client sent its Finished.
  Visitor(const Profile& profile, Visit visit, crypto::Random& random, Instant start,
          System system = System::kLinux);
  Visitor(Visitor&&) noexcept;
  Visitor& operator=(Visitor&&) noexcept;
  ~Visitor();

  // Every record that opened under the decoy's application key, with the application data in it:
  // none for a ticket. Anything that is not HTTP ends the visit.
  void handle_decoy_record(ByteView data, Instant now);
  // Every record that opened under one of our own keys. The first is the relay's proof.
  // `size` is on the wire.
  void handle_relay_record(size_t size, Instant now);
  // The server's close_notify, FIN or reset.
  void handle_close(Instant now);
  // As in Player.
  void postpone(Instant at);
  // Leaves out all but the closing steps.
  void leave(Instant now);

  [[nodiscard]] Instant next_timer() const;
  // A write may also be a window update, which is none of the visit's steps.
  std::optional<Write> poll(Instant now);
  // The real program would be at work on its next step now, and read nothing.
  [[nodiscard]] bool is_computing() const;
  // The real decoy need not do all that the recorded one did. Once it has answered every request,
  // what else the script expects of it is awaited until this time. Otherwise kNever.
  [[nodiscard]] Instant patience_ends() const;
  // If that time has come, goes on as if the decoy had done its part.
  void handle_timer(Instant now);
  // The HTTP for a polled kRecord step. Until refracted(), call it once for each, in order.
  Content content(const Step& step);

  [[nodiscard]] bool refracted() const;
  // The real decoy has begun to answer a request, so no claim can win any more.
  [[nodiscard]] bool fell_back() const;
  // How many of the real decoy's responses have arrived whole.
  [[nodiscard]] size_t responses() const;
  [[nodiscard]] const Player& player() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace refract::cover
