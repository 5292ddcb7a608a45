#pragma once

#include <absl/container/flat_hash_map.h>

namespace refract::relay {

// A stream is admitted with one descriptor. This counts and shares out the further ones of a shard:
// those of a dial that tries several addresses at once, and of an association with several sockets.
// It also shares out the lookups that may be under way, and the host's UDP ports.
class SpareSockets {
 public:
  static constexpr size_t kMostOfATunnel = 128;

  // One stream's part.
  class Claim {
   public:
    Claim(SpareSockets& pool, uint64_t tunnel) : pool_(pool), tunnel_(tunnel) {}
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() {
      set_sockets(0);
      set_lookups(0);
      set_ports(0);
    }

    [[nodiscard]] uint64_t tunnel() const { return tunnel_; }
    // Whether a stream that has a socket may open another. A tunnel gets no more than it leaves to
    // the others.
    [[nodiscard]] bool may_grow() const;
    // All that the stream has.
    void set_sockets(size_t count);
    [[nodiscard]] bool may_look_up() const;
    void set_lookups(size_t count);
    // A tunnel gets no more ports than it leaves to the others.
    [[nodiscard]] bool may_take_port() const;
    void set_ports(size_t count);

   private:
    SpareSockets& pool_;
    uint64_t tunnel_;
    size_t held_ = 0;
    size_t lookups_ = 0;
    size_t ports_ = 0;
  };

  // They and the streams may fill three quarters of the shard's descriptors, which keeps no user
  // out.
  void set_limit(size_t descriptors, size_t streams) {
    limit_ = std::max(descriptors / 4 * 3, streams) - streams;
  }
  // The shard's part of those that lookups do not need.
  void set_port_limit(size_t ports) { port_limit_ = ports; }
  [[nodiscard]] size_t held() const { return sockets_.total; }

 private:
  struct Tally {
    [[nodiscard]] size_t of(uint64_t tunnel) const;
    // Sets one stream's part of the tunnel's count.
    void set(uint64_t tunnel, size_t& part, size_t count);

    size_t total = 0;
    absl::flat_hash_map<uint64_t, size_t> by_tunnel;
  };

  size_t limit_ = SIZE_MAX;
  size_t port_limit_ = SIZE_MAX;
  Tally sockets_;
  Tally ports_;
  Tally lookups_;
};

}  // namespace refract::relay
