#include "checker/flow.hpp"

#include <algorithm>
#include <ranges>

namespace checker {
namespace {

constexpr size_t kMostEventsOfAKind = 16;
constexpr int64_t kKeptAfterAcknowledged = 64 << 10;
// Longer than a forgotten decoy socket waits between retransmissions.
constexpr Time kLongestSilence = 130 * kSecond;
// By then a client has tried often enough for a tap to find that nobody serves its flow.
constexpr Time kLongestUnanswered = 7 * kSecond;
// A route that moves can put a packet behind a later one by this much.
constexpr Time kReordering = kSecond / 100;
// More than a visit's longest gap and a tap's longest outage together.
constexpr Time kLongestPause = 25 * kSecond;

// No other TLS 1.3 record that the lab's clients send is as short as an alert.
bool ends_with_alert(std::string_view payload) {
  constexpr size_t kSize = 24;
  return payload.size() >= kSize &&
         payload.substr(payload.size() - kSize).starts_with({"\x17\x03\x03\x00\x13", 5});
}

}  // namespace

void Transit::enter(const Packet& packet) {
  expire(packet.time - kLongestTrip);
  waiting_.emplace_back(packet.digest, packet.time);
}

std::optional<Time> Transit::leave(const Packet& packet) {
  const auto found = std::ranges::find(waiting_, packet.digest, &std::pair<uint64_t, Time>::first);
  if (found == waiting_.end()) {
    return std::nullopt;
  }
  const Time entered = found->second;
  waiting_.erase(found);
  return entered;
}

void Transit::expire(Time time) {
  for (; !waiting_.empty() && waiting_.front().second < time; waiting_.pop_front()) {
    const Time entered = waiting_.front().second;
    if (missing_.size() == kMostEventsOfAKind) {
      missing_.back() = entered;
    } else if (missing_.empty() || entered - missing_.back() > kSecond / 20) {
      missing_.push_back(entered);
    }
  }
}

bool History::record(int64_t offset, std::string_view bytes) {
  const int64_t end = offset + std::ssize(bytes);
  auto piece = pieces_.upper_bound(offset);
  if (piece != pieces_.begin()) {
    --piece;
  }
  bool same = true;
  int64_t covered = offset;
  for (; piece != pieces_.end() && piece->first < end; ++piece) {
    const auto& [start, old] = *piece;
    if (start > covered) {
      pieces_.emplace(covered, bytes.substr(covered - offset, start - covered));
    }
    const int64_t from = std::max(start, offset);
    const int64_t to = std::min(start + std::ssize(old), end);
    if (from < to) {
      same &= old.compare(from - start, to - from, bytes.substr(from - offset, to - from)) == 0;
      covered = to;
    }
  }
  if (covered < end) {
    pieces_.emplace(covered, bytes.substr(covered - offset));
  }
  return same;
}

void History::forget_before(int64_t offset) {
  pieces_.erase(pieces_.begin(), pieces_.lower_bound(offset));
}

Flow::Flow(const Packet& syn)
    : client_(syn.source),
      decoy_(syn.destination),
      start_(syn.time),
      last_(syn.time),
      client_base_(syn.seq) {}

// A SYN that meets a half-open connection on its ports draws an ACK, and the client starts over.
bool Flow::opened_by(const Packet& syn) const {
  return syn.seq == client_base_ && (server_base_ || !events_.contains("old_connection"));
}

Flow Flow::next(const Packet& syn) const {
  Flow flow(syn);
  if (syn.seq == client_base_) {
    flow.first_try_ = up_;
  }
  return flow;
}

void Flow::note(const char* event, Time time) {
  std::vector<Time>& times = events_[event];
  if (times.size() < kMostEventsOfAKind) {
    times.push_back(time);
    ++notes_;
  }
}

void Flow::handle(Place place, const Packet& packet) {
  const size_t notes = notes_;
  const auto trace = [&](const char* what) {
    trail_.add(what, packet, notes != notes_ || packet.has(kSyn));
  };
  switch (place) {
    case Place::kLeavingClient:
      note("rst_left_client", packet.time);
      return;
    case Place::kLeavingCensor:
      up_.enter(packet);
      client_sent(packet);
      trace("client");
      break;
    case Place::kReachingDecoy:
      if (!up_.leave(packet) && !first_try_.leave(packet)) {
        note(packet.has(kRst) ? "decoy_reset" : "forged_to_decoy", packet.time);
      }
      break;
    case Place::kLeavingDecoy:
      down_.enter(packet);
      break;
    case Place::kReachingCensor:
      client_hears(packet, down_.leave(packet));
      trace(packet.marked || packet.has(kSyn) ? "decoy" : "relay");
      break;
  }
  last_ = packet.time;
}

void Flow::client_sent(const Packet& packet) {
  const std::optional<Packet>& heard = headers_.last();
  answers_.client_sent(packet);
  check_silence(packet.time);
  if (packet.has(kSyn)) {
    last_syn_ = packet.time;
  }
  if (packet.has(kFin | kRst)) {
    if (heard && packet.time - heard->time > kLongestPause && !events_.contains("client_fin") &&
        !events_.contains("client_rst")) {
      note("client_gave_up", packet.time);
    }
    note(packet.has(kRst) ? "client_rst" : "client_fin", packet.time);
  }
  if (ends_with_alert(packet.payload)) {
    note("client_alert", packet.time);
  }
  if (packet.has(kAck) && server_base_) {
    server_acknowledged_ = std::max(server_acknowledged_, distance(*server_base_, packet.ack));
    history_.forget_before(server_acknowledged_ - kKeptAfterAcknowledged);
    if (!handshake_ && !packet.payload.empty() && server_acknowledged_ > 1) {
      handshake_ = server_acknowledged_;
    }
  }
  // Bytes that got this far were not lost, so if they come again the server was slow to answer.
  const int64_t start = distance(client_base_, packet.seq);
  const int64_t answered = heard ? distance(client_base_, heard->ack) : 0;
  client_owed_since_ = answered >= client_sent_ ? packet.time : client_owed_since_;
  client_sent_ = std::max<int64_t>(client_sent_, start + packet.length());
  if (packet.length() > 0 && start >= answered && !client_unacknowledged_.insert(start).second) {
    note("client_timeout", packet.time);
    note("heard_before_timeout", heard ? heard->time : 0);
  }
}

void Flow::client_hears(const Packet& packet, std::optional<Time> left_decoy) {
  if (!server_base_) {
    if (!packet.has(kSyn)) {
      note("old_connection", packet.time);
      if (left_decoy && packet.marked) {
        note("old_connection_at_decoy", packet.time);
      }
      return;
    }
    server_base_ = packet.seq;
  }
  const int64_t start = distance(*server_base_, packet.seq);
  const int64_t end = start + packet.length();
  // A relay's bare acknowledgement can equal the silenced decoy's in every bit but the mark.
  const bool from_decoy = left_decoy && (packet.marked || !handoff_);
  if (left_decoy && packet.length() > 0) {
    decoy_heard_ = std::max(decoy_heard_, end);
  }
  if (left_decoy && packet.marked) {
    decoy_heard_until_ = std::max(decoy_heard_until_, *left_decoy);
  }
  if (!from_decoy && !handoff_) {
    handoff_ = std::max(start, server_sent_);
    note("taken_over", packet.time);
    if (start > server_sent_) {
      note("gap", packet.time);
    }
  } else if (from_decoy && handoff_ && (end > *handoff_ || packet.has(kRst))) {
    note("leak", packet.time);
  }
  if (!history_.record(start, packet.payload)) {
    note("rewrite", packet.time);
  }
  check_silence(packet.time);
  check_unanswered(packet.time);
  // A packet that another tap has sent on to the gate has lost its frame, and so its mark. Only
  // data can show that a flow has come onto that detour, since a bare ACK may be a relay's.
  Packet judged = packet;
  if (from_decoy && !packet.has(kSyn)) {
    may_be_on_detour_ = !packet.marked && (may_be_on_detour_ || !packet.payload.empty());
    judged.marked |= may_be_on_detour_;
  }
  check_packet(judged, start);
  if (packet.has(kFin | kRst)) {
    note(packet.has(kRst) ? "server_rst" : "server_fin", packet.time);
  }
  if (ends_with_alert(packet.payload)) {
    note("server_alert", packet.time);
  }
  if (!packet.has(kRst)) {
    server_sent_ = std::max(server_sent_, end);
    const int64_t answered = distance(client_base_, packet.ack);
    client_unacknowledged_.erase(client_unacknowledged_.begin(),
                                 client_unacknowledged_.lower_bound(answered));
  }
}

// Could a Linux server have sent it, if it may crash or reboot at any point?
void Flow::check_packet(const Packet& packet, int64_t start) {
  // The client drops such a one without a word (RFC 5961).
  if (packet.has(kRst) && start < server_acknowledged_) {
    note("stale_rst", packet.time);
  }
  if (packet.has(kRst) && !packet.has(kAck)) {
    return check_bare_reset(packet);
  }
  if (const auto reset = events_.find("server_rst");
      reset != events_.end() && packet.time > reset->second.front() + kReordering) {
    note("spoke_after_reset", packet.time);
  }
  if (const auto cause = answers_.cause_of_acknowledgement(packet); !cause) {
    note("ack_of_unsent", packet.time);
  } else if (headers_.last() && distance(headers_.last()->ack, packet.ack) > 0) {
    // Not the SYN-ACK, which is the decoy's own, and may answer a SYN from before we watched.
    quickest_ack_ = std::min(quickest_ack_, packet.time - *cause);
  }
  check_headers(packet);
}

// RFC 9293, 3.10.7.1: with no socket, each segment draws one reset at its acknowledgement number.
void Flow::check_bare_reset(const Packet& reset) {
  note("bare_rst", reset.time);
  if (const auto cause = answers_.cause_of_reset(reset)) {
    quickest_reset_ = std::min(quickest_reset_, reset.time - *cause);
  } else {
    note("unprompted_rst", reset.time);
  }
  if (!headers_.fits_no_socket(reset)) {
    note("odd_rst", reset.time);
  }
}

void Flow::check_headers(const Packet& packet) {
  const auto [skips_ip_ids, mends_skip, changes_flow_label, breaks] = headers_.follow(packet);
  if (skips_ip_ids) {
    note("ip_id_skip", packet.time);
  }
  if (mends_skip) {
    std::erase(events_["ip_id_skip"], *mends_skip);
    std::erase_if(events_, [](const auto& event) { return event.second.empty(); });
  }
  if (changes_flow_label) {
    note("flow_label_change", packet.time);
  }
  if (!breaks.empty()) {
    note("header_break", packet.time);
  }
  for (const char* field : breaks) {
    note(field, packet.time);
  }
}

// An open flow stalled, whichever end breaks the silence and however it then closes.
void Flow::check_silence(Time now) {
  const std::optional<Packet>& heard = headers_.last();
  const auto has = [this](const char* event) { return events_.contains(event); };
  if (!heard || now - heard->time <= kLongestPause ||
      std::ranges::any_of(std::array{"server_fin", "server_rst", "client_rst"}, has)) {
    return;
  }
  if (!has("stalled")) {
    note("stalled", heard->time);
  }
  if (silences_.empty() || silences_.back().since != heard->time) {
    silences_.push_back({heard->time, now, server_sent_ - handshake_.value_or(0),
                         server_acknowledged_ >= server_sent_});
  }
  // What the client has just sent cannot have been answered yet.
  silences_.back().settled &= distance(client_base_, heard->ack) >= client_sent_ ||
                              now - client_owed_since_ < kLongestUnanswered;
  silences_.back().until = now;
}

void Flow::check_unanswered(Time now) {
  const std::vector<Time> times = answers_.take_unanswered(now);
  if (!times.empty() && times.back() - times.front() > kLongestUnanswered) {
    events_.try_emplace("unanswered", times);
  }
}

bool Flow::is_over(Time now) const { return now - last_ > kLongestSilence; }

void Flow::shrink(Time now) {
  if (now - last_ > Transit::kLongestTrip &&
      (events_.contains("client_rst") || events_.contains("server_fin"))) {
    history_.forget_before(server_sent_);
  }
}

nlohmann::json Flow::finish(Time now) {
  check_unanswered(now);
  up_.expire(now - kSecond);
  down_.expire(now - kSecond);
  for (const auto& [event, way] : {std::pair("missing_up", &up_), {"missing_down", &down_}}) {
    // After a handoff nearly all are.
    for (const Time time : way->missing() | std::views::take(handoff_ ? 1 : kMostEventsOfAKind)) {
      note(event, time);
    }
  }
  nlohmann::json silences = nlohmann::json::array();
  for (const auto& [since, until, offset, settled] : silences_) {
    silences.push_back({since, until, offset, settled});
  }
  return {{"client_ip", client_.address_text()},
          {"client_port", client_.port},
          {"decoy_ip", decoy_.address_text()},
          {"decoy_port", decoy_.port},
          {"start_ns", start_},
          {"last_syn_ns", last_syn_},
          {"end_ns", last_},
          {"client_isn", client_base_},
          {"server_isn", server_base_.value_or(0)},
          {"decoy_heard", decoy_heard_},
          {"decoy_heard_until_ns", decoy_heard_until_},
          {"handoff_offset", handoff_.value_or(0)},
          {"server_sent", server_sent_},
          {"server_acknowledged", server_acknowledged_},
          {"last_spoken_ns", headers_.last() ? headers_.last()->time : 0},
          {"quickest_ack_ns", quickest_ack_},
          {"quickest_reset_ns", quickest_reset_},
          {"silences", silences},
          {"events", events_},
          {"trail", trail_.lines()}};
}

}  // namespace checker
