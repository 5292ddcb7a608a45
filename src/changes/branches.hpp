#pragma once

// Where folders have parted, `recover` keeps one branch and gives the others up. No refusal is ever
// given up with them, and a tap that may be in line stays listed.

#include "changes/migration.hpp"
#include "changes/news.hpp"

namespace refract::ctl {

// By the name of the first node that holds each.
using States = std::map<std::string, State>;

// The one that follows all that the nodes hold. The folder's `own` may be that.
std::optional<State> newest_state(const std::optional<State>& own, const States& states);

// Makes `chosen` follow all of them, and gives up those that it did not. Throws Error if that would
// lose a station key that users have.
void give_up_others(const States& states, State& chosen);

// A user who holds another branch's bundle is offered only a higher serial. Unless the state's
// bundle has one, this makes the next change sign anew.
void outrank(State& state, uint64_t serial, const std::string& hash);
void outrank(State& state, const State& other);

struct Branch {
  State state;
  // Empty if it is lost.
  std::string fleet_text;
  // It is the folder's own.
  bool is_own = false;
  // Gives only what the state vouches for.
  ReadFile read;

  [[nodiscard]] config::Fleet fleet() const;
};

// Gives `chosen` the refusals and the taps of all branches, less the nodes that any has removed.
// `earlier` is a state that it descends from, if one is at hand. Returns the hash of the backplane
// key that no branch has replaced, or nothing if the station needs a new one.
[[nodiscard]] std::optional<std::string> merge_branches(const std::vector<Branch>& others,
                                                        const std::optional<State>& earlier,
                                                        const std::string& mark, Branch& chosen,
                                                        News& news);

}  // namespace refract::ctl
