#pragma once

#include <map>

#include "relay/taps/notices.hpp"
#include "tcp/connection.hpp"

namespace refract::relay {

// Asks a tap for the packet that holds the byte `seq`, among those that it has kept up to `from`.
void send_recall(Port& port, Tap& tap, const FlowKey& key, tcp::Seq seq, uint32_t from,
                 Instant now);

// Fetches from the gate's archive those of a dead relay's bytes that a successor must send again.
// It asks for one packet at a time, and has no timer: the connection keeps asking until it is told.
class Recall {
 public:
  Recall(Context& context, const Notices& notices, tcp::Seq first_byte)
      : context_(context), notices_(notices), first_byte_(first_byte) {}

  // `offset` counts the bytes of the TCP stream.
  tcp::Recalled fetch(int64_t offset, MutableBytes bytes, Instant now);
  void handle_reply(const backplane::Message& reply, Instant now);

 private:
  struct Search {
    int64_t offset = 0;
    Instant give_up_at;
    Instant repeat_at;
    // The gate's word for how far back it has looked.
    uint32_t rest = 0;
  };

  void ask(Instant now);
  [[nodiscard]] tcp::Seq seq_of(int64_t offset) const { return first_byte_ + offset; }

  Context& context_;
  const Notices& notices_;
  tcp::Seq first_byte_;
  std::optional<Search> search_;
  // By the offset of their ends, and none inside another. They are bounded by what the dead relay
  // had in flight.
  std::map<int64_t, Bytes> pieces_;
};

}  // namespace refract::relay
