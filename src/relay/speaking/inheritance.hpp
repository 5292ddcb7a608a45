#pragma once

#include <absl/functional/function_ref.h>

#include "tcp/connection.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::relay {

// Tells a successor's connection what the client sent to the dead relay, from the taps' reports.
class Inheritance {
 public:
  Inheritance(tcp::Connection& connection, const FlowKey& key, const tcp::LastHeaders& last,
              Instant now);

  // The connection has taken so many more of the client's bytes, or its FIN.
  void note_received(int64_t size) { received_to_ = received_to_ + size; }
  // Whether its next ones may be zeros, in place of bytes that went to the dead relay.
  [[nodiscard]] bool may_stand_in() const { return received_to_ < accounted_to_; }
  // `heard_at` is when the client's last segment passed that tap.
  [[nodiscard]] bool is_outdated(const backplane::ClientProgress& client, Instant heard_at) const;
  // `at` is when the client last made progress. `catch_up` plays the visit until then.
  void handle_report(const backplane::ClientProgress& client, Instant at, bool takes_bytes,
                     absl::FunctionRef<void()> catch_up);
  // After a report, if we have had no segment ourselves: when the last one passed that tap.
  void handle_silence(Instant since, Instant now);
  // `lost_from` is as in Connection::inquire().
  void handle_timer(Instant now, int64_t lost_from);
  [[nodiscard]] Instant next_timer() const { return inquire_at_; }

 private:
  void replay(const backplane::ClientProgress& client, int64_t size, bool ends, Instant at);

  tcp::Connection& connection_;
  FlowKey key_;
  Instant began_at_;
  // While nothing is known of the client, which may lack the dead relay's last bytes.
  Instant inquire_at_;
  // How far the dead relay and then the taps have accounted for the client's bytes.
  tcp::Seq accounted_to_;
  tcp::Seq received_to_;
  tcp::Seq echo_;
  std::optional<tcp::Seq> reported_ack_;
  std::optional<tcp::Repeats> back_off_;
  // In a back-off: what an answer to the last repeat would echo, and so end it.
  uint32_t repeat_stamp_ = 0;
  Instant silent_since_ = Instant::min();
};

}  // namespace refract::relay
