#include "sim/world/tap_node.hpp"

#include <fmt/format.h>

#include "sim/world/faults.hpp"
#include "sim/world/network.hpp"
#include "sim/world/relay_node.hpp"
#include "sim/world/warden_node.hpp"
#include "tap/path/tables.hpp"

namespace refract::sim {
namespace {

using backplane::Kind;

constexpr size_t kEthernetSize = 14;
// Beside a ready tap of its route group.
constexpr Duration kLongestCatchUp = 60s;
// A loss of carrier that is no cause for any flow's death.
constexpr Duration kBriefLoss = 1s;

Bytes in_ethernet(ByteView packet) {
  Writer frame;
  frame.number(6, 0x020000000001).number(6, 0x020000000002);
  return frame.u16(packet[0] >> 4 == 4 ? 0x0800 : 0x86dd).bytes(packet).take();
}

// The flow whose first owner acts on its grant with this message, or null.
Connection* user_of_grant(Judge& judge, const backplane::Message& message) {
  const Kind kind = message.header.kind;
  return kind == Kind::kEmit || kind == Kind::kOwn ? subject_of(judge, message) : nullptr;
}

}  // namespace

TapNode::TapNode(World& world, unsigned number)
    : Node(world, world.scenario.tap_stalls, number),
      number_(number),
      alarm_(world.timeline, [this] {
        core_->handle_timer(local_now());
        note_grants_taken_back();
        link_watch_->update(unplugged_until_ <= world_.now(), local_now());
        settle();
      }) {
  boot();
}

void TapNode::boot() {
  reset_clock();
  ready_since_ = unready_since_ = world_.now();
  seen_.clear();
  const Station& station = world_.station;
  Sink& sink = *this;
  core_.emplace(station.fleet, station.fleet.taps[number_].name, station.tap_keys,
                world_.dice.fork(), sink, local_now(), world_.wall_time(), record_);
  link_watch_.emplace(*core_->tables().shared);
  settle();
}

bool TapNode::has_caught_up() const { return core_ && core_->tables().shared->ready; }

bool TapNode::would_pass(const Connection& connection) const {
  if (!is_ready() || was_taken_back_under(connection) ||
      !world_.network->may_route(number_of(connection.id.key.client.address), number_)) {
    return false;
  }
  const auto scratch = std::make_unique<tap::Scratch>();
  const tap::HelloRing ring;
  tap::Host host(core_->tables(), *scratch, ring, MutableBytes(scratch->reply).last(0),
                 local_now());
  return !holds(find_entry(host, connection.id, hash_of(host, connection.id)), connection.id,
                local_now());
}

// It ends when the tap is recalled, and nobody may vouch for the tap until then.
bool TapNode::was_taken_back_under(const Connection& connection) const {
  WardenNode* warden = world_.warden_of(number_);
  return warden != nullptr && warden->hook().exposes(connection, number_) &&
         !warden->vouches_for(number_);
}

void TapNode::judge_entries() const {
  for (Connection& connection : world_.judge.connections()) {
    if (connection.grant_used && !connection.was_bypassed &&
        connection.handed_off > world_.now() - backplane::kLinger &&
        &world_.judge.newest(connection.id.key) == &connection && would_pass(connection)) {
      world_.judge.violation("P1 a tap had no entry after the handoff", connection);
    }
  }
}

bool TapNode::has_link() const {
  return unplugged_until_ <= world_.now() && (has_caught_up() || (core_ && !ports_went_down_));
}

void TapNode::handle_packet(Side from, ByteView packet) {
  const Side onward = from == Side::kClient ? Side::kDecoy : Side::kClient;
  const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore);
  Connection* connection = world_.judge.find(*segment, from == Side::kClient);
  // An old socket's packet may be its answer to the newest connection's SYN.
  const auto note_loss = [&] {
    if (connection != nullptr) {
      world_.judge.met_dead_link(world_.judge.newest(connection->id.key));
    }
  };
  if (connection != nullptr && from == Side::kClient) {
    note_client(*connection, *segment);
  }
  if (!has_link()) {
    return note_loss();
  }
  core_->handle_frame(from, in_ethernet(packet), local_now());
  if (connection != nullptr && connection->tagged && was_taken_back_under(*connection)) {
    connection->was_bypassed = connection->struck = true;
  }

