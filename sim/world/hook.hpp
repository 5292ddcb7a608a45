#pragma once

#include <map>
#include <set>

#include "sim/world/world.hpp"
#include "warden/orders.hpp"

namespace refract::sim {

// The carrier's hook for one route group. It keeps the rules of docs/reference/warden.md, agrees
// to drains, and is as slow as the router.
class Hook {
 public:
  using Answer = std::function<void(const warden::LinkStatus&)>;
  // Unless it is sure to be heard, a stalled connection hides it.
  using HangUp = std::function<void(bool is_heard)>;

  Hook(World& world, HangUp hang_up) : world_(world), hang_up_(std::move(hang_up)) {}

  // One at a time. The answer comes later, even if the hook has hung up meanwhile.
  void obey(warden::Order::Verb verb, unsigned tap, const Answer& answer);
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  // Opens every link that it has closed, once no answer of its own counts any longer.
  void take_back();
  // The simulated network cannot be without a link, so this stands for that wait too.
  void take_back_at_once();
  // The carrier has a route of its own over that link, which is there whenever the link is up.
  void add_other_route(unsigned tap) { other_routes_.insert(tap); }
  // A warden has started, and knows nothing.
  void note_new_warden();

  // The flow began while that link was closed, and the carrier has taken the link back since.
  [[nodiscard]] bool exposes(const Connection& connection, unsigned tap) const;
  [[nodiscard]] warden::LinkStatus::Routing routing(unsigned tap) const;

 private:
  struct Link {
    warden::LinkStatus::Routing routing = warden::LinkStatus::Routing::kOpen;
    // When it was first closed, and last taken back, since it was last opened.
    Instant closed_at = kNever;
    Instant taken_back_at = Instant::min();
    bool is_to_open = false;
    bool is_by_hand = false;
    // A planted bug calls it open.
    bool is_denied = false;
  };

  [[nodiscard]] bool is_up(unsigned tap) const;
  [[nodiscard]] bool may_close(warden::Order::Verb verb, unsigned tap) const;
  void close(unsigned tap, const Timeline::Action& then);
  void open(unsigned tap, const Timeline::Action& then);
  void give_up_links(bool is_by_hand);
  void open_taken_back();
  void await_other_route(unsigned tap);

  World& world_;
  HangUp hang_up_;
  std::set<unsigned> other_routes_;
  std::map<unsigned, Link> links_;
  bool is_busy_ = false;
  unsigned takings_ = 0;
};

}  // namespace refract::sim
