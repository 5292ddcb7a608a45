#pragma once

#include <list>
#include <utility>

#include "crowd/chat.hpp"
#include "design_load/decoys.hpp"
#include "design_load/network.hpp"
#include "design_load/waits.hpp"

namespace refract::design_load {

// A share of the users, with their links, their browsers and the decoys' ends of their flows.
class Crowd : public Part {
 public:
  struct Order {
    unsigned user = 0;
    uint64_t page = 0;
    Instant start;
    // Or a chat's, as in crowd::Chat.
    const char* kind = "page";
    // Its user reads it, and goes on to the next.
    bool has_sequel = false;
  };
  struct Result {
    Order order;
    Instant end;
    size_t bytes = 0;
    std::string error;
    // When its first connection was secured, and when its document had come.
    std::vector<Instant> marks;
    Duration least{};
    crowd::Waits waits;
  };

  Crowd(const sim::Station& station, const crowd::Memory& memory, Network& network, uint64_t seed,
        Duration patience);

  void join(unsigned user, Instant time);
  void load(const Order& order);
  // For ever from then on.
  void read(unsigned user, Instant start) {
    load({.user = user, .page = uint64_t{user} << 32, .start = start, .has_sequel = true});
  }
  void chat(unsigned user, Instant start);
  // Between rounds. Adds this much to what each page now waits for.
  void note_waits(Duration step);

  std::vector<Result> take_results() { return std::exchange(results_, {}); }
  [[nodiscard]] unsigned leaks() const { return decoys_.leaks(); }
  [[nodiscard]] uint64_t flows() const { return decoys_.flows(); }
  // IP bytes between users and taps, both ways.
  [[nodiscard]] uint64_t wire_bytes() const { return wire_bytes_; }

 private:
  struct Loading {
    Result result;
    bool has_ended = false;
    std::optional<crowd::Load> load;
  };

  void expect(Letter letter) override;
  void send(Wire from, tape::Packet packet);
  void end(uint64_t page, std::string_view error);
  void sweep();

  const crowd::Memory& memory_;
  const Network& network_;
  uint64_t seed_;
  Duration patience_;
  size_t number_;
  Decoys decoys_;
  std::map<unsigned, tape::User> users_;
  std::map<uint64_t, Loading> loading_;
  std::list<crowd::Chat> chats_;
  std::vector<Result> results_;
  uint64_t wire_bytes_ = 0;
};

}  // namespace refract::design_load
