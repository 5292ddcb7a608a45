#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "relay/egress/dial_order.hpp"
#include "relay/egress/egress.hpp"
#include "relay/egress/egress_policy.hpp"
#include "relay/egress/spare_sockets.hpp"
#include "relay/egress/way.hpp"
#include "relay/timing/timers.hpp"

namespace refract::relay {

// Turns a user's host and port into an open socket: resolves the name, drops the addresses that
// the policy forbids, and tries the rest, each a little after the last (RFC 8305).
//
// A site sees another address of ours in the other family, and may tie a login to the first. So
// unlike in that RFC, the other family waits out one lost SYN. IPv4 is first, unless it has lately
// failed for this host and port. Within a family, a server that the tunnel is using for this name
// is first, and the others wait out one lost SYN too.
class Dialer final : private Lookup::Listener, private Timed {
 public:
  enum class State : uint8_t {
    kDialing,
    kOpen,
    kForbidden,
    kUnknownName,
    kRefused,
    kUnreachable,
    // No answer came for the name, though it was asked for again.
    kUnresolved,
    // The relay lacked a port, a descriptor, a route or a resolver.
    kOwnFailure,
    // It can serve nobody, and the stream should go to another.
    kCutOff,
  };

  // `listener` hears of all progress, and owns the socket's events from the start, so that the
  // socket can be handed over as it is. It calls advance() until the state is no longer kDialing.
  Dialer(Egress& egress, const EgressPolicy& policy, SpareSockets::Claim& claim, Timers& timers,
         Socket::Listener& listener);

  void dial(std::string_view host, uint16_t port, Instant now);
  State advance(Instant now);
  // Resumes a dial whose first lookup had no answer. False for any other.
  bool ask_again(Instant now);
  // Resumes, once, a dial that was turned back before it could time out.
  void connect_again(Instant now);
  // In kOpen.
  std::unique_ptr<Socket> take_socket() { return std::move(socket_); }
  // To be kept for as long as that socket.
  ServersInUse::Use take_server() { return std::move(server_); }

  [[nodiscard]] State state() const { return state_; }
  // An attempt could not start, though it had a route and a descriptor.
  [[nodiscard]] bool lacked_port() const { return lacked_port_; }
  [[nodiscard]] Instant began() const { return began_; }
  // When its socket's attempt began, or else its first, or else the dial.
  [[nodiscard]] Instant tried_at() const { return tried_at_ == kNever ? began_ : tried_at_; }
  // The family of its socket, or else IPv4 unless all its addresses are of IPv6.
  [[nodiscard]] Way way() const { return way_; }
  [[nodiscard]] bool was_refused_in(Way way) const {
    return state_ == State::kRefused && (way == Way::kAny || was_refused_in_own_way_);
  }
  [[nodiscard]] bool has_both_families() const {
    return way_ == Way::kIpv4 && !std::ranges::all_of(chosen_, &IpAddress::is_v4);
  }
  // A hash of the host.
  [[nodiscard]] size_t destination() const { return std::hash<std::string>()(host_); }
  // When the first lookup ended with no answer, or long ago.
  [[nodiscard]] Instant unanswered_at() const { return unanswered_at_; }
  // It has asked the resolver, and has had no answer.
  [[nodiscard]] bool lacks_addresses() const { return resolved_at_ < asked_at_; }

 private:
  struct Attempt {
    std::unique_ptr<Socket> socket;
    IpAddress address;
    Instant started;
  };

  // Asks again for IPv6 addresses that the first answer did not wait for, once IPv4 is in doubt.
  struct LateIpv6 final : Lookup::Listener {
    explicit LateIpv6(Dialer& of) : dialer(of) {}
    void handle_addresses(std::span<const IpAddress> addresses, Instant now) override {
      dialer.add_ipv6(addresses, now);
    }
    void handle_no_answer(Instant now) override { dialer.add_ipv6({}, now); }
    [[nodiscard]] bool needs_ipv6() const override { return true; }

    Dialer& dialer;
    bool is_possible = false;
    std::unique_ptr<Lookup> lookup;
  };

  void handle_addresses(std::span<const IpAddress> addresses, Instant now) override;
  void handle_no_answer(Instant now) override;
  void handle_shortage(Instant now) override;
  [[nodiscard]] bool needs_ipv6() const override { return order_.first_way() == Way::kIpv6; }
  void look_up(Instant now);
  void fail_lookup(State state, Instant now);
  void handle_timer(Instant now) override;
  void choose(std::span<const IpAddress> addresses, Instant now);
  void add_ipv6(std::span<const IpAddress> addresses, Instant now);
  void try_next(Instant now);
  bool start(const IpAddress& address, Instant now);
  [[nodiscard]] Instant next_start() const;
  [[nodiscard]] uint64_t seniority(const IpAddress& server) const {
    return egress_.servers().seniority(claim_.tunnel(), spelling_, server);
  }
  void note_winner(const Attempt& winner, Instant now);
  // Under this key it is remembered that only IPv6 has answered.
  [[nodiscard]] std::pair<std::string_view, uint16_t> site() const { return {host_, port_}; }
  void finish(State state);

  Egress& egress_;
  const EgressPolicy& policy_;
  SpareSockets::Claim& claim_;
  Socket::Listener& listener_;
  State state_ = State::kDialing;
  bool lacked_port_ = false;
  bool has_tried_ipv4_ = false;
  bool may_ask_again_ = false;
  bool may_connect_again_ = true;
  bool was_refused_in_own_way_ = false;
  Way way_ = Way::kIpv4;
  uint16_t port_ = 0;
  std::string spelling_;
  // In small letters.
  std::string host_;
  Instant began_;
  Instant asked_at_ = Instant::min();
  Instant resolved_at_ = Instant::min();
  Instant unanswered_at_ = Instant::min();
  std::unique_ptr<Lookup> lookup_;
  LateIpv6 late_ipv6_{*this};
  std::vector<IpAddress> chosen_;
  DialOrder order_;
  Instant other_family_at_;
  std::vector<Attempt> attempts_;
  Instant tried_at_ = kNever;
  Instant last_started_;
  Instant give_up_at_;
  // What to report if no attempt succeeds: the first address's fate, or any refusal.
  std::optional<State> failure_;
  std::unique_ptr<Socket> socket_;
  ServersInUse::Use server_;
};

}  // namespace refract::relay
