#include "sim/world/hook.hpp"

#include <fmt/format.h>

#include "sim/world/network.hpp"
#include "sim/world/router.hpp"
#include "sim/world/tap_node.hpp"
#include "warden/link.hpp"

namespace refract::sim {

using Routing = warden::LinkStatus::Routing;
using Verb = warden::Order::Verb;

Routing Hook::routing(unsigned tap) const {
  return links_.contains(tap) ? links_.at(tap).routing : Routing::kOpen;
}

bool Hook::is_up(unsigned tap) const {
  return world_.taps[tap]->has_link() && !world_.network->is_closed(tap, Closer::kOther);
}

bool Hook::may_close(Verb verb, unsigned tap) const {
  bool has_spare = false;
  bool has_drained = false;
  const unsigned groups = world_.scenario.groups;
  for (unsigned other = tap % groups; other < world_.scenario.taps; other += groups) {
    if (other != tap && is_up(other)) {
      (routing(other) == Routing::kClosed ? has_drained : has_spare) = true;
    }
  }
  const bool is_safe =
      !other_routes_.contains(tap) || world_.scenario.plant == Plant::kTrustingHook;
  const bool stays = links_.contains(tap) && links_.at(tap).is_by_hand;
  return is_safe && has_spare && (!is_up(tap) || (verb == Verb::kDrain && !has_drained && !stays));
}

void Hook::obey(Verb verb, unsigned tap, const Answer& answer) {
  is_busy_ = true;
  const Timeline::Action then = [=, this] {
    world_.timeline.after(1ms, [=, this] {
      is_busy_ = false;
      answer({links_[tap].is_denied ? Routing::kOpen : routing(tap), is_up(tap)});
    });
  };
  if (verb == Verb::kOpen) {
    open(tap, then);
  } else if (verb != Verb::kStatus && routing(tap) != Routing::kClosed && may_close(verb, tap)) {
    close(tap, then);
  } else {
    then();
  }
}

void Hook::close(unsigned tap, const Timeline::Action& then) {
  links_[tap].is_to_open = false;
  const auto is_wanted = [this, takings = takings_] { return takings == takings_; };
  const auto effect = [=, this] {
    if (is_wanted()) {
      world_.network->close(tap, Closer::kHook);
    }
  };
  world_.router->order(effect, [=, this](bool confirmed) {
    if (confirmed && is_wanted()) {
      world_.judge.count("warden: links closed");
      world_.trace(fmt::format("HOOK closes the link of node {}", 1 + tap));
      links_[tap] = {Routing::kClosed, std::min(links_[tap].closed_at, world_.now())};
      if (other_routes_.contains(tap)) {
        await_other_route(tap);
      }
    } else {
      if (routing(tap) == Routing::kTakenBack) {
        links_[tap].taken_back_at = world_.now();
      }
      world_.network->open(tap, Closer::kHook);
    }
    then();
  });
}

void Hook::open(unsigned tap, const Timeline::Action& then) {
  links_[tap] = {};
  world_.trace(fmt::format("HOOK opens the link of node {}", 1 + tap));
  const auto effect = [=, this] { world_.network->open(tap, Closer::kHook); };
  world_.router->order(effect, [=, this](bool confirmed) {
    if (!confirmed) {
      return world_.timeline.after(100ms, [=, this] { open(tap, then); });
    }
    world_.judge.count("warden: links opened");
    if (world_.scenario.plant == Plant::kDisorderlyHook) {
      world_.timeline.after(3s, effect);
    }
    then();
  });
}

void Hook::await_other_route(unsigned tap) {
  if (is_up(tap)) {
    return world_.network->open(tap, Closer::kHook);
  }
  world_.timeline.after(10ms, [=, this] { await_other_route(tap); });
}

void Hook::give_up_links(bool is_by_hand) {
  const Plant plant = world_.scenario.plant;
  ++takings_;
  for (auto& [tap, link] : links_) {
    if (link.routing == Routing::kClosed) {
      world_.judge.count("warden: links taken back");
      world_.trace(fmt::format("HOOK takes the link of node {} back", 1 + tap));
      world_.judge.link_taken_back();
      link.is_to_open = true;
      link.is_by_hand = is_by_hand;
    }
    if (link.routing == Routing::kClosed && plant != Plant::kSilentTakeBack) {
      link.routing = Routing::kTakenBack;
      link.is_denied = plant == Plant::kCoyHook;
      hang_up_(!is_by_hand);
    }
  }
}

void Hook::open_taken_back() {
  for (auto& [tap, link] : links_) {
    if (std::exchange(link.is_to_open, false)) {
      link.taken_back_at = world_.now();
      world_.network->open(tap, Closer::kHook);
    }
  }
}

void Hook::take_back() {
  give_up_links(true);
  const bool waits = world_.scenario.plant != Plant::kImpatientHook;
  world_.timeline.after(waits ? warden::Link::kProofLife : 0s, [this, takings = takings_] {
    if (takings == takings_) {
      open_taken_back();
    }
  });
}

void Hook::take_back_at_once() {
  give_up_links(false);
  open_taken_back();
  for (const auto& [tap, link] : links_) {
    if (world_.network->is_closed(tap, Closer::kHook)) {
      world_.network->open(tap, Closer::kHook);
    }
  }
}

void Hook::note_new_warden() {
  for (auto& [tap, link] : links_) {
    link.is_denied |= world_.scenario.plant == Plant::kForgetfulHook;
  }
}

bool Hook::exposes(const Connection& connection, unsigned tap) const {
  const auto link = links_.find(tap);
  return link != links_.end() && link->second.closed_at < connection.accepted &&
         connection.started < link->second.taken_back_at;
}

}  // namespace refract::sim
