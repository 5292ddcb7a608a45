#include "cover/learn/dissector.hpp"

#include <set>
#include <utility>

#include "cover/learn/decrypter.hpp"
#include "cover/learn/departures.hpp"
#include "tcp/reassembler.hpp"

namespace refract::cover {
namespace {

constexpr size_t kHabitFlows = 200;
// The packets of a flow are held until its hello names a host.
constexpr size_t kMaxHeld = 16;
constexpr int64_t kMaxReordering = 16 << 20;
// A SYN that is seen again sooner than any system repeats one was captured twice. Copies from
// within one machine follow each other closely.
constexpr Duration kSoonestRepeat = 400ms;
constexpr Duration kOneMachine = 2ms;

}  // namespace

class Dissector::Flow {
 public:
  Flow(const std::string& host, const KeyLog& keys, tcp::Seq syn) : decrypter_(host, keys) {
    halves_.client.syn = syn;
  }

  // A capture on all interfaces has each packet once for every bridge, bond or port that it passes.
  bool is_copy(const tcp::Segment& segment, Instant at) {
    if (segment.has(tcp::kSyn) && !segment.has(tcp::kAck) && !seen_.empty() && !has_copies_) {
      const Duration gap = at - halves_.client.syn_at;
      has_copies_ = gap < kSoonestRepeat;
      from_two_places_ = has_copies_ && gap > kOneMachine;
    }
    return (has_copies_ || seen_.empty()) &&
           !seen_
                .insert({segment.seq.value, segment.ack.value, segment.flags, segment.window,
                         segment.ip_id, segment.payload.size(),
                         segment.timestamps.value_or(tcp::Timestamps{}).value})
                .second;
  }

  void add(Side side, const tcp::Segment& segment, Instant at) {
    Half& half = halves_[side];
    if (segment.has(tcp::kSyn)) {
      half.syn = segment.seq;
      // One that comes again after it has been answered is the cause of nothing.
      half.syn_at = halves_[other(side)].distance ? half.syn_at : at;
    }
    if (segment.has(tcp::kAck) && !half.distance) {
      half.distance = at - halves_[other(side)].syn_at;
    }
    if (!segment.has(tcp::kSyn) && half.distance && decrypter_.trouble().empty()) {
      add_data(side, segment, at);
    }
  }

  [[nodiscard]] tcp::Seq syn() const { return halves_.client.syn; }
  [[nodiscard]] bool is_for_host() const { return decrypter_.is_for_host(); }

  [[nodiscard]] std::string_view trouble() const {
    const bool closed =
        std::ranges::all_of(kSides, [&](Side s) { return ends_with(s, Action::kClose); });
    if (from_two_places_) {
      return "were captured at two places and merged into one interface; give the files unmerged";
    }
    if (!decrypter_.trouble().empty()) {
      return decrypter_.trouble();
    }
    if (std::ranges::any_of(kSides, [&](Side s) { return halves_[s].bytes.has_hole(); }) &&
        !reset_) {
      return "have packets that the capture lost";
    }
    const bool established = std::ranges::all_of(
        kSides, [&](Side s) { return halves_[s].finished && !halves_[s].hellos.empty(); });
    const bool ended = std::ranges::any_of(kSides, [&](Side s) {
      return ends_with(s, Action::kReset) || ends_with(s, Action::kClose);
    });
    return established && (closed || (reset_ && ended)) ? "" : "do not end inside the capture";
  }

