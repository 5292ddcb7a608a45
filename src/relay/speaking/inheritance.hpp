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
  // `at` is when the client last made progress. `catch_up` plays the visit until then.
  void handle_report(const backplane::ClientProgress& client, Instant at, bool takes_bytes,
                     absl::FunctionRef<void()> catch_up);
  void handle_timer(Instant now);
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
};

}  // namespace refract::relay
