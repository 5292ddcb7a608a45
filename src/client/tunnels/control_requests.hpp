#pragma once

#include "client/decoys/bundle_part.hpp"
#include "client/flows/flows.hpp"
#include "client/tunnels/sessions.hpp"

namespace refract::client {

// What the client fetches from relays for itself: tokens, tickets, its part of the catalogue,
// shares and newer bundles.
class ControlRequests {
 public:
  // Gives the bundle to `decoys` and `flows`. Throws Error if it is of no use.
  ControlRequests(config::Bundle bundle, Host& host, WorkingSet& decoys, Flows& flows);

  [[nodiscard]] const config::Bundle& bundle() const { return bundle_; }
  BundlePart& bundle_part() { return bundle_part_; }

  void ask(Session& session, Instant now);
  // Asks for what can wait: spare decoys, and shares in place of those that are worn.
  void stock_up(Session& session, Instant now);
  void expect_tickets(SilencedReader reader);
  void handle_message(Session& session, const tunnel::Message& message, Instant now);

 private:
  std::optional<bool> is_proved(const std::string& decoy, const tls::TrustStore& roots);
  bool locks_out(const tls::TrustStore& roots, const config::Bundle& bundle);
  void adopt(config::Bundle bundle);
  void take_share(Reader& in, Instant now);
  void complete_bundle(Session& session, ByteView rest);
  bool refresh_bundle(std::string_view text);

  Host& host_;
  WorkingSet& decoys_;
  Flows& flows_;
  config::Bundle bundle_;
  BundlePart bundle_part_;
  std::shared_ptr<const Station> station_;
  // For each decoy, the latest whose roots have seen its chain.
  std::map<std::string, std::shared_ptr<const Station>> witnesses_;
  // At first that of no part, not even an empty one: stored listings may have been withdrawn.
  static constexpr uint64_t kUnknownPart = 1;
  uint64_t catalogue_digest_ = kUnknownPart;
  uint64_t catalogue_place_ = 0;
  std::deque<SilencedReader> silenced_;
};

}  // namespace refract::client