  const std::pair unchanged{onward, to_bytes(packet)};
  const Plant plant = connection != nullptr ? world_.scenario.plant : Plant::kNone;
  if (plant == Plant::kLeakyTap && from == Side::kDecoy && connection->handed_off != kNever) {
    forwarded_.push_back(unchanged);
  } else if ((plant == Plant::kLossyTap && world_.dice.chance(0.1)) ||
             (plant == Plant::kHoldingTap && from == Side::kDecoy && !segment->payload.empty())) {
    forwarded_.clear();
  } else if (plant == Plant::kLastingEntry) {
    for (tap::Entry& entry : core_->tables().flows) {
      entry.expires = entry.state().phase == tap::Phase::kClosed ? kNever : entry.expires;
    }
  }
  if (connection == nullptr) {
    return settle();
  }
  if (from == Side::kDecoy && forwarded_.empty()) {
    note_held(*connection);
  }
  if (!has_caught_up() && from == Side::kDecoy &&
      (segment->has(tcp::kSyn) ||
       (segment->has(tcp::kAck) && forwarded_ == std::vector{unchanged}))) {
    seen_.insert(connection);
  }
  const bool is_new_here = from == Side::kDecoy && !seen_.contains(connection);
  if (!has_caught_up() && (connection->tagged || is_new_here) && forwarded_.empty()) {
    note_loss();
  } else if (!connection->tagged && forwarded_ != std::vector{unchanged}) {
    world_.judge.withheld(*connection, *segment);
  }
  settle();
}

void TapNode::note_client(Connection& connection, const tcp::Segment& segment) {
  if (!has_caught_up()) {
    connection.met_unready_tap = world_.now();
  }
  if (!has_link()) {
    if (segment.end() != segment.seq) {
      world_.judge.try_met_dead_link(connection);
    }
    return;
  }
  if (connection.handed_off != kNever && !segment.payload.empty()) {
    const uint32_t offset = segment.seq.value - connection.id.client_isn - 1;
    if (!has_caught_up()) {
      connection.crossed_wiped_tap.emplace_back(offset, offset + segment.payload.size());
    } else if (connection.gate != this && !connection.told.contains(1 + number_)) {
      connection.crossed_untold_tap.emplace_back(offset, offset + segment.payload.size());
    }
  }
  connection.crossed.insert(this);
  world_.faults->note_parted(connection);
  world_.judge.client_passed(connection, segment, is_connected() && has_caught_up());
}

// The packet may be an old socket's answer to the newest connection's SYN.
void TapNode::note_held(const Connection& connection) {
  Connection& newest = world_.judge.newest(connection.id.key);
  const bool gate_is_away =
      connection.claimed_at != nullptr && !connection.claimed_at->is_connected();
  if (newest.handed_off != kNever ||
      (is_connected() && !gate_is_away && !connection.watch_was_wiped)) {
    return;
  }
  const auto& flows = core_->tables().flows;
  const auto entry = std::ranges::find(flows, connection.id, &tap::Entry::flow);
  if (entry == flows.end() ||
      !(entry->is_tentative() ||
        (entry->state().phase == tap::Phase::kWatched && entry->gate != 1 + number_))) {
    return;
  }
  newest.held_at = world_.now();
  if (entry->is_tentative()) {
    newest.held_by = "open-claim: an earlier flow's (bug 1422)";
  } else if (&newest != &connection) {
    newest.held_by = "held-watch: an earlier flow's (bug 336)";
  } else if (!is_connected()) {
    newest.held_by = "held-watch: its tap is cut off (bug 407)";
  } else if (connection.watch_was_wiped) {
    newest.held_by = "held-watch: its gate was wiped (bug 13)";
  } else {
    newest.held_by = "held-watch: its claim is open (bug 14)";
  }
}

bool TapNode::lets_through(Side from, ByteView packet) {
  if (!has_caught_up() || !has_link()) {
    return true;
  }
  core_->handle_frame(from, in_ethernet(packet), local_now());
  const std::pair unchanged{from == Side::kClient ? Side::kDecoy : Side::kClient, to_bytes(packet)};
  const bool passed = std::exchange(forwarded_, {}) == std::vector{unchanged};
  settle();
  return passed;
}