  Transcript transcript() {
    Transcript made = decrypter_.heading();
    const Half& client = halves_.client;
    made.distance = {*client.distance, *halves_.server.distance};
    made.start = {client.finished->left - made.distance.client / 2,
                  client.finished->whole + made.distance.server / 2};
    const Half& server = halves_.server;
    const auto took = [&](Flight flight, Instant heard, const Passage& sent) {
      made.flight_gaps[static_cast<size_t>(flight)] = sent.left - heard - made.distance.client;
    };
    took(Flight::kHello, server.syn_at, client.hellos.front());
    if (client.hellos.size() > 1) {
      took(Flight::kSecondHello, server.hellos.front().whole, client.hellos.back());
    }
    took(made.resumed ? Flight::kResumedFinished : Flight::kFinished, server.finished->whole,
         *client.finished);
    for (const Side side : kSides) {
      Half& half = halves_[side];
      const std::vector<int64_t>& peer_ends = halves_[other(side)].ends;
      for (size_t i = 0; i < half.events.size(); ++i) {
        Event& event = half.events[i];
        event.sent.at -= made.distance[side] / 2;
        event.arrived += made.distance[other(side)] / 2;
        event.sent.known = std::ranges::upper_bound(peer_ends, half.acks[i]) - peer_ends.begin();
      }
      made.events[side] = std::move(half.events);
    }
    // A reset ends both directions, so the other side's close never shows.
    for (const Side side : kSides) {
      if (made.events[side].empty() || made.events[side].back().action < Action::kClose) {
        const std::vector<Event>& own = made.events[side];
        const std::vector<Event>& peer = made.events[other(side)];
        const Event::Sending sent =
            !own.empty() && own.back().action == Action::kCloseNotify
                ? own.back().sent
                : Event::Sending{peer.back().arrived, static_cast<uint32_t>(peer.size())};
        made.events[side].push_back({.action = Action::kClose, .sent = sent, .arrived = kNever});
      }
    }
    return made;
  }

  // Packets for the learner of TCP habits, until it is known whether it wants this flow.
  std::vector<std::pair<Bytes, Instant>> held;
  std::optional<bool> teaches_habits;

 private:
  struct Passage {
    Instant left;
    Instant whole;
  };

  struct Half {
    tcp::Seq syn;
    Instant syn_at;
    std::optional<Duration> distance;
    Departures departures;
    tcp::Reassembler bytes{0};
    tls::RecordSplitter records;
    int64_t record_start = 0;
    std::vector<Passage> hellos;
    std::optional<Passage> finished;
    int64_t handshake_end = INT64_MAX;
    std::optional<int64_t> fin;
    // The opening's bare ACKs, from that of the peer's Finished on: where its own bytes had got to,
    // and how many of the peer's events were covered.
    std::map<int64_t, uint32_t> bare_acks;

    std::vector<Event> events;
    // For each event: the offset past it, and how far its first segment acknowledged the peer.
    std::vector<int64_t> ends;
    std::vector<int64_t> acks;
  };

  [[nodiscard]] bool ends_with(Side side, Action action) const {
    return !halves_[side].events.empty() && halves_[side].events.back().action == action;
  }

  static int64_t offset_of(const Half& half, tcp::Seq seq) {
    const int64_t near = half.departures.highest();
    return near + (seq - (half.syn + 1 + near));
  }

  void add_data(Side side, const tcp::Segment& segment, Instant at) {
    Half& half = halves_[side];
    Half& peer = halves_[other(side)];
    const int64_t start = offset_of(half, segment.seq);
    const int64_t end = start + std::ssize(segment.payload);
    const int64_t acknowledged =
        segment.has(tcp::kAck) ? offset_of(peer, segment.ack) : peer.departures.highest();
    peer.departures.handle_ack(acknowledged, at);
    reset_ |= segment.has(tcp::kRst);
    if (ends_with(side, Action::kClose) || ends_with(side, Action::kReset) || start < 0 ||
        end > half.bytes.delivered() + kMaxReordering) {
      return;
    }
    if (segment.has(tcp::kRst)) {
      add_event(half, {.action = Action::kReset}, {.at = at, .acknowledged = acknowledged}, at);
      return;
    }
    if (end == start && half.events.size() < kOpeningPlaces && acknowledged > peer.handshake_end) {
      half.bare_acks[start] = std::ranges::upper_bound(peer.ends, acknowledged) - peer.ends.begin();
    }
    if (end > start || segment.has(tcp::kFin)) {
      half.fin = segment.has(tcp::kFin) ? end : half.fin;
      half.departures.handle_segment(start, end + (segment.has(tcp::kFin) ? 1 : 0), acknowledged,
                                     at, *half.distance);
    }
    half.bytes.add(start, segment.payload, [&](ByteView run) {
      while (const auto record =
                 decrypter_.trouble().empty() ? half.records.next(run) : std::nullopt) {
        add_record(side, *record, at);
      }
    });
    if (half.fin == half.bytes.delivered()) {
      add_event(half, {.action = Action::kClose}, half.departures.of(*half.fin), at);
    }
  }

