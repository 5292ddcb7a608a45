#pragma once

#include "client/client.hpp"
#include "sim/world/origin.hpp"

namespace refract::sim {

// What a member of a crowd does with its client: it waits for each page before it reads it, and may
// chat meanwhile. It counts how long both took.
class Habits {
 public:
  // `settle` is called after it has acted of its own accord.
  Habits(World& world, unsigned user, client::Client& client, Timeline::Action settle);

  void handle_event(client::StreamId id);
  // Call it whenever the client has run.
  void note_seat();
  // Counts what is still waited for.
  void conclude();

 private:
  void open(Transfer& transfer, unsigned host);
  Transfer& plan(size_t up, size_t down);
  void load_page();
  void advance(client::StreamId id);
  void handle_end(client::StreamId id, tunnel::Ending ending);
  void end_page();
  void say_line();
  void count_time(const std::string& what, Instant since);
  void count_wait(const std::string& what, Instant since);

  World& world_;
  unsigned user_;
  client::Client& client_;
  Timeline::Action settle_;
  std::map<client::StreamId, Transfer*> streams_;
  // When each last had news, once it has had any.
  std::map<client::StreamId, Instant> heard_;

  Transfer* document_ = nullptr;
  // The document names them.
  std::vector<Transfer*> objects_;
  size_t loading_ = 0;
  bool page_failed_ = false;
  Instant page_began_;
  // Of the time since then, on a small seat.
  Duration waited_{};
  Instant small_since_ = kNever;
  // When it first had a tunnel.
  Instant admitted_ = kNever;

  std::optional<client::StreamId> chat_;
  // When each line was typed whose echo is not back.
  std::deque<Instant> lines_;
};

}  // namespace refract::sim
