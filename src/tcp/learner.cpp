#include "tcp/learner.hpp"

#include <fmt/format.h>

#include <set>

#include "tcp/proxy.hpp"
#include "tcp/replica.hpp"

namespace refract::tcp {
namespace {

constexpr size_t kMaxFlows = 1000;
constexpr double kLeastAccuracy = 0.5;
constexpr double kLeastGain = 0.05;
constexpr size_t kFlowsToFit = 300;
constexpr size_t kMaxSightings = 400;  // of each flow
// Microseconds: a card's usual wait before it interrupts. A capture beside a fast link shows less.
constexpr uint16_t kUsualMergeTime = 50;

// The capture may be anywhere on the path, so each flow's own handshake gives its distance.
Distance distance_of(const Trace& trace) {
  return {.delay = trace.from_decoy.front().at - trace.from_client.front().at};
}

Observations observe(std::span<const Trace* const> traces, const Habits& habits) {
  crypto::Random random(0);
  Observations observations{.flows = static_cast<int>(traces.size())};
  for (const Trace* trace : traces) {
    const Replica replica(*trace, habits, distance_of(*trace), random, &observations);
  }
  return observations;
}

using Score = double (*)(const Observations&);

double window_score(const Observations& seen) {
  return static_cast<double>(seen.windows_predicted) / std::max(seen.windows_seen, 1);
}

double start_score(const Observations& seen) {
  return 1 - static_cast<double>(seen.false_starts) / std::max(seen.flows, 1);
}

// Most windows only repeat the last, so a flow's first ones count as much as all.
double receiver_score(const Observations& seen) {
  return (window_score(seen) + start_score(seen)) / 2;
}

double first_pause_score(const Observations& seen) {
  return static_cast<double>(seen.first_pauses_predicted) / std::max(seen.first_pauses, 1);
}

// A decoy that is seldom held up by its window gets the benefit of the doubt.
double pause_score(const Observations& seen) {
  constexpr int kDoubt = 5;
  return 1 - static_cast<double>(seen.needless_pauses) / (seen.pauses + kDoubt);
}

double accuracy(std::span<const Trace* const> traces, Habits habits, Score score) {
  // The likeliest reader is a prompt one.
  habits.read_delays = {};
  return score(observe(traces.first(std::min(traces.size(), kFlowsToFit)), habits));
}

// A punctual timer fires within one tick of its exact deadline, and a late one within the next.
uint8_t count_late_timers(std::span<const Duration> delays, const Habits& habits) {
  const Duration tick = Duration(1s) / habits.ticks_per_second;
  const auto within = [&](Duration from) {
    return std::ranges::count_if(
        delays, [&](Duration delay) { return delay > from && delay <= from + tick; });
  };
  constexpr Duration kHandling = 50us;
  const int64_t late = within(tick + kHandling);
  return 256 * late / (within(kHandling) + late + 1);
}

// Only a capture at the decoy's side resolves reads, which take microseconds.
void learn_timing(std::vector<const Trace*> traces, Habits& habits) {
  constexpr size_t kLeastSamples = 200;
  habits.late_timers = count_late_timers(observe(traces, habits).timer_delays, habits);
  std::erase_if(traces, [](const Trace* trace) { return distance_of(*trace).delay > 500us; });
  std::vector<Duration> delays = observe(traces, habits).read_delays;
  // An ACK that took this long came from the timer.
  std::erase_if(delays, [](Duration delay) { return delay >= 40ms; });
  if (delays.size() >= kLeastSamples) {
    std::ranges::sort(delays);
    std::ranges::transform(kReadShares, habits.read_delays.begin(), [&](double share) {
      const auto rank = static_cast<size_t>(std::clamp(share, 0.01, 0.998) * std::ssize(delays));
      return std::clamp<int64_t>(delays[rank] / 1us, 0, UINT16_MAX);
    });
  }
}

// Tries each value of one habit. A busy server is never predicted exactly, so a small gain is put
// down to chance.
template <typename T>
void fit(Habits& best, std::span<const Trace* const> traces, Score score, T Habits::* habit,
         std::initializer_list<T> values, double least_gain = kLeastGain) {
  double to_beat = accuracy(traces, best, score) + least_gain;
  Habits trial = best;
  for (const T& value : values) {
    trial.*habit = value;
    if (const double reached = to_beat < 1 ? accuracy(traces, trial, score) : 0;
        reached > to_beat) {
      best = trial;
      to_beat = reached;
    }
  }
}

// A flow's first segment is acknowledged at once, unless the card has merged the second into it.
// Returns how many microseconds apart it merges them, or zero if it seldom does.
uint16_t find_merge_time(std::span<const Trace* const> traces) {
  std::vector<Duration> merged;
  size_t pairs = 0;
  for (const Trace* trace : traces) {
    const auto& sent = trace->from_client;
    const auto first = std::ranges::find_if(sent, &Sighting::length);
    if (sent.end() - first < 2 || !first->can_take(first[1])) {
      continue;
    }
    ++pairs;
    const auto answer = std::ranges::find_if(trace->from_decoy, [&](const Sighting& seen) {
      return seen.header.ack > first->header.seq;
    });
    if (answer != trace->from_decoy.end() && answer->header.ack > first->end()) {
      merged.push_back(first[1].at - first->at);
    }
  }
  if (4 * merged.size() <= pairs) {
    return 0;
  }
  std::ranges::sort(merged);
  return std::clamp<int64_t>(merged[merged.size() * 9 / 10] / 1us, kUsualMergeTime, 1000);
}

// Every way to keep a packet that is tried, the usual ones first.
std::vector<Habits> with_each_card(Habits habits) {
  std::vector<Habits> all;
  const uint16_t seen = habits.card.merge_time;
  const auto add = [&](uint16_t buffer, Card card) {
    habits.packet_buffer = buffer;
    habits.card = card;
    for (const uint16_t time : std::set{seen, std::max(seen, kUsualMergeTime)}) {
      habits.card.merge_time = time;
      if (time > 0 || !card.chains) {
        all.push_back(habits);
      }
    }
  };
  const auto add_plain = [&](uint16_t buffer, Card card) {
    add(buffer, card);
    card.chains = true;
    add(buffer, card);
  };
  std::vector<uint16_t> buffers{2048, 4096};
  for (uint16_t buffer = 1536; buffer < 4096; buffer += 64) {
    buffers.push_back(buffer);
  }
  add_plain(0, {});
  add_plain(64, {});
  // The kernel's smallest block has changed with its versions and settings.
  constexpr std::array<uint16_t, 4> kBlocks{960, 1280, 832, 896};
  for (const uint16_t block : kBlocks) {
    add(1536, {.block = block, .longest_copy = 128, .fills = true});
  }
  for (const uint16_t buffer : buffers) {
    add_plain(buffer, {});
    for (const uint16_t block : std::span(kBlocks).first(2)) {
      add_plain(buffer, {.block = block, .longest_copy = 255});
    }
  }
  return all;
}

// The kernel's version and the card's memory show only together, so every pair is tried: on a few
// of the flows, and then the best on all.
void fit_receiver(Habits& best, std::span<const Trace* const> traces) {
  constexpr size_t kFlowsToSearch = 24;
  const double to_beat = accuracy(traces, best, receiver_score) + kLeastGain;
  if (to_beat >= 1) {
    return;
  }
  const auto few = traces.first(std::min(traces.size(), kFlowsToSearch));
  std::pair found{0.0, best};
  for (const auto& [version, rescales] : {std::pair{Kernel::kLinux6_18, true},
                                          {Kernel::kLinux6_18, false},
                                          {Kernel::kLinux6_12, false},
                                          {Kernel::kLinux6_1, false}}) {
    Habits host = best;
    host.kernel = version;
    host.rescales_window = rescales;
    for (const Habits& trial : with_each_card(host)) {
      if (const double reached = accuracy(few, trial, receiver_score); reached > found.first) {
        found = {reached, trial};
      }
    }
  }
  best = accuracy(traces, found.second, receiver_score) > to_beat ? found.second : best;
}

// A keep-alive probe is an empty segment one below the next sequence number.
std::chrono::seconds find_keepalive(std::span<const Trace* const> traces) {
  Duration least = Duration::max();
  for (const Trace* trace : traces) {
    Seq next = trace->from_decoy.front().end();
    for (const Sighting& seen : trace->from_decoy) {
      const auto& client = trace->from_client;
      const auto after = std::ranges::lower_bound(client, seen.at, {}, &Sighting::at);
      if (seen.header.flags == kAck && seen.end() + 1 == next && seen.length == 0 &&
          after != client.begin() && std::prev(after)->header.window != 0) {
        const Duration silence = seen.at - std::prev(after)->at;
        least = silence >= 1s ? std::min(least, silence) : least;
      }
      next = std::max(next, seen.end());
    }
  }
  return least > 18h ? 0s : std::chrono::floor<std::chrono::seconds>(least);
}

// A segment without PSH is full. Those that a card has merged may only hide a clamp.
uint16_t find_clamp(std::span<const Trace* const> traces, bool ipv4) {
  constexpr int kLeastSightings = 8;
  std::map<uint16_t, int> sizes;
  for (const Trace* trace : traces) {
    const uint16_t offered = Terms::offered(*trace).mss();
    for (const Sighting& seen : trace->from_decoy) {
      const uint16_t mss = mss_filled_by(seen.header, seen.length);
      if (trace->decoy.address.is_v4() != ipv4 || seen.length == 0 || seen.length > offered) {
        continue;
      }
      if (mss >= offered) {
        return 0;
      }
      sizes[mss] += seen.header.has(kPsh) ? 0 : 1;
    }
  }
  return sizes.empty() || sizes.rbegin()->second < kLeastSightings ? 0 : sizes.rbegin()->first;
}

bool ids_count_up(const Trace& trace) {
  const auto& sent = trace.from_decoy;
  return !trace.client.address.is_v4() || sent.size() < 3 ||
         static_cast<uint16_t>(sent[2].header.ip_id - sent[1].header.ip_id) == 1;
}

struct Obstacle {
  std::string text;
  bool may_be_the_path = false;
};

Obstacle find_obstacle(std::span<const Trace* const> traces, const HabitsLearner::Result& fit) {
  const auto most = [&](auto&& holds) {
    return 2 * std::ranges::count_if(traces, [&](const Trace* trace) { return holds(*trace); }) >
           std::ssize(traces);
  };
  if (traces.empty()) {
    return {"the capture has no whole TCP handshake with it", true};
  }
  if (most([](const Trace& trace) { return trace.from_decoy.front().header.has(kCwr); })) {
    return {"its connections use accurate ECN"};
  }
  if (most(is_proxied)) {
    return {"a SYN proxy answers for it, so no relay would take its connections over", true};
  }
  if (!most(ids_count_up)) {
    return {"its IP IDs do not count up as Linux's do"};
  }
  if (fit.window_accuracy < kLeastAccuracy) {
    return {fmt::format("only {:.0f}% of its TCP windows are what Linux would send",
                        100 * fit.window_accuracy)};
  }
  if (fit.start_accuracy < kLeastAccuracy) {
    return {fmt::format(
        "its receive window starts to grow as that of Linux 6.1 to 7.3 does in only {:.0f}% of "
        "its connections",
        100 * fit.start_accuracy)};
  }
  if (fit.pause_accuracy < kLeastAccuracy) {
    return {fmt::format("only {:.0f}% of the pauses in its sending are CUBIC's or BBR's",
                        100 * fit.pause_accuracy),
            true};
  }
  return {};
}

}  // namespace

void HabitsLearner::add(ByteView packet, Instant captured) {
  const auto segment = parse_segment(packet, Checksums::kIgnore);
  if (!segment) {
    return;
  }
  if (segment->has(kSyn)) {
    if (segment->has(kAck)) {
      start(*segment, captured);
      return;
    }
    if (syns_.size() == kMaxFlows) {
      syns_.clear();
    }
    syns_[segment->source] = {*segment, 0, captured};
    return;
  }
  auto flow = flows_.find(segment->source);
  flow = flow == flows_.end() ? flows_.find(segment->destination) : flow;
  if (flow == flows_.end() || flow->second.ended) {
    return;
  }
  Trace& trace = flow->second.trace;
  flow->second.ended = segment->has(kFin | kRst) ||
                       trace.from_client.size() + trace.from_decoy.size() == kMaxSightings;
  if (!flow->second.ended) {
    trace.add(*segment, captured);
  }
}

void HabitsLearner::start(const Segment& syn_ack, Instant captured) {
  const auto syn = syns_.extract(syn_ack.destination);
  if (!syn) {
    return;
  }
  Trace trace{syn_ack.destination, syn_ack.source, {syn.mapped()}, {{syn_ack, 0, captured}}};
  const auto distance = [](const auto& flow) { return distance_of(flow.second.trace).delay; };
  const auto known = flows_.find(trace.client);
  if (known != flows_.end() && distance(*known) <= distance_of(trace).delay) {
    known->second.ended = true;
    return;
  }
  flows_[syn_ack.destination] = {std::move(trace)};
  if (flows_.size() > kMaxFlows) {
    flows_.erase(std::ranges::max_element(flows_, {}, distance));
  }
}

HabitsLearner::Result HabitsLearner::finish() const {
  std::vector<const Trace*> traces;
  for (const auto& [client, flow] : flows_) {
    if (flow.trace.from_client.size() > 1 && flow.trace.from_decoy.size() > 1) {
      traces.push_back(&flow.trace);
    }
  }
  Habits habits{.card = {.merge_time = find_merge_time(traces)}};
  // This habit shows in one window of a flow, if any, but never by chance.
  fit<bool>(habits, traces, window_score, &Habits::rescales_window, {false}, 0);
  fit_receiver(habits, traces);
  fit<uint16_t>(habits, traces, window_score, &Habits::packet_headroom, {0, 32, 128, 320});
  fit<uint16_t>(habits, traces, window_score, &Habits::header_room, {320});
  fit<uint32_t>(habits, traces, window_score, &Habits::receive_buffer,
                {87380, 262144, 524288, 1 << 20});
  fit<uint32_t>(habits, traces, window_score, &Habits::max_receive_buffer, {6 << 20});
  fit<uint16_t>(habits, traces, first_pause_score, &Habits::initial_window,
                {4, 12, 14, 16, 20, 24, 25, 30, 32, 40});
  fit<bool>(habits, traces, first_pause_score, &Habits::slow_start_after_idle, {false});
  if (accuracy(traces, habits, pause_score) < kLeastAccuracy) {
    habits.control = Control::kBbr;
    habits.initial_window = Habits().initial_window;
  }
  learn_timing(traces, habits);
  habits.keepalive = find_keepalive(traces);
  habits.clamps = {find_clamp(traces, true), find_clamp(traces, false)};
  Result result{habits, "", accuracy(traces, habits, window_score),
                accuracy(traces, habits, start_score), accuracy(traces, habits, pause_score)};
  const Obstacle obstacle = find_obstacle(traces, result);
  result.obstacle = obstacle.text;
  result.may_be_the_path = obstacle.may_be_the_path;
  return result;
}

}  // namespace refract::tcp
