#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "sim/world/scenario.hpp"
#include "sim/world/server_view.hpp"
#include "sim/world/socket.hpp"
#include "wire/flow.hpp"

namespace refract::sim {

class RelayNode;
class TapNode;

// In place of an owner's epoch, for a packet that a tap made.
inline constexpr uint32_t kTapItself = 0;

// Faults that follow each other with no gap. A node counts a silence from the last ping before it,
// and until the first after it.
struct Outage {
  static constexpr Duration kSlack = 100ms;

  [[nodiscard]] bool goes_on(Instant now) const { return now <= until + kSlack; }
  [[nodiscard]] bool lasts(Duration least) const { return until - from >= least - kSlack; }
  void extend(Instant now, Instant end) {
    from = goes_on(now) ? from : now;
    until = std::max(until, end);
  }
  // A fault that begins by then goes on with this one. The time between them does not count.
  void bridge(Instant end) {
    from += std::max(until, end) - until;
    until = std::max(until, end);
  }

  Instant from;
  Instant until;
};

// What became of a client's tries since it last read. From the one before the first that met a dark
// link, each that came by a working link must have been lost behind it, or its answer must.
class DarkTries {
 public:
  void note_dark(bool was_long_silent, Instant now) {
    if (!has_begun()) {
      unexplained_ = was_long_silent ? Instant::min() : kNever;
      // The last try's answer may have met that link.
      note_loss(now);
    }
    last_dark_ = now;
  }
  void note_passed(Instant now) {
    unexplained_ = std::min(unexplained_, std::exchange(passed_, now));
  }
  void note_answer() { passed_ = has_begun() ? passed_ : kNever; }
  void note_loss(Instant now) { passed_ = passed_ > now - 1s ? kNever : passed_; }

  // Whether that holds for every try until then, and one had met the dark within `span`.
  [[nodiscard]] bool explain(Instant then, Duration span) const {
    return last_dark_ + span >= then && std::min(unexplained_, passed_) > then;
  }

 private:
  [[nodiscard]] bool has_begun() const { return last_dark_ != Instant::min(); }

  Instant last_dark_ = Instant::min();
  // The last try, unless it is accounted for, and the first of those before it that is not.
  Instant passed_ = kNever;
  Instant unexplained_ = kNever;
};

// What is known of one connection to a decoy, from outside the cores.
struct Connection {
  enum class Censor : uint8_t { kNone, kFreezes, kResets, kWillAlter, kAltered };

  [[nodiscard]] std::string name() const { return "flow " + std::to_string(number); }
  // The client program has begun to read the real decoy's page.
  [[nodiscard]] bool shows_refusal() const {
    return handed_off == kNever && bytes_read > before_page;
  }

  size_t number = 0;
  FlowId id;
  bool tagged = false;
  Instant started;
  std::optional<tcp::Seq> decoy_isn;
  // When its SYN-ACK first passed.
  Instant accepted;

  // The handoff point, and the epoch of the last claim that won.
  Instant handed_off = kNever;
  uint16_t epoch = 0;
  const TapNode* gate = nullptr;
  // A tap has heard the winner act on its grant. Until then the grant dies with the gate's memory.
  bool grant_used = false;
  bool decoy_heard_since_grant = false;
  // By node id: the taps that have taken an owner notice.
  std::set<uint16_t> told;
  // The client's bytes, as offsets from and to, that came to a tap that had lost the notice again.
  std::vector<std::pair<uint32_t, uint32_t>> crossed_wiped_tap;
  // And those that came to one that had yet to take it.
  std::vector<std::pair<uint32_t, uint32_t>> crossed_untold_tap;
  // The taps that the client's packets have come to, and when last to one that was not ready.
  std::set<const TapNode*> crossed;
  Instant met_unready_tap = Instant::min();
  // When bytes or a FIN of the client's last passed any tap.
  Instant last_asked = Instant::min();
  // The last owner, and the relays that were offered the flow since. One that crashes is removed.
  std::set<const RelayNode*> keepers;

  // When a tap kept its SYN back, though the flow before it had been released, or its owner was
  // dead.
  std::vector<Instant> withheld;

  Censor censor = Censor::kNone;
  // The censor has dropped or changed a packet on its ports during its life.
  bool struck = false;
  // Or it has crossed a link that the carrier had taken back from a warden.
  bool was_bypassed = false;
  // A tap that lost power was its gate, or was not ready when a packet came. It may then stall or
  // break as on any link that is down, but the decoy must stay silenced.
  bool gate_lost_power = false;
  // When a packet of it, or its relay's, first and last came to a link that was down.
  Instant first_met_dead_link = kNever;
  Instant met_dead_link = Instant::min();
  DarkTries dark_tries;
  // After the handoff, every tap that knew of it lost power and every keeper crashed.
  bool forgotten = false;
  // Every relay has failed while no tap knew the flows. It names a violation, and excuses none.
  bool all_forgot = false;
  // When its owner first sent a reset, which like a real decoy's may be lost.
  Instant relay_reset = kNever;
  // That reset was a socket's abort.
  bool aborted = false;
  // It was open when the carrier took a link back, so its owner may close in mid-visit.
  bool may_close_early = false;
  // Its owner has sent a FIN, and its client has accepted a close.
  bool owner_sent_fin = false;
  bool client_saw_close = false;
  // The client program got the decoy's real answer.
  bool served = false;
  bool released = false;
  // The tap to which a relay has sent a claim.
  const TapNode* claimed_at = nullptr;
  // The tap that has called itself its gate, and whether that has since lost its memory.
  const TapNode* watched_at = nullptr;
  bool watch_was_wiped = false;
  // Why a tap in doubt last kept a packet on its ports back, and when. It names a violation, and
  // excuses none.
  std::string_view held_by;
  Instant held_at = Instant::min();
  // When a dead link or a cut first and last dropped one of its packets.
  Instant outage_from = kNever;
  Instant outage_to = Instant::min();
  // Since then, and since the client last read: its segments with data, and the flow's packets that
  // a lossy link dropped.
  unsigned tries = 0;
  unsigned losses = 0;
  bool left_by_client = false;
  // When bytes last reached the client program.
  Instant last_read;
  // How many have reached it, and how many the decoy wrote before it had a page to send.
  size_t bytes_read = 0;
  size_t before_page = 0;

