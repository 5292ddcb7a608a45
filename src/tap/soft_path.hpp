#pragma once

#include "tap/path/native_host.hpp"
#include "wire/backplane/sink.hpp"

namespace refract::tap {

// Takes the datagram out of a frame that the data path has made for the backplane, and sends it.
void send_datagram_in(ByteView frame, backplane::Sink& sink);

// The data path in user space: the function that XDP runs, and what the kernel does with its
// verdict. One for each thread.
class SoftPath {
 public:
  // Takes an Ethernet frame, which is valid only during the call.
  using Output = std::function<void(Interface, ByteView)>;

  SoftPath(const Tables& tables, HelloRing ring, Output output)
      : tables_(tables), ring_(std::move(ring)), output_(std::move(output)) {}

  void handle_frame(Interface from, ByteView frame, Instant now);

  [[nodiscard]] const Counters& counters() const { return scratch_.counters; }

 private:
  void split(ByteView frame, Instant now);
  void send_to_backplane(ByteView frame, Instant now);

  Tables tables_;
  HelloRing ring_;
  Output output_;
  Scratch scratch_;
  Bytes buffer_;
  Bytes fork_;
};

}  // namespace refract::tap
