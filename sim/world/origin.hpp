#pragma once

#include "client/client.hpp"
#include "relay/egress/egress.hpp"
#include "sim/world/world.hpp"

namespace refract::sim {

// A stream's number is that of its destination's address, and of its port beyond this.
inline constexpr uint16_t kOriginPort = 443;

// One of a user's streams. Its bytes follow from its number, so both ends can check each one.
struct Transfer {
  struct Direction {
    size_t size = 0;
    size_t sent = 0;
    size_t arrived = 0;

    [[nodiscard]] bool whole() const { return arrived == size; }
  };

  unsigned number = 0;
  unsigned user = 0;
  Instant opened;
  Direction up;
  Direction down;
  // The origin resets the connection in place of its FIN.
  bool doomed = false;
  // Both sizes may yet grow, and the origin answers each byte with one.
  bool echoes = false;
  // The one that brought its bytes, and until there are any, all that have dialled for it.
  std::vector<const RelayNode*> relays;
  bool ended = false;
};

// The blocked destination, and the judge of P2: it takes a stream's upload, then sends its
// download.
class Origin {
 public:
  explicit Origin(World& world) : world_(world) {}

  Transfer& plan(unsigned user);
  std::unique_ptr<relay::Socket> accept(unsigned number, RelayNode& relay,
                                        relay::Socket::Listener& listener);

  // The next bytes of one direction, for its sender.
  static void produce(const Transfer& transfer, Transfer::Direction& direction, MutableBytes room);
  // Checks the next bytes at the other end.
  void consume(const Transfer& transfer, Transfer::Direction& direction, ByteView bytes);
  // Plays the program at the client's end. If the stream has ended, it is closed too.
  std::optional<tunnel::Ending> move_bytes(Transfer& transfer, client::Client& client,
                                           client::StreamId id);
  void ended_at_client(Transfer& transfer, bool cleanly);
  // It will not be opened after all.
  void forgo(Transfer& transfer);
  // The user can see that one of its flows has stayed plain. That visit may go on for seconds.
  void note_refusal(unsigned user) { refused_[user] = world_.now(); }

  [[nodiscard]] bool all_ended() const { return ended_ == transfers_.size(); }
  void conclude();

 private:
  class Socket;

  void begin(Transfer& transfer, const RelayNode& relay);
  [[nodiscard]] bool may_miss_its_relay(const Transfer& transfer) const;
  [[nodiscard]] bool excused(const Transfer& transfer) const;
  void violation(const std::string& kind, const Transfer& transfer);

  World& world_;
  std::deque<Transfer> transfers_;
  std::map<unsigned, Instant> refused_;
  size_t ended_ = 0;
};

}  // namespace refract::sim