  ServerView view;
  std::set<std::string> flaws;
  std::set<std::string> violations;
  // The end of the decoy's bytes that the client was sent, until the relay's first packet.
  std::optional<tcp::Seq> decoy_end;
  // Its gate has taken a relay's bytes for sent, though its link was dead.
  bool lost_bytes_unseen = false;
  // When the client was last sent a packet, and last one of a socket's.
  Instant last_answered;
  Instant last_spoken;
  // When a tap first took one of the client's segments that are still unanswered.
  Instant unanswered_since = kNever;
  // The clause that lets it fall silent, and when that ended. It lapses if the flow speaks again.
  std::string_view cause_of_death;
  Instant cause_ended;
  // The latest run of cuts between its owner and its gate.
  Outage cuts;
  // The latest time in which it had no owner, and its gate could not offer it.
  Outage unoffered;
};

// Holds every run to the promises P1 to P4. What it counts apart is named by its clause in
// docs/design/fault-model.md.
class Judge {
 public:
  Judge(Timeline& timeline, Report& report, const Scenario& scenario)
      : timeline_(timeline), report_(report), scenario_(scenario) {}

  void count(const std::string& name, uint64_t amount = 1) { report_.counts[name] += amount; }
  void violation(const std::string& kind, std::string_view subject);
  void violation(const std::string& kind, const Connection& connection);
  // A violation unless faults overlap. Each kind counts once for a flow.
  void flaw(const std::string& kind, Connection& connection);

  Connection& opened(const FlowId& id, bool tagged);
  // The connection that a packet belongs to, among those that have used its ports; or null.
  Connection* find(const tcp::Segment& segment, bool from_client);
  Connection* find(const FlowId& id);
  [[nodiscard]] std::deque<Connection>& connections() { return connections_; }

  void claim_won(Connection& connection, uint16_t epoch);
  // A tap has got the winner's notice or packet.
  void grant_used(Connection& connection);
  void gate_lost_memory(Connection& connection);
  void link_taken_back();
  // If no tap has heard it used, the flow is held to P4 from now on, and nobody may speak on it.
  void grant_taken_back(Connection& connection);
  // Its owner or its gate is cut off until then.
  void cut_off(Connection& connection, Instant until);
  // Its gate's link has had no carrier since `from`, and has none until then.
  void gate_has_no_link(Connection& connection, Instant from, Instant until);
  // A clause of the fault model lets the flow die of a fault that lasts until then.
  void may_die(Connection& connection, std::string_view cause, Instant until);
  // A tap has got a packet. A sound one is ready, and on the backplane.
  void client_passed(Connection& connection, const tcp::Segment& segment, bool tap_is_sound);
  // A packet has left the last tap on its way to the client. The first of these sees every one.
  void server_passed(Connection& connection, const tcp::Segment& segment, Duration round_trip,
                     Duration stood);
  void decoy_heard(Connection& connection, const tcp::Segment& segment);
  void relay_heard(Connection& connection, const tcp::Segment& segment, uint32_t epoch);
  // A tap did not pass a packet of an untagged flow on unchanged.
  void withheld(Connection& connection, const tcp::Segment& segment);
  void struck(const FlowKey& key) { newest(key).struck = true; }
  [[nodiscard]] Connection& newest(const FlowKey& key) { return *by_ports_[key].front(); }
  // A packet came to a tap that had lost power, and was not ready again.
  void met_dead_link(Connection& connection);
  // A packet that met a dead link was the client's, and had bytes or a FIN.
  void try_met_dead_link(Connection& connection);
  // The backplane has lost one of its packets, or the path from the taps to the client has.
  void lost(Connection& connection);
  // A dead link or a cut has dropped one of its packets.
  void met_outage(Connection& connection);
  void client_read(Connection& connection);
  void delivered(ByteView packet);
  // The client program closes its socket, perhaps in answer to what it has just read.
  void left(Connection& connection, bool while_reading);
  // The client's socket is over, or the run is.
  void ended(Connection& connection, const Socket& socket);

 private:
  // The last connection before it on its ports that was handed off, or null.
  const Connection* predecessor(const Connection& connection);
  void list(std::vector<std::string>& lines, const std::string& kind, std::string_view subject);
  void violation_once(const std::string& kind, Connection& connection);
  void end_unused_grant(Connection& connection, const std::string& how);
  void count_marks_of_loss(const Connection& connection);

  Timeline& timeline_;
  Report& report_;
  bool has_resumed_ = false;
  const Scenario& scenario_;
  std::deque<Connection> connections_;
  absl::flat_hash_map<FlowKey, std::vector<Connection*>> by_ports_;
};

}  // namespace refract::sim
