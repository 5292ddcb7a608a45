#include "sim/world/judge.hpp"

#include <fmt/format.h>

#include "sim/world/tap_node.hpp"

namespace refract::sim {
namespace {

constexpr uint64_t kListedOfEachKind = 3;
constexpr Duration kStall = 25s;
// A refracted flow must outlast a link that is down for less.
constexpr Duration kLongOutage = 20s;
// Unless an old flow's owner still serves it, a new one's SYNs may be diverted twice, or for so
// long.
constexpr Duration kLongestSynDelay = 3s;
// By then a client has tried often enough for a tap to find that nobody serves its flow.
constexpr Duration kLongestUnanswered = 7s;
// No visit here pauses for longer.
constexpr Duration kLongestPause = 10s;
// No flow here carries this much, and one on the same ports starts farther on.
constexpr uint32_t kLongestFlow = 4 << 20;

bool is_from(tcp::Seq isn, tcp::Seq seq) { return seq.value - isn.value < kLongestFlow; }

// An outage made TCP back off, its stall began then, and chance took every try that came after.
bool lost_its_last_tries(const Connection& connection) {
  constexpr Duration kBackoff = 2s;
  return connection.outage_to != Instant::min() &&
         connection.outage_to - connection.outage_from >= kBackoff &&
         connection.last_read < connection.outage_to + kLongOutage &&
         connection.losses >= std::max(connection.tries, 1U);
}

// A request that comes after an early close draws that.
bool is_closed_sockets_reset(const Connection& connection, uint32_t epoch) {
  return connection.may_close_early && connection.owner_sent_fin && epoch == connection.epoch;
}

bool may_have_lost_its_reset(const Connection& connection) {
  return connection.relay_reset != kNever &&
         (connection.losses > 0 || connection.outage_to >= connection.relay_reset);
}

bool died_with_cause(const Connection& connection) {
  return !connection.cause_of_death.empty() && connection.last_spoken < connection.cause_ended + 1s;
}

// A fault does not explain a silence that began long before it, so a dark link must.
void note_cause(Connection& connection, std::string_view cause, Outage fault) {
  if (connection.last_spoken > fault.from - kLongestPause ||
      connection.dark_tries.explain(fault.from, kStall)) {
    connection.cause_of_death = died_with_cause(connection) ? connection.cause_of_death : cause;
    connection.cause_ended = std::max(connection.cause_ended, fault.until);
  }
}

// Clause no-answer: a tap that is not ready resets nobody.
bool was_owed_a_reset(const Connection& connection, Instant now) {
  return connection.forgotten && connection.met_unready_tap + kStall < now;
}

// With the clause and the bug that held its packets back until the client gave up.
std::string no_page(const Connection& connection, const char* kind) {
  const bool was_held = connection.held_at > connection.last_read;
  return fmt::format("{} got no page{}{}", kind, was_held ? " under " : "",
                     was_held ? connection.held_by : "");
}

}  // namespace

void Judge::list(std::vector<std::string>& lines, const std::string& kind,
                 std::string_view subject) {
  if (++report_.counts[kind] <= kListedOfEachKind) {
    const std::chrono::duration<double> time = timeline_.now() - Timeline::kStart;
    lines.push_back(fmt::format("{:.6f} s: {}: {}", time.count(), kind, subject));
  }
}

void Judge::violation(const std::string& kind, std::string_view subject) {
  list(report_.violations, "violation: " + kind, subject);
}

void Judge::violation(const std::string& kind, const Connection& connection) {
  violation(kind, connection.name());
}

void Judge::flaw(const std::string& kind, Connection& connection) {
  if (connection.struck || !connection.flaws.insert(kind).second) {
    return;
  }
  count("flows: flawed", connection.flaws.size() == 1 ? 1 : 0);
  if (scenario_.lone) {
    violation(kind, connection);
  } else {
    list(report_.flaws, "flaw: " + kind, connection.name());
  }
}

void Judge::violation_once(const std::string& kind, Connection& connection) {
  if (!connection.struck && connection.violations.insert(kind).second) {
    violation(kind, connection);
  }
}

Connection& Judge::opened(const FlowId& id, bool tagged) {
  Connection& connection =
      connections_.emplace_back(Connection{connections_.size(), id, tagged, timeline_.now()});
  auto& users = by_ports_[id.key];
  users.insert(users.begin(), &connection);
  count(tagged ? "flows: tagged" : "flows: ordinary");
  count("flows: on reused ports", users.size() > 1 ? 1 : 0);
  return connection;
}

Connection* Judge::find(const tcp::Segment& segment, bool from_client) {
  const FlowKey key = from_client ? FlowKey{segment.source, segment.destination}
                                  : FlowKey{segment.destination, segment.source};
  for (Connection* connection : by_ports_[key]) {
    const tcp::Seq client_isn{connection->id.client_isn};
    if (from_client ? is_from(client_isn, segment.seq)
        : segment.has(tcp::kAck)
            ? is_from(client_isn, segment.ack)
            : connection->decoy_isn && is_from(*connection->decoy_isn, segment.seq)) {
      return connection;
    }
  }
  return nullptr;
}

Connection* Judge::find(const FlowId& id) {
  const auto& users = by_ports_[id.key];
  const auto found = std::ranges::find(users, id, [](const Connection* each) { return each->id; });
  return found == users.end() ? nullptr : *found;
}

const Connection* Judge::predecessor(const Connection& connection) {
  const auto& users = by_ports_[connection.id.key];
  const auto found = std::ranges::find_if(users, [&](const Connection* other) {
    return other->number < connection.number && other->handed_off != kNever;
  });
  return found == users.end() ? nullptr : *found;
}

void Judge::claim_won(Connection& connection, uint16_t epoch) {
  count(epoch == 1 ? "handoffs" : "successions");
  const Instant outage = Timeline::kStart + kOutageStart;
  if (scenario_.outage && connection.started > outage && !std::exchange(has_resumed_, true)) {
    count("milliseconds from the outage to a handoff", (timeline_.now() - outage) / 1ms);
  }
  connection.handed_off = std::min(connection.handed_off, timeline_.now());
  connection.epoch = epoch;
  connection.released = false;
  if (!connection.tagged) {
    violation("P3 an untagged flow was taken over", connection);
  }
  if (connection.censor == Connection::Censor::kAltered) {
    violation("P4 an altered flow was taken over", connection);
  }
}

void Judge::grant_used(Connection& connection) {
  if (connection.gate == nullptr || std::exchange(connection.grant_used, true) ||
      connection.handed_off != kNever) {
    return;
  }
  count("grants that were used after their gate had lost them");
  claim_won(connection, 1);
  if (connection.decoy_heard_since_grant) {
    violation("P1 the decoy was heard between a grant and its use", connection);
  }
}

void Judge::gate_lost_memory(Connection& connection) {
  connection.gate_lost_power = true;
  // One that has so far outlived the loss of its gate's link dies of this, unless it has stayed
  // silent for long after the link's return.
  if (connection.cause_of_death == "gate-unreachable" && !connection.released &&
      connection.cause_ended > timeline_.now() - kLongestPause) {
    connection.cause_of_death = "gate-wiped";
  }
  may_die(connection, "gate-wiped", timeline_.now());
  end_unused_grant(connection, "grants that died unused with their gate");
}

void Judge::link_taken_back() {
  for (Connection& connection : connections_) {
    connection.may_close_early |= connection.tagged && !connection.released;
  }
}

void Judge::grant_taken_back(Connection& connection) {
  end_unused_grant(connection, "grants that a lone gate took back");
  connection.gate = connection.grant_used ? connection.gate : nullptr;
}

void Judge::end_unused_grant(Connection& connection, const std::string& how) {
  if (!connection.grant_used && connection.epoch != 0) {
    count(how);
    --report_.counts["handoffs"];
    connection.handed_off = kNever;
    connection.epoch = 0;
  }
}

void Judge::cut_off(Connection& connection, Instant until) {
  connection.cuts.extend(timeline_.now(), until);
  if (connection.cuts.lasts(2s)) {
    may_die(connection, "cut-off", connection.cuts.until);
  }
}

// An owner counts a cut and the loss of carrier that follows it as one absence.
void Judge::gate_has_no_link(Connection& connection, Instant from, Instant until) {
  const Instant since = connection.cuts.goes_on(from) ? std::min(connection.cuts.from, from) : from;
  if (Outage{since, timeline_.now()}.lasts(2s)) {
    note_cause(connection, "gate-unreachable", {from, until});
  }
}

void Judge::may_die(Connection& connection, std::string_view cause, Instant until) {
  note_cause(connection, cause, {timeline_.now(), until});
}

void Judge::client_passed(Connection& connection, const tcp::Segment& segment, bool tap_is_sound) {
  const Instant now = timeline_.now();
  connection.last_asked = segment.end() != segment.seq ? now : connection.last_asked;
  connection.view.client_sent(segment, now);
  if (segment.end() != segment.seq) {
    connection.dark_tries.note_passed(now);
  }
  if (connection.handed_off == kNever || !tap_is_sound || segment.end() == segment.seq) {
    return;
  }
  connection.unanswered_since = std::min(connection.unanswered_since, now);
  if (now <= connection.unanswered_since + kLongestUnanswered) {
    return;
  }
  if (!connection.grant_used && !connection.gate->is_connected()) {
    return count("counted apart: open-claim, segments");
  }
  timeline_.after(1s, [this, &connection, now, losses = connection.losses] {
    if (connection.last_answered < now && connection.losses == losses &&
        connection.outage_to < now) {
      violation_once("P2 a dead flow's segment drew no reset", connection);
    }
  });
}

void Judge::server_passed(Connection& connection, const tcp::Segment& segment, Duration round_trip,
                          Duration stood) {
  const Instant now = timeline_.now();
  connection.last_answered = now;
  connection.unanswered_since = kNever;
  connection.dark_tries.note_answer();
  connection.last_spoken = segment.flags == tcp::kRst ? connection.last_spoken : now;
  if (const auto what = connection.view.server_sent(segment, now, round_trip, stood);
      !what.empty()) {
    flaw(fmt::format("{}: {}",
                     connection.handed_off == kNever ? "on a plain flow" : "no decoy sends", what),
         connection);
  }
}

void Judge::decoy_heard(Connection& connection, const tcp::Segment& segment) {
  if (segment.has(tcp::kSyn) && !connection.decoy_isn) {
    connection.decoy_isn = segment.seq;
    connection.accepted = timeline_.now();
  }
  if (connection.handed_off == kNever) {
    connection.decoy_heard_since_grant |= connection.gate != nullptr;
    connection.decoy_end = std::max(connection.decoy_end.value_or(segment.end()), segment.end());
    return;
  }
  if (connection.was_bypassed) {
    count("counted apart: untapped-route, decoys' packets");
  } else if (!connection.forgotten) {
    violation("P1 the decoy was heard after the handoff", connection);
  } else if (connection.all_forgot) {
    violation("P1 the decoy was heard under all-forgot", connection);
  } else {
    violation("P1 the decoy was heard on a flow that every node had lost", connection);
  }
}

void Judge::relay_heard(Connection& connection, const tcp::Segment& segment, uint32_t epoch) {
  if (connection.decoy_end && connection.lost_bytes_unseen && epoch > 1) {
    count("successors that spoke first, since a dead link took the first bytes");
  }
  if (const auto end = std::exchange(connection.decoy_end, std::nullopt);
      end && segment.seq > *end) {
    flaw("P1 the relay's first packet left a gap", connection);
  }
  if (segment.flags == tcp::kRst && !connection.aborted && !died_with_cause(connection) &&
      !connection.left_by_client && !is_closed_sockets_reset(connection, epoch)) {
    violation_once("P2 a flow was reset as if its server had rebooted, with no cause", connection);
  }
  if (epoch == kTapItself && connection.handed_off != kNever && segment.flags == tcp::kRst) {
    count("resets that taps sent to clients");
    connection.relay_reset = std::min(connection.relay_reset, timeline_.now());
  } else if (epoch == kTapItself && connection.gate_lost_power && segment.flags == tcp::kRst) {
    flaw("P4 a refused flow was reset, after its grant had died unused", connection);
  } else if (epoch == kTapItself) {
    violation("P4 a tap spoke on a flow that was not taken over", connection);
  } else if (epoch != connection.epoch) {
    violation("P1 a relay was heard that does not own the flow", connection);
  } else if (const Connection& newest = *by_ports_[connection.id.key].front();
             &newest != &connection && newest.decoy_isn) {
    if (is_from(*newest.decoy_isn, segment.seq)) {
      violation("P3 a relay's packet fell into the window of a later connection", newest);
    } else if (timeline_.now() > newest.accepted + 200ms) {
      count("counted apart: reused-ports, an old relay's packets out of window");
    }
  }
}

void Judge::withheld(Connection& connection, const tcp::Segment& segment) {
  const Connection* old = predecessor(connection);
  if (old != nullptr && (old->released || old->keepers.empty())) {
    connection.withheld.push_back(timeline_.now());
  }
  const bool is_brief = connection.withheld.size() <= 2 ||
                        timeline_.now() < connection.withheld.front() + kLongestSynDelay;
  if (old != nullptr && segment.flags == tcp::kSyn && is_brief) {
    // Rule 9: the relay answers it as a decoy that still had the old socket would.
    count("counted apart: reused-ports, SYNs");
    connection.held_by = "reused-ports (bug 31)";
    connection.held_at = timeline_.now();
  } else {
    violation("P3 a tap dropped or changed an untagged packet", connection);
  }
}

void Judge::met_dead_link(Connection& connection) {
  met_outage(connection);
  connection.met_dead_link = timeline_.now();
  connection.first_met_dead_link = std::min(connection.first_met_dead_link, timeline_.now());
}

void Judge::try_met_dead_link(Connection& connection) {
  const Instant now = timeline_.now();
  connection.dark_tries.note_dark(connection.last_spoken <= now - kLongestPause, now);
}

void Judge::lost(Connection& connection) {
  ++connection.losses;
  connection.dark_tries.note_loss(timeline_.now());
}

void Judge::met_outage(Connection& connection) {
  connection.outage_from = std::min(connection.outage_from, timeline_.now());
  connection.outage_to = timeline_.now();
  connection.tries = connection.losses = 0;
}

void Judge::client_read(Connection& connection) {
  connection.last_read = timeline_.now();
  connection.dark_tries = {};
  connection.tries = connection.losses = 0;
}

void Judge::delivered(ByteView packet) {
  for (const uint8_t byte : packet.last(std::min<size_t>(packet.size(), 16))) {
    report_.digest = (report_.digest ^ byte) * 0x100000001b3;
  }
  report_.digest += timeline_.now().time_since_epoch().count();
}

// Every visit here ends with a pause, and has none that is long.
void Judge::left(Connection& connection, bool while_reading) {
  connection.left_by_client = true;
  connection.served &= timeline_.now() - connection.last_read <= kStall;
  if (connection.handed_off == kNever || connection.struck) {
    return;
  }
  if (while_reading && !(connection.may_close_early && connection.client_saw_close)) {
    violation("P2 the client refused a record", connection);
  } else if (timeline_.now() - connection.last_read <= kStall) {
    return;
  } else if (may_have_lost_its_reset(connection)) {
    count("counted apart: lossy-path, stalls after a reset");
  } else if (was_owed_a_reset(connection, timeline_.now())) {
    // A flow that had fallen silent before it was lost shows some other fault.
    violation(connection.last_asked > connection.last_answered || !died_with_cause(connection)
                  ? "P2 a flow stalled that every node had lost"
                  : "P2 a flow stalled that every node had lost, and its client only waited",
              connection);
  } else if (connection.aborted && connection.epoch > 1 && !scenario_.lone) {
    flaw("P2 a client waited after a successor's abort", connection);
  } else if (died_with_cause(connection) && connection.cause_of_death == "gate-unreachable") {
    connection.dark_tries.explain(timeline_.now(), kStall)
        ? count("counted apart: dark-link, stalls")
        : violation("P2 a flow stalled whose gate had lost its link", connection);
  } else if (died_with_cause(connection)) {
    count("deaths: of those, the client waited until it gave up");
  } else if (connection.met_dead_link + kStall >= timeline_.now()) {
    count("counted apart: dark-link, stalls");
  } else if (lost_its_last_tries(connection)) {
    count("counted apart: lossy-path, stalls after an outage");
  } else {
    violation("P2 a refracted flow died without cause", connection);
  }
}

void Judge::count_marks_of_loss(const Connection& connection) {
  const char* kind = connection.handed_off != kNever ? "refracted" : "plain";
  const bool v4 = connection.id.key.client.address.is_v4();
  if (connection.decoy_isn) {
    count(fmt::format("headers: {} {} flows", kind, v4 ? "IPv4" : "IPv6"));
    count(fmt::format("headers: {} flows that {}", kind,
                      v4 ? "skipped IP IDs" : "changed their flow label"),
          (v4 ? connection.view.skipped_ip_ids() : connection.view.changed_flow_label()) ? 1 : 0);
  }
}

void Judge::ended(Connection& connection, const Socket& socket) {
  count_marks_of_loss(connection);
  if (socket.contradicted() && !connection.was_bypassed) {
    violation("P1 two senders gave different bytes for one sequence number", connection);
  }
  const bool refracted = connection.handed_off != kNever;
  const char* owner = connection.epoch > 1 ? "successor" : "owner";
  if (connection.struck) {
    count("counted apart: censored, flows");
  } else if (!refracted && connection.served) {
    count(connection.tagged ? "flows: fell back" : "flows: ordinary, served");
  } else if (refracted && died_with_cause(connection) && !socket.heard_fin() &&
             !socket.sent_reset()) {
    count(fmt::format("deaths: {}", connection.cause_of_death));
  } else if (refracted && connection.relay_reset != kNever && !socket.heard_fin() &&
             !socket.sent_reset()) {
    count(fmt::format("ends: {}'s reset", owner));
    if (!scenario_.has_faults()) {
      violation("P2 a flow was aborted, with no fault", connection);
    }
  } else if (refracted && (socket.heard_fin() || socket.sent_reset())) {
    count(fmt::format("ends: {}'s close", owner));
  } else if (refracted && was_owed_a_reset(connection, timeline_.now())) {
    violation("P2 a flow ended in silence that every node had lost", connection);
  } else if (connection.first_met_dead_link != kNever &&
             (refracted ? connection.met_dead_link - connection.first_met_dead_link > kLongOutage
                        : connection.held_at <= connection.met_dead_link)) {
    count("counted apart: dark-link, flows lost");
  } else if (refracted && lost_its_last_tries(connection)) {
    count("counted apart: lossy-path, timeouts after an outage");
  } else if (!refracted && connection.tagged) {
    flaw(no_page(connection, "P4 a refused flow"), connection);
  } else {
    violation(refracted ? "P2 a refracted flow ended in silence"
                        : no_page(connection, "P3 an ordinary flow"),
              connection);
  }
}

}  // namespace refract::sim