void TapNode::note_arrival(const backplane::Message& message) {
  // A gate that has long had no carrier owes each client that asks a reset.
  const bool owes_reset =
      world_.now() < unplugged_until_ && world_.now() > unplugged_since_ + kBriefLoss;
  if (message.header.kind == Kind::kEmit && !has_link() && !owes_reset) {
    if (Connection* connection = subject_of(world_.judge, message)) {
      world_.judge.met_dead_link(*connection);
    }
  }
  if (!core_) {
    return;
  }
  if (message.header.kind == Kind::kEmit) {
    // A packet that is played as lost may have the same bytes as its repeat.
    const uint32_t epoch = epoch_of_emit(world_.judge, message);
    if (const Connection* connection = subject_of(world_.judge, message);
        connection != nullptr && epoch < connection->epoch) {
      world_.judge.count("packets of deposed relays that came to their gate");
    }
    if ((epoch & backplane::kPlayedLoss) == 0 || !emitting_.contains(to_bytes(message.body))) {
      emitting_[to_bytes(message.body)] = epoch;
    }
  } else if (message.header.kind == Kind::kReset) {
    emitting_[to_bytes(message.body)] = kTapItself;
  }
  if (Connection* used = user_of_grant(world_.judge, message)) {
    world_.judge.grant_used(*used);
  }
}

void TapNode::handle_datagram(ByteView datagram) {
  for (const backplane::Message& message : messages_in(datagram)) {
    note_arrival(message);
  }
  if (!core_) {
    return;
  }
  const backplane::Message message = message_in(datagram);
  const uint64_t wins = core_->counters()[tap::Count::kClaimsWon];
  const uint64_t late_watches = core_->counters()[tap::Count::kLateWatches];
  core_->handle_datagram(datagram, local_now());
  if (core_->counters()[tap::Count::kLateWatches] != late_watches) {
    world_.judge.count("watches that were given a kept flight");
  }
  if (core_->counters()[tap::Count::kClaimsWon] != wins) {
    note_win(*subject_of(world_.judge, message), sender(message),
             message.as<backplane::Claim>()->epoch);
  }
  settle();
}

const RelayNode* TapNode::sender(const backplane::Message& message) const {
  return world_.relays.at(message.header.from.node - 1 - world_.taps.size()).get();
}

void TapNode::note_win(Connection& connection, const RelayNode* winner, uint16_t epoch) const {
  connection.gate = this;
  connection.keepers.clear();
  if (winner != nullptr && winner->is_up()) {
    connection.keepers.insert(winner);
  }
  world_.judge.claim_won(connection, epoch);
  const auto would_pass = [&](const auto& tap) { return tap->would_pass(connection); };
  if (epoch == 1 && std::ranges::any_of(world_.taps, would_pass)) {
    world_.judge.violation("P1 a tap had no entry at the handoff", connection);
  }
}

void TapNode::note_grants_taken_back() const {
  if (world_.scenario.taps > world_.scenario.groups || is_connected()) {
    return;
  }
  for (const tap::Entry& entry : core_->tables().flows) {
    if (entry.state().phase == tap::Phase::kReleased && entry.state().epoch != 0) {
      world_.judge.grant_taken_back(*world_.judge.find(entry.flow));
    }
  }
}

void TapNode::frame(Side toward, ByteView frame) {
  forwarded_.emplace_back(toward, to_bytes(frame.subspan(kEthernetSize)));
}

// A relay's kernel answers for it, whether its process runs, is paused or is gone.
void TapNode::probe(uint16_t relay, const Endpoint& /*control_port*/) {
  const RelayNode& node = *world_.relays.at(relay - 1 - world_.taps.size());
  if (world_.backplane->is_severed(*this, node) || world_.backplane->is_severed(node, *this)) {
    return;
  }
  const auto answer = [this, relay, &node, sent = world_.now()] {
    if (core_) {
      const Duration queued = world_.now() - sent - 2 * (distance + node.distance);
      core_->handle_probe_answer(relay, node.is_up(), local_now(), queued);
      settle();
    }
  };
  world_.timeline.after(2 * (distance + node.distance), [&backplane = *world_.backplane, answer] {
    backplane.squeeze(false, 0, true, [&, answer] { backplane.squeeze(true, 0, true, answer); });
  });
}

void TapNode::note_lost_on_link(const Bytes& packet) {
  const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore);
  Connection* connection = world_.judge.find(*segment, false);
  if (connection != nullptr && emitting_.contains(packet) &&
      world_.now() <= unplugged_since_ + kBriefLoss) {
    connection->lost_bytes_unseen |= !segment->payload.empty();
    // The flow was alive, and has answered.
    connection->unanswered_since = kNever;
  }
}

void TapNode::settle() {
  if (!core_) {
    return alarm_.set(kNever);
  }
  ports_went_down_ &= !core_->has_daemon() || !core_->housekeeping_counts().ends_darkness;
  if (world_.now() < unplugged_until_) {
    for (const auto& [toward, packet] : std::exchange(forwarded_, {})) {
      note_lost_on_link(packet);
    }
  }
  const auto epochs = std::exchange(emitting_, {});
  for (const auto& [toward, packet] : std::exchange(forwarded_, {})) {
    const auto asked = epochs.find(packet);
    world_.network->from_tap(number_, toward, packet,
                             asked == epochs.end() ? std::nullopt : std::optional(asked->second));
  }
  flush();
  alarm_.set(std::max(to_global(core_->next_timer()), paused_until_));
}

