#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>

#include "tunnel/types.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::tunnel {

// Turns the peers that a program's UDP socket names into addresses, and their answers back into
// those names, for the relay and for direct sites alike.
//
// It behaves as a well-mannered NAT does: the peers of an address family see one socket, which ICE
// relies on, and only those that were lately sent to can answer. But nothing in an answer shows
// which of two names of one address and port was asked, so the second gets another socket.
// Each spelling of a name, in capitals and small letters, has its own lookup and its own addresses:
// by a new one the whole device says that its program has asked DNS again.
// What cannot be sent is dropped without a word.
class PeerTable {
 public:
  static constexpr size_t kMostPeers = 256;
  // As many more may be waiting for their first lookup.
  static constexpr size_t kMostNames = 32;
  // For each family, enough for every name and the address itself.
  static constexpr size_t kMostSockets = 2 * (kMostNames + 1);
  // A peer can answer for this long after the last datagram to it.
  static constexpr Duration kPeerLife = 300s;

  // None of these may call the table.
  class Network {
   public:
    virtual ~Network() = default;
    [[nodiscard]] virtual bool may_look_up() const { return true; }
    // To be answered by one call of handle_lookup().
    virtual void look_up(const std::string& name) = 0;
    // Opens that socket if need be. A number serves one family. False if there is no way there.
    virtual bool send_from(size_t socket, const Endpoint& to, ByteView payload) = 0;
    virtual void close_socket(size_t socket) = 0;
    // The result is kept while the server is a peer, so that the user's other sockets can join it.
    virtual std::shared_ptr<void> use_server(const std::string& /*spelling*/,
                                             const IpAddress& /*server*/) {
      return nullptr;
    }
    // Of a name's servers, the one with the highest is joined.
    [[nodiscard]] virtual uint64_t seniority(const std::string& /*spelling*/,
                                             const IpAddress& /*server*/) const {
      return 0;
    }
    // Those among which a new spelling chooses. It may join a server that is no longer listed.
    [[nodiscard]] virtual std::vector<IpAddress> candidates(
        const std::string& /*spelling*/, std::span<const IpAddress> found) const {
      return {found.begin(), found.end()};
    }
  };

  explicit PeerTable(Network& network) : network_(network) {}

  void send(const Destination& to, ByteView payload, Instant now);
  // `found` has the addresses that may be sent to, or is nothing if the lookup failed.
  void handle_lookup(const std::string& name, std::optional<std::span<const IpAddress>> found,
                     Instant now);
  // The peer as the program named it, until the next call. Null for a stranger.
  const Destination* handle_answer(size_t socket, const Endpoint& from, Instant now);

 private:
  struct Peer {
    Destination named;
    Instant used;
    std::shared_ptr<void> use;
  };

  // A name keeps its address while that answers or is still listed, so that a call stays with one
  // server.
  struct Name {
    // At most one of each family.
    std::vector<IpAddress> addresses;
    // They replace those at `moves_at`, unless one of those answers first.
    std::vector<IpAddress> next_addresses;
    Instant moves_at = kNever;
    Instant used;
    // Since when it has been sent to with neither an answer nor a lookup, less long pauses.
    Instant in_vain_since = kNever;
    // When the lookup that is under way began, if the name had an address then.
    Instant asked_at = kNever;
    // The last lookup was not believed, and no peer has answered since.
    bool was_spared = false;

    void move_if_due(Instant now);
    void follow(std::vector<IpAddress> chosen, Instant now);
  };

  // Peers that were crowded out may still answer, so their sockets stay closed to other names. All
  // whose address and socket have one hash share a trace, which errs toward a further socket.
  struct Trace {
    Instant until;
    // Nothing if they had different ones.
    std::optional<size_t> name_hash;
  };

  // It waits for its name's lookup.
  struct Held {
    Destination to;
    Bytes payload;
    Instant since;
  };

  using Found = std::optional<std::span<const IpAddress>>;

  bool look_up(const std::string& spelling);
  void add_spelling(const std::string& spelling, Found found, Instant now);
  [[nodiscard]] std::vector<IpAddress> choose(const std::string& spelling,
                                              std::span<const IpAddress> found,
                                              std::span<const IpAddress> present) const;
  void hold(const Destination& to, ByteView payload, Instant now);
  void send_to_any(std::span<const IpAddress> addresses, const Destination& to, ByteView payload,
                   Instant now);
  size_t socket_for(const Endpoint& endpoint, const Destination& named, Instant now);
  size_t renew_quietest_socket(size_t first);
  void crowd_out_a_peer(Instant now);

  Network& network_;
  // By address and socket.
  absl::btree_map<std::pair<Endpoint, size_t>, Peer> peers_;
  // Empty until the first is needed.
  std::vector<Trace> traces_;
  // These two go by spelling.
  std::map<std::string, Name> names_;
  std::vector<std::string> lookups_;
  std::vector<Held> held_;
};

}  // namespace refract::tunnel
