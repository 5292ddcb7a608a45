#include "client/client.hpp"

#include "wire/invariant.hpp"

namespace refract::client {
namespace {

// However often its relays are in doubt, the client asks for no more tunnels than this allows.
constexpr Duration kSeekAgain = 400ms;
// Leaving a visit early is rare in ordinary use, so those under way may pass the allowance by this.
constexpr uint64_t kOverdraft = 2'000'000;

// The user is not told of a shorter wait for a turn.
constexpr Duration kNotableWait = 2s;

// With the headers of its packets, and of those that acknowledge them.
constexpr size_t wire_size(size_t bytes) { return bytes == 0 ? 0 : bytes + bytes / 16 + 40; }

// For so long a flow of a tunnel that was given up may wait for room to say so.
constexpr Duration kLongestFarewell = 1500ms;

// Beside such a decoy, a dear stretch of an upload was spent on others: on trying them, or on a
// long visit that still plays.
bool takes_uploads(const std::shared_ptr<Decoy>& decoy) {
  constexpr float kCheap = 4;
  const float price = price_upward({decoy}, {.flow_bytes = 0});
  return decoy->works() && price > 0 && price < kCheap;
}

// One visit to it has room for dozens of streams' first bytes.
bool takes_requests(const std::shared_ptr<Decoy>& decoy) {
  constexpr float kRoom = 4000;
  return decoy->has_worked() &&
         decoy->deck().mean([](const Card& card) { return total(card.forecast.up); }) >= kRoom;
}

}  // namespace

Client::Client(config::Bundle bundle, Options options, Host& host, crypto::Random& random,
               Instant now)
    : host_(host),
      most_streams_(options.most_streams),
      decoys_(random),
      flows_({host, random, *this}),
      requests_(std::move(bundle), host, decoys_, flows_),
      planner_({decoys_, flows_, sessions_, streams_, shortage_, rates_, random}, options.scheduler,
               now) {
  requests_.bundle_part().restore(options.bundle_part);
  if (options.former) {
    decoys_.restore(options.learned, *options.former, requests_.bundle());
  } else {
    decoys_.restore(options.learned);
  }
  decoys_.review(now);
}

template <typename Action>
void Client::with_flow(SocketId socket, Instant now, Action action) {
  Flow* flow = flows_.find(socket);
  if (flow == nullptr) {
    return;
  }
  const uint64_t sent = flow->sent();
  const Instant heard = flow->session() ? flow->session()->last_heard() : kNever;
  if (!completes([&] { action(*flow); })) {
    flow->handle_failure(now);
  }
  flows_.link.up.carried(flow->sent() - sent, now);
  flows_.uplink.sent(flow->sent() - sent, now);
  spend(socket, flow->sent() - sent);
  if (flow->session()) {
    flow->session()->confirm_greeting();
  }
  if (const std::shared_ptr<Session> session = flow->session();
      session && !session->state.is_lost()) {
    if (session->last_heard() > heard) {
      flow->decoy().last_heard = relay_last_heard_ = now;
      sessions_.handle_word(*flow, now);
    }
    streams_.collect_events(*session, now);
    while (const auto message = session->tunnel->poll_message()) {
      requests_.handle_message(*session, *message, now);
    }
    if (session->tunnel->broken()) {
      sessions_.lose(*session, now);
    }
    if (streams_.any_waiting() && !is_leaving_) {
      streams_.place_waiting(sessions_.current(), now);
    }
  } else if (session && session->last_heard() > heard) {
    planner_.take_leave(session, now);
  }
  flows_.settle(socket);
  if (flows_.find(socket) == nullptr) {
    spent_by_flow_.erase(socket);
  }
  planner_.replan_by(now + 10ms);
}

void Client::spend(SocketId socket, uint64_t bytes) {
  spent_by_flow_[socket] += wire_size(bytes);
  const uint64_t prepaid = std::min(wire_size(bytes), overcounted_);
  overcounted_ -= prepaid;
  spent_ += wire_size(bytes) - prepaid;
}

void Client::handle_measured(SocketId socket, uint64_t bytes) {
  if (flows_.find(socket) != nullptr) {
    spent_ += bytes - std::min(bytes, spent_by_flow_[socket]);
  }
}

void Client::handle_unsent(uint64_t bytes) { overcounted_ += wire_size(bytes); }

void Client::set_allowance(uint64_t bytes, Instant now) {
  // What was spent within the former allowance is no overdraft.
  bytes = std::max(bytes, std::min(allowance_, spent_));
  if (std::exchange(allowance_, bytes) != bytes) {
    planner_.replan_by(now);
  }
}

void Client::leave(Instant now) {
  is_leaving_ = true;
  set_allowance(0, now);
  plan(now);
}

bool Client::owes_farewell() const {
  return std::ranges::any_of(sessions_.all(),
                             [](const auto& session) { return session->tunnel->owes_farewell(); });
}

size_t Client::unacknowledged_of_closed() const {
  size_t total = 0;
  for (const auto& session : sessions_.all()) {
    total += session->tunnel->buffered_by_closed();
  }
  return total;
}

void Client::handle_answer(Instant now) {
  if (!decoys_.assessment().awaits_answer) {
    return;
  }
  decoys_.record(DecoyHeard{now});
  if (decoys_.assessment().network_is_back) {
    planner_.seek_afresh(now);
    planner_.replan_by(now);
  }
}

void Client::handle_connected(SocketId socket, Instant now) {
  with_flow(socket, now, [&](Flow& flow) {
    flow.handle_connected(now);
    flows_.uplink.connected(flow.decoy().id(), now - flow.started(), now);
  });
}

size_t Client::read_size(SocketId socket) const {
  const Flow* flow = flows_.find(socket);
  return flow == nullptr ? 0 : flow->read_size();
}

std::optional<Instant> Client::busy_until(SocketId socket) const {
  const Flow* flow = flows_.find(socket);
  return flow == nullptr ? std::nullopt : flow->busy_until();
}

Duration Client::draw_wake_up(SocketId socket) {
  Flow* flow = flows_.find(socket);
  return flow == nullptr ? 0ns : flow->draw_wake_up();
}

void Client::handle_data(SocketId socket, ByteView bytes, Instant now) {
  flows_.link.down.carried(bytes.size(), now);
  flows_.uplink.received(bytes.size(), now);
  rates_.carried(socket, bytes.size());
  with_flow(socket, now, [&](Flow& flow) {
    spend(socket, bytes.size());
    flow.handle_data(bytes, now);
    // A sign-in page accepts connections too, and answers hellos.
    if (!flow.in_handshake()) {
      handle_answer(now);
    }
  });
}

void Client::handle_drained(SocketId socket, Instant now) {
  with_flow(socket, now, [&](Flow& flow) { flow.handle_drained(now); });
}

void Client::handle_closed(SocketId socket, Instant now) {
  with_flow(socket, now, [&](Flow& flow) { flow.handle_closed(now); });
}

void Client::handle_network_change(Instant now) {
  decoys_.search_anew();
  met_station_ = false;
  shortage_.lift();
  planner_.handle_network_change(now);
}

void Client::handle_timer(Instant now) {
  for (const SocketId socket : flows_.take_due(now)) {
    with_flow(socket, now, [&](Flow& flow) { flow.handle_timer(now); });
  }
  // A step that is late shows on the wire, and a plan that is a little late does not.
  constexpr int kMostPatience = 3;
  const Duration planning = host_.planning_time();
  plan_waits_ = planner_.next_timer() <= now && flows_.next_timer() < now + planning &&
                planner_.next_timer() > now - kMostPatience * planning;
  if (planner_.next_timer() <= now && !plan_waits_) {
    plan(now);
  }
}

void Client::plan(Instant now) {
  spent_ >= allowance_ ? wind_up(now) : plan_visits(now);
  for (const auto& session : streams_.release_errors(now)) {
    planner_.await_ends(session, now);
    planner_.replan_by(now + 50ms);
  }
}

void Client::wind_up(Instant now) {
  // A stop is no refusal. A stream that is still opening ends with the client.
  if (!is_leaving_) {
    streams_.fail_all(tunnel::Ending::kOverLimit);
  }
  for (const auto& session : sessions_.all()) {
    if (!session->tunnel->settled()) {
      sessions_.lose(*session, now);
    }
  }
  // Only a tunnel that was given up can start a visit now.
  flows_.set_budget(kOverdraft - std::min(spent_ - allowance_, kOverdraft));
  if (spent_ - allowance_ >= kOverdraft) {
    for (const SocketId socket : flows_.sockets()) {
      with_flow(socket, now, [&](Flow& flow) { flow.leave(now); });
    }
  }
  planner_.stop();
  take_leave(now);
}

void Client::plan_visits(Instant now) {
  flows_.set_budget(allowance_ - spent_);
  flows_.report_breaks(decoys_.assessment().patience, now);
  decoys_.review(now);
  if (decoys_.decoys().empty()) {
    set_reach(Status::kNoDecoy);
    streams_.fail_all(tunnel::Ending::kTunnelLost);
    for (const auto& session : sessions_.all()) {
      sessions_.lose(*session, now);
    }
    planner_.stop();
    return;
  }
  sessions_.review(now);
  review_shortage(now);
  const auto session = sessions_.current();
  const bool is_crowded = decoys_.assessment().last_refusal > now - kLongestStall ||
                          (session && session->seat.is_rationed());
  streams_.set_room_is_scarce(is_crowded && std::ranges::none_of(decoys_.decoys(), takes_requests));
  streams_.place_waiting(session, now);
  if (flows_.gets_on_slowly()) {
    streams_.prolong_waiting();
  }
  streams_.fail_waiting(session.get(), now);
  streams_.fail_unanswered(now);
  streams_.release_spares(now);
  for (const auto& each : sessions_.all()) {
    streams_.ask_for_places(*each, each == session, now);
    if (each->seat.is_small()) {
      const bool has_new_streams = each == session && streams_.any_unanswered();
      each->seat.review(*each->tunnel, has_new_streams || each->calls.needs_room(now),
                        streams_.are_all_pages(*each), now);
    }
  }
  if (session) {
    requests_.bundle_part().add(session->tunnel->partial_message(tunnel::MessageType::kBundleRest));
  }
  if (session && flows_.relay_speaks(now)) {
    requests_.ask(*session, now);
    // Where room is scarce, even the request would cost whole visits.
    if (shortage_.degree() == Shortage::Degree::kNone && !planner_.saves_data(*session)) {
      requests_.stock_up(*session, now);
    }
  }
  rates_.review(flows_, decoys_.decoys(), now);
  planner_.plan(now);
  for (const auto& each : sessions_.untold()) {
    planner_.remind(each, relay_last_heard_, now);
  }
  if (session && planner_.saves_data(*session) &&
      std::exchange(last_saved_, now) == Instant::min()) {
    host_.saves_data();
  }
  for (const auto& each : sessions_.all()) {
    if (const auto price = each->upload_meter.review(*each->tunnel, spent_, now);
        price && std::ranges::none_of(decoys_.decoys(), takes_uploads)) {
      host_.upload_is_costly(*price);
    }
  }
}

// A relay that is not told keeps the destinations of a tunnel that was given up waiting, until
// kLongestDesertion after its last flow. So that is left, unless the relay is soon told.
void Client::take_leave(Instant now) {
  for (const auto& session : sessions_.all()) {
    if (session->tunnel->owes_farewell() && now - session->times().last_in_use < kLongestStall) {
      planner_.take_leave(session, now);
      planner_.replan_by(now + 50ms);
    }
  }
  for (const SocketId socket : flows_.sockets()) {
    const Flow& open = *flows_.find(socket);
    const std::shared_ptr<Session> session = open.session();
    if (!session || !session->tunnel->owes_farewell() ||
        open.started() > session->times().last_in_use) {
      continue;
    }
    if (now - session->times().last_in_use >= kLongestFarewell) {
      with_flow(socket, now, [&](Flow& flow) { flow.leave(now); });
    }
  }
}

void Client::review_shortage(Instant now) {
  if (is_cut_off(reach_)) {
    shortage_.lift();
  }
  const auto session = sessions_.current();
  // A line that waits to save data lacks no room, nor does a page that waits for its turn.
  const bool is_held =
      session && planner_.saves_data(*session) && session->tunnel->streams_aside() == 0;
  shortage_.review(is_held || has_small_seat() ? nullptr : session.get(), decoys_.decoys(), now);
  // In this tunnel a newer bundle would wait behind profiles. In a new one it comes first.
  if (shortage_.is_hopeless() && session && session->requests.answered &&
      session->tunnel->settled() && now - session->times().greeted > Shortage::kRecheck) {
    session->state.drain();
  }
  set_reach(reach_);
  streams_.hold_starved(shortage_, now);
}

StreamId Client::open(const tunnel::Destination& destination, Instant now) {
  const StreamId id = streams_.open(destination, now);
  if (spent_ >= allowance_) {
    plan(now);
    return id;
  }
  shortage_.handle_demand(now);
  // Tries cost no visit then, and the program may know that the network is back.
  if (is_cut_off(reach_) && decoys_.assessment().network_seems_down) {
    planner_.hasten(now);
  }
  // A tunnel that has been idle for too long would only cost the stream time.
  sessions_.review(now);
  review_shortage(now);
  streams_.place_waiting(sessions_.current(), now);
  planner_.replan_by(now + 1ms);
  return id;
}

void Client::write(StreamId id, ByteView bytes, Instant now) {
  streams_.write(id, bytes, now);
  planner_.replan_by(now + 2ms);
}

std::optional<DatagramRefusal> Client::send_datagram(StreamId id, const tunnel::Destination& peer,
                                                     ByteView payload, Instant now) {
  const auto refusal = check_datagram(payload);
  if (!refusal) {
    streams_.send_datagram(id, peer, payload, now);
    planner_.replan_by(now + 10ms);
  }
  return refusal;
}

void Client::finish(StreamId id, Instant now) {
  streams_.finish(id);
  planner_.replan_by(now + 2ms);
}

std::optional<tunnel::Ending> Client::advance(StreamId id, tunnel::StreamEnd& end,
                                              tunnel::Connection& program, Instant now) {
  const bool owed = streams_.owes_frames(id);
  const auto ending = streams_.advance(id, end, program, now);
  if (!owed && streams_.owes_frames(id)) {
    planner_.replan_by(now + 2ms);
  }
  return ending;
}

void Client::close(StreamId id, tunnel::Ending ending, Instant now) {
  streams_.close(id, ending, now);
  planner_.replan_by(now + 2ms);
}

void Client::set_reach(Status reach) {
  reach_ = reach;
  // A late answer shows that there is a network. Where it leads is known when that flow is decided.
  const bool is_refuted = reach == Status::kNoNetwork && flows_.gets_on_slowly();
  Status status = is_refuted ? Status::kConnecting : with_shortage(reach, shortage_.degree());
  const auto session = sessions_.current();
  const bool waits = status == Status::kConnected && session && !session->streams.empty() &&
                     session->seat.wait() >= kNotableWait;
  status = waits ? Status::kPagesWait : status;
  if (std::exchange(status_, status) != status) {
    host_.status_changed(status);
  }
  if (const Duration wait = waits ? session->seat.wait() : 0s;
      std::exchange(wait_, wait) != wait && waits) {
    host_.turn_expected(wait);
  }
}

bool Client::has_small_seat() const {
  const auto session = sessions_.current();
  return session && session->seat.is_small();
}

void Client::record(const Flow& flow, FlowOutcome outcome, Instant now) {
  using enum FlowOutcome::Hope;
  outcome.started = flow.started();
  outcome.ended = now;
  outcome.longest_wait = flow.longest_wait();
  outcome.last_answer = flow.last_answer();
  outcome.was_crowded = flow.session() && flow.session()->seat.is_rationed();
  // A relay that was not asked has not been silent.
  outcome.relay_last_heard = std::max(relay_last_heard_, last_saved_);
  // In a hopeless shortage only decoys that did not work are tried, so their failures are no news.
  outcome.hope = flows_.relay_speaks(now) || shortage_.is_hopeless() ? kRelayIsHeard
                 : decoys_.is_searching()                            ? kUntriedDecoys
                                                                     : kNone;
  decoys_.record(flow.decoy(), outcome);
  if (reached_decoy(outcome.progress)) {
    last_answered_ = std::max(last_answered_, flow.started());
    if (flow.decoy().bans.note_answer(flow.started()) && planner_.handle_ban(now)) {
      host_.avoids_bursts();
    }
  }
  const auto reach = status_of(decoys_.assessment(), met_station_, requests_.bundle(),
                               flows_.station().roots, host_.wall_time());
  if (reach && !decoys_.decoys().empty()) {
    set_reach(*reach);
  }
}

void Client::handle_proof(Flow& flow, SilencedReader reader, Instant now) {
  met_station_ = true;
  record(flow, {Progress::kTakenOver}, now);
  flow.decoy().addresses().met_station(flow.tried().endpoint);
  decoys_.met_station(flow.tried().endpoint.address);
  requests_.expect_tickets(std::move(reader));
  planner_.replan_by(now);
}

void Client::handle_setback(Flow& flow, Progress progress, Instant now) {
  using enum Addresses::Verdict;
  planner_.replan_by(now);
  Decoy& decoy = flow.decoy();
  const std::shared_ptr<Session>& session = flow.session();
  FlowOutcome outcome{progress};
  const bool had_chance = reached_decoy(progress) && session && decoy.has_worked();
  const bool blames_station = had_chance && decoys_.is_dependable(decoy);
  // A relay that is crowded says so through the tunnel.
  if (blames_station && !session->state.is_doubted() && !session->seat.is_rationed() &&
      decoys_.assessment().may_be_chance(decoy.id(), flow.started())) {
    outcome.by_chance = true;
    Sessions::note_passed_tag(flow);
    record(flow, outcome, now);
    return;
  }
  outcome.lost_race = had_chance && flow.started() < session->state.doubted_since();
  if (blames_station) {
    // While the relay may be dead, its flows say nothing of the station's load.
    outcome.refused = !session->state.is_doubted();
    sessions_.handle_refusal(flow, now);
  }
  // A tunnel's flow leads only to its own relay, whose death is no fault of the decoy's. And
  // flows that failed together count once, against its addresses too.
  const bool is_counted = had_chance && flow.started() < decoy.standing().last_failure;
  if (!is_counted && (!blames_station || !session->state.is_doubted())) {
    outcome.verdict = reached_decoy(progress) ? decoy.addresses().met_no_station(flow.tried())
                                              : decoy.addresses().broke_down(flow.tried());
  }
  if (reached_decoy(progress)) {
    sessions_.handle_plain_flow(flow);
    planner_.handle_plain_visit(static_cast<float>(flow.sent() + flow.unspent()), now);
    decoy.last_plain = session ? now : decoy.last_plain;
  }
  if (progress == Progress::kUnreachable) {
    decoy.bans.note_silence(flow.started(), last_answered_);
    planner_.handle_unreachable(decoy, outcome.verdict == kDown, now);
    if (outcome.verdict != kDown) {
      shortage_.repeat_trial();
    }
    if (outcome.verdict == kTryAnother) {
      return;
    }
  }
  record(flow, outcome, now);
}

void Client::handle_greeting(Flow& flow, std::shared_ptr<Session> session, Instant now) {
  session->requests.places = most_streams_;
  session->tunnel->set_stream_limit(std::min(most_streams_, Session::kLimits.streams));
  sessions_.handle_greeting(flow, std::move(session), now);
  planner_.seek_by(now + kSeekAgain);
  planner_.replan_by(now);
}

void Client::handle_filler(Flow& flow, Instant now) {
  sessions_.handle_filler(flow, now);
  planner_.replan_by(now);
}

}  // namespace refract::client