void TapNode::reload() {
  if (core_) {
    core_->set_fleet(world_.station.fleet);
    settle();
  }
}

void TapNode::kill(Duration lasting) {
  if (core_) {
    core_->kill_daemon();
  }
  world_.timeline.after(lasting, [this] {
    if (core_) {
      core_->start_daemon(local_now());
      settle();
    }
  });
}

void TapNode::pause(Duration lasting) {
  paused_until_ = world_.now() + lasting;
  settle();
}

void TapNode::cut(Duration lasting, Ways ways) { cut_until(world_.now() + lasting, ways); }

bool TapNode::routes_leave() { return !world_.scenario.script && world_.dice.chance(0.5); }

void TapNode::lose_power(Duration lasting) {
  ports_went_down_ = true;
  forget_claims();
  settle();
  world_.timeline.after(1s, [this] { world_.network->avoid(number_); });
  world_.timeline.after(lasting, [this] { boot(); });
}

void TapNode::stop(Duration lasting) {
  stop_clock(lasting);
  cut(lasting, Ways::kBoth);
  unplugged_since_ = world_.now();
  unplugged_until_ = world_.now() + lasting;
  pause(lasting);
  world_.timeline.after(kBriefLoss, [this] { note_unreachable(); });
}

void TapNode::unplug(Duration lasting) {
  unplugged_since_ = world_.now();
  unplugged_until_ = world_.now() + lasting;
  if (world_.scenario.taps >= 2 * world_.scenario.groups && routes_leave()) {
    world_.timeline.after(300ms, [this] { world_.network->close(number_); });
    world_.timeline.after(lasting, [this] { world_.network->open(number_); });
  }
  world_.timeline.after(kBriefLoss, [this] { note_unreachable(); });
}

// A claim in flight brings further flows to the gate.
void TapNode::note_unreachable() {
  for (Connection& connection : world_.judge.connections()) {
    if (connection.gate == this) {
      world_.judge.gate_has_no_link(connection, unplugged_since_, unplugged_until_);
    }
  }
  if (world_.now() < unplugged_until_) {
    world_.timeline.after(50ms, [this] { note_unreachable(); });
  }
}

void TapNode::wipe() {
  if (!core_) {
    return;
  }
  ports_went_down_ &= !has_caught_up();
  // A machine takes longer to start than any datagram stays in flight.
  deaf_until = std::max(deaf_until, world_.now() + 10ms);
  forget_claims();
  boot();
  if (routes_leave()) {
    world_.network->avoid(number_);
  }
}

void TapNode::forget_claims() {
  for (Connection& connection : world_.judge.connections()) {
    connection.watch_was_wiped |= connection.watched_at == this;
    if (connection.gate == this) {
      world_.judge.gate_lost_memory(connection);
    }
  }
  world_.last_informed_loss = has_caught_up() ? world_.now() : world_.last_informed_loss;
  record_ = core_ ? core_->record() : record_;
  core_.reset();
  world_.note_lost_memory();
}

void TapNode::list_silenced(absl::flat_hash_set<const Connection*>& connections) const {
  for (const tap::Entry& entry : core_ ? core_->tables().flows : std::span<tap::Entry>()) {
    if (entry.is_live(local_now()) && entry.state().silences()) {
      connections.insert(world_.judge.find(entry.flow));
    }
  }
}

void TapNode::judge_readiness() {
  const Instant now = world_.now();
  (is_ready() ? unready_since_ : ready_since_) = now;
  if (!core_ || overdue_ || now <= unready_since_ + kLongestCatchUp) {
    return;
  }
  const unsigned groups = world_.scenario.groups;
  const bool has_witness = std::ranges::any_of(world_.taps, [&](const auto& peer) {
    return peer->number_ % groups == number_ % groups && now > peer->ready_since_ + kLongestCatchUp;
  });
  if (has_witness || now > unready_since_ + backplane::kLongLinger + 30s) {
    overdue_ = true;
    world_.judge.violation("P3 a tap never became ready",
                           fmt::format("node {} waits for node {}", 1 + number_,
                                       core_->housekeeping_counts().awaited));
  }
}

bool TapNode::is_connected() const {
  return world_.now() > std::max({mute_until, deaf_until, parted_until, slow_until}) + 1s;
}

}  // namespace refract::sim
