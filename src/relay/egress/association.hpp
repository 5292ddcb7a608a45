#pragma once

#include <map>

#include "relay/egress/egress.hpp"
#include "relay/egress/egress_policy.hpp"
#include "relay/egress/spare_sockets.hpp"
#include "relay/egress/way.hpp"
#include "tunnel/peer_table.hpp"

namespace refract::relay {

// The way out for one of a user's UDP sockets: a PeerTable on the relay's sockets and resolver,
// under its policy.
class Association final : private tunnel::PeerTable::Network {
 public:
  struct Answer {
    // As the user named it. Null if a stranger sent it.
    const tunnel::Destination* peer = nullptr;
    // It may be more than there was room for.
    size_t size = 0;
    Way way = Way::kIpv4;
  };

  // `listener` hears when receive() may have something.
  Association(Egress& egress, const EgressPolicy& policy, SpareSockets::Claim& claim,
              Socket::Listener& listener)
      : egress_(egress), policy_(policy), claim_(claim), listener_(listener) {
    count_sockets();
  }

  void send(const tunnel::Destination& to, ByteView payload, Instant now);
  // Nothing if no datagram waits. The answer is valid until the next call.
  std::optional<Answer> receive(MutableBytes room, Instant now);
  // Whether a lookup has gone unanswered since the last call.
  bool take_failed_lookup() { return std::exchange(has_failed_lookup_, false); }
  // IPv4, unless all its peers have been of IPv6.
  [[nodiscard]] Way way() const { return way_ == Way::kIpv6 ? way_ : Way::kIpv4; }

 private:
  struct Port final : Socket::Listener {
    explicit Port(Socket::Listener& next) : listener(next) {}
    void handle_socket(Instant now) override {
      may_have_more = true;
      listener.handle_socket(now);
    }

    Socket::Listener& listener;
    std::unique_ptr<DatagramSocket> socket;
    bool may_have_more = false;
  };

  struct Question final : Lookup::Listener {
    Question(Association& of, std::string asked) : association(of), name(std::move(asked)) {}
    void handle_addresses(std::span<const IpAddress> found, Instant now) override;
    void handle_no_answer(Instant now) override { finish(std::nullopt, now); }
    // Destroys it.
    void finish(std::optional<std::span<const IpAddress>> found, Instant now);

    Association& association;
    std::string name;
    std::unique_ptr<Lookup> lookup;
  };

  [[nodiscard]] bool may_look_up() const override { return claim_.may_look_up(); }
  void look_up(const std::string& name) override;
  bool send_from(size_t socket, const Endpoint& to, ByteView payload) override;
  void close_socket(size_t socket) override;
  ServersInUse::Use use_server(const std::string& spelling, const IpAddress& server) override {
    return egress_.servers().use(claim_.tunnel(), spelling, server);
  }
  [[nodiscard]] uint64_t seniority(const std::string& spelling,
                                   const IpAddress& server) const override {
    return egress_.servers().seniority(claim_.tunnel(), spelling, server);
  }
  [[nodiscard]] std::vector<IpAddress> candidates(const std::string& spelling,
                                                  std::span<const IpAddress> found) const override {
    return egress_.servers().candidates(claim_.tunnel(), spelling, found);
  }
  DatagramSocket* open_socket(size_t socket, const IpAddress& peer);
  void count_sockets();

  Egress& egress_;
  const EgressPolicy& policy_;
  SpareSockets::Claim& claim_;
  Socket::Listener& listener_;
  tunnel::PeerTable peers_{*this};
  std::map<size_t, Port> ports_;
  size_t last_read_ = 0;
  std::map<std::string, Question> questions_;
  bool has_failed_lookup_ = false;
  Way way_ = Way::kAny;
};

}  // namespace refract::relay