  void add_record(Side side, ByteView record, Instant at) {
    Half& half = halves_[side];
    const Departures::Departure departure = half.departures.of(half.record_start);
    Decrypter::Reading reading = decrypter_.read(side, record);
    if (reading.kind == Decrypter::Reading::Kind::kEvent) {
      add_event(half, std::move(reading.event), departure, at, record.size());
      return;
    }
    if (reading.kind == Decrypter::Reading::Kind::kHello) {
      half.hellos.push_back({departure.at, at});
    } else if (reading.kind == Decrypter::Reading::Kind::kFinished) {
      half.finished = {departure.at, at};
      half.handshake_end = half.record_start;
    }
    half.record_start += std::ssize(record);
  }

  // A FIN or a reset counts as one byte.
  static void add_event(Half& half, Event event, const Departures::Departure& departure, Instant at,
                        size_t length = 1) {
    const bool shares = departure.start < half.record_start && departure.end > half.record_start;
    event.sent = {.at = departure.at,
                  .shares_segment = shares,
                  .hindered = departure.crowded && (shares || departure.ack_clocked)};
    if (const auto ack = half.bare_acks.find(departure.start); ack != half.bare_acks.end()) {
      event.sent.after_ack = ack->second;
    }
    event.arrived = at;
    half.record_start += static_cast<int64_t>(length);
    half.events.push_back(std::move(event));
    half.ends.push_back(half.record_start);
    half.acks.push_back(departure.acknowledged);
  }

  Decrypter decrypter_;
  PerSide<Half> halves_;
  bool reset_ = false;
  std::set<std::array<size_t, 7>> seen_;
  bool has_copies_ = false;
  bool from_two_places_ = false;
};

Dissector::Dissector(std::string host, const KeyLog& keys) : host_(std::move(host)), keys_(keys) {}

Dissector::~Dissector() = default;

std::string_view Dissector::add(ByteView packet, Instant captured) {
  const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore);
  if (!segment) {
    return "frames held no TCP segment";
  }
  if (segment->has(tcp::kSyn) && !segment->has(tcp::kAck)) {
    std::unique_ptr<Flow>& slot = flows_[{segment->source, segment->destination}];
    if (slot && slot->syn() != segment->seq) {
      retire(*slot);
      slot.reset();
    }
    if (!slot) {
      slot = std::make_unique<Flow>(host_, keys_, segment->seq);
    }
  }
  auto found = flows_.find({segment->source, segment->destination});
  const Side side = found == flows_.end() ? Side::kServer : Side::kClient;
  found = side == Side::kClient ? found : flows_.find({segment->destination, segment->source});
  if (found == flows_.end()) {
    return "packets were of connections that began before the capture";
  }
  Flow& flow = *found->second;
  if (flow.is_copy(*segment, captured)) {
    return {};
  }
  flow.add(side, *segment, captured);

  if (flow.teaches_habits == false) {
    return {};
  }
  flow.held.emplace_back(to_bytes(packet), captured);
  if (!flow.teaches_habits && (flow.is_for_host() || flow.held.size() == kMaxHeld)) {
    flow.teaches_habits = flow.is_for_host() && habit_flows_++ < kHabitFlows;
  }
  if (flow.teaches_habits.has_value()) {
    for (const auto& [bytes, at] : std::exchange(flow.held, {})) {
      if (*flow.teaches_habits) {
        result_.habits.add(bytes, at);
      }
    }
  }
  return {};
}

void Dissector::retire(Flow& flow) {
  if (!flow.is_for_host()) {
    return;
  }
  if (const std::string_view trouble = flow.trouble(); trouble.empty()) {
    result_.transcripts.push_back(flow.transcript());
  } else {
    ++result_.skipped[std::string(trouble)];
  }
}

Dissector::Result Dissector::finish() {
  for (const auto& [ends, flow] : std::exchange(flows_, {})) {
    retire(*flow);
  }
  return std::move(result_);
}

}  // namespace refract::cover
