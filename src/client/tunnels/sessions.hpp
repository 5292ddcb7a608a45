#pragma once

#include <functional>

#include "client/decoys/working_set.hpp"
#include "client/flows/flow.hpp"
#include "client/tunnels/sitting.hpp"
#include "client/tunnels/streams.hpp"

namespace refract::client {

// The client's tunnels: which one takes new streams, when a relay is in doubt, and when its tunnel
// is given up.
class Sessions {
 public:
  // `on_doubt` is told when a relay begins to seem dead.
  Sessions(Streams& streams, WorkingSet& decoys, std::function<void(const Session&)> on_doubt)
      : streams_(streams), decoys_(decoys), on_doubt_(std::move(on_doubt)) {}

  // Oldest first.
  [[nodiscard]] const std::vector<std::shared_ptr<Session>>& all() const { return sessions_; }
  // Those that were given up, and whose relays may live and not know it.
  [[nodiscard]] const std::vector<std::shared_ptr<Session>>& untold() const { return untold_; }
  // The one that takes new streams, or null.
  [[nodiscard]] std::shared_ptr<Session> current() const;
  // Another tunnel is wanted, if none takes new streams.
  [[nodiscard]] bool wants_another(Instant now) const;
  [[nodiscard]] const Sitting& sitting() const { return sitting_; }

  // What flows have shown of their relays.
  void handle_greeting(const Flow& flow, std::shared_ptr<Session> session, Instant now);
  void handle_word(const Flow& flow, Instant now);
  void handle_filler(const Flow& flow, Instant now);
  // A decoy that has worked has answered a tunnel's flow itself.
  void handle_refusal(const Flow& flow, Instant now);
  // The same, though it raises no doubt. The tunnel prefers tokens if it had used none. One that
  // was given up is never doubted, so it tries both in turn: no token draws the news of a death.
  static void note_passed_tag(const Flow& flow) {
    Session& session = *flow.session();
    session.flooded = !flow.used_token() || (session.flooded && !session.state.is_lost());
  }
  // Any decoy has answered any flow itself.
  void handle_plain_flow(const Flow& flow) { sitting_.note_plain_flow(flow.session().get()); }

  void lose(Session& session, Instant now);
  void review(Instant now);

 private:
  void drop_lost(Instant now);
  void doubt(Session& session, SessionState::Sign sign, Instant now);

  Streams& streams_;
  WorkingSet& decoys_;
  std::function<void(const Session&)> on_doubt_;
  std::vector<std::shared_ptr<Session>> sessions_;
  std::vector<std::shared_ptr<Session>> untold_;
  std::shared_ptr<History> history_ = std::make_shared<History>();
  Instant seek_until_{};
  Sitting sitting_;
};

}  // namespace refract::client
