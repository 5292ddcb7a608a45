#include "relay/timing/queues.hpp"

#include <cmath>
#include <ranges>

#include "wire/raw.hpp"

namespace refract::relay {
namespace {

using backplane::QueueReading;
using tcp::QueueLength;
using tcp::Way;

constexpr size_t kMostRoutes = 1 << 14;
constexpr size_t kReadings = 256;
constexpr size_t kFewestReadings = 8;
constexpr Duration kLongestMemory = 1min;
// Two readings that lie further apart do not show how the queue moved.
constexpr Duration kLongestMove = 300ms;

template <typename Range>
Duration spread_of(Range&& values) {
  const auto count = std::max<int64_t>(std::ranges::ssize(values), 1);
  Duration sum{};
  for (const Duration value : values) {
    sum += value;
  }
  Duration distances{};
  for (const Duration value : values) {
    distances += abs(value - sum / count);
  }
  return distances / count;
}

Duration scaled(Duration wait, double factor) { return duration_cast<Duration>(wait * factor); }

}  // namespace

void QueueHistory::add(QueueLength reading) {
  constexpr size_t kRemembered = 32;
  if (!readings_.empty() && reading.at <= readings_.back().at) {
    return;
  }
  if (readings_.size() == kReadings) {
    readings_.pop_front();
    ++forgotten_;
  }
  readings_.push_back(reading);
  queued_ += ((reading.wait > QueueReading::kNoise ? 1 : 0) - queued_) /
             static_cast<double>(std::min(readings_.size(), kRemembered));
}

bool QueueHistory::is_known(Instant now) const {
  return readings_.size() >= kFewestReadings && readings_.back().at > now - kLongestMemory;
}

bool QueueHistory::has_queue(Instant now) const {
  constexpr double kOften = 0.1;
  return queued_ > kOften && is_known(now);
}

std::optional<Duration> QueueHistory::live_at(Instant time) const {
  return !readings_.empty() && readings_.back().at > time - 4 * QueueReading::kStep
             ? std::optional(readings_.back().wait)
             : std::nullopt;
}

// Replays the past for as long as its readings are close, so nothing is assumed of a queue's shape
// or speed. At a gap it goes on from the best of a few other places.
QueueLength QueueHistory::after(QueueLength last, std::optional<Duration> goal,
                                crypto::Random& random) const {
  // What is left of a difference from the past after each move.
  constexpr double kFading = 0.75;
  const auto is_move = [&](size_t index) {
    return index < readings_.size() - 1 &&
           readings_[index + 1].at - readings_[index].at <= kLongestMove;
  };
  const auto move = [&](size_t index) -> QueueLength {
    const QueueLength& from = readings_[index];
    const QueueLength& to = readings_[index + 1];
    return {last.at + (to.at - from.at),
            std::max(to.wait + scaled(last.wait - from.wait, kFading), 0ns),
            forgotten_ + index + 1};
  };
  if (!goal && last.place > forgotten_ && is_move(last.place - forgotten_)) {
    return move(last.place - forgotten_);
  }
  QueueLength next{last.at + kLongestMove, last.wait};
  Duration least_error = Duration::max();
  static_assert(kReadings <= 256);
  for (const uint8_t dice : random.bytes<16>()) {
    if (const size_t index = dice * readings_.size() / 256; is_move(index)) {
      const Duration error = abs(readings_[index].wait - last.wait) +
                             abs(goal ? readings_[index + 1].wait - *goal : 0ns);
      next = error < least_error ? move(index) : next;
      least_error = std::min(least_error, error);
    }
  }
  return goal ? QueueLength{next.at, *goal} : next;
}

Duration QueueHistory::draw(crypto::Random& random) const {
  return readings_[random.below(readings_.size())].wait;
}

Duration QueueHistory::longest() const {
  return std::ranges::max(readings_, {}, &QueueLength::wait).wait;
}

Duration QueueHistory::spread() const {
  return spread_of(readings_ | std::views::transform(&QueueLength::wait));
}

class Queues::RouteQueues final : public tcp::QueueSource {
 public:
  RouteQueues(std::shared_ptr<const Histories> of_up_tap, std::shared_ptr<const Histories> of_gate)
      : of_up_tap_(std::move(of_up_tap)), of_gate_(std::move(of_gate)) {}

  void add(const FirstTrips& trips) {
    constexpr size_t kFewestTrips = 6;
    constexpr double kMostUp = 2;
    // Any other SYN's trip may be too short.
    if (trips.is_pair.value_or(false)) {
      trips_.add(trips.syn);
    }
    if (trips.is_hello_prompt) {
      trips_.add(trips.hello);
    }
    const auto sorted = trips_.sorted();
    // Anyone can make ordinary flows. So readings alone must not slow a calm route down.
    do_trips_vary_ =
        !sorted.empty() && sorted[sorted.size() * 3 / 4] > sorted.front() + QueueReading::kNoise;
    if (sorted.size() >= kFewestTrips && of_gate_->back.has_queue(trips.hello_answered)) {
      // Variances add.
      const double ratio = 1.0 * spread_of(sorted) / std::max(of_gate_->back.spread(), 1ns);
      up_for_back_ = std::min(std::sqrt(std::max(ratio * ratio - 1, 0.0)), kMostUp);
    }
  }

  QueueLength after(Way way, QueueLength last, crypto::Random& random) const override {
    const Model model = model_of(way, last.at);
    if (model.history == nullptr) {
      return {last.at + kLongestMove, 0ns};
    }
    const QueueLength next =
        model.history->after({last.at, scaled(last.wait, 1 / model.scale), last.place},
                             model.is_own ? model.history->live_at(last.at) : std::nullopt, random);
    return {next.at, scaled(next.wait, model.scale), next.place};
  }

  // A guess at what the flow's quicker trip has waited in each direction.
  [[nodiscard]] std::array<Duration, 2> waits_in(const FirstTrips& trips,
                                                 crypto::Random& random) const {
    const Instant time = trips.hello_answered;
    std::array<Duration, 2> waits{};
    Duration longest{};
    for (const Way way : {Way::kUp, Way::kBack}) {
      if (const Model model = model_of(way, time); model.history != nullptr) {
        const auto measured = model.is_own ? model.history->live_at(time) : std::nullopt;
        waits.at(static_cast<size_t>(way)) =
            1us + (measured ? *measured : scaled(model.history->draw(random), model.scale));
        longest += scaled(model.history->longest(), model.scale);
      }
    }
    // More than queues can explain is a longer path.
    if (const Duration excess = trips.quicker() - trips_.least(); excess < longest) {
      const double factor =
          1.0 * std::max<Duration>(excess, 1us) / std::max(waits[0] + waits[1], 1ns);
      waits = {scaled(waits[0], factor), scaled(waits[1], factor)};
    }
    return waits;
  }

  // By how much the flow's quicker trip is longer than two flows have shown. A misjudged clock can
  // shorten both trips of one.
  [[nodiscard]] Duration excess_of(const FirstTrips& trips) const {
    constexpr size_t kOfOneFlow = 2;
    return trips_.size() > kOfOneFlow ? std::max(trips.quicker() - trips_.sorted()[kOfOneFlow], 0ns)
                                      : 0ns;
  }

 private:
  // What one direction is played from. Nothing if it has no queue.
  struct Model {
    const QueueHistory* history = nullptr;
    double scale = 1;
    bool is_own = true;
  };

  // An up tap measures nothing unless some flows also come back through it. The way back then
  // stands in, as large as the handshakes need.
  [[nodiscard]] Model model_of(Way way, Instant now) const {
    constexpr double kLeastScale = 0.1;
    const Model model = way == Way::kBack ? Model{&of_gate_->back}
                        : of_up_tap_->up.is_known(now)
                            ? Model{&of_up_tap_->up}
                            : Model{&of_gate_->back, up_for_back_, false};
    return do_trips_vary_ && model.scale > kLeastScale && model.history->has_queue(now) ? model
                                                                                        : Model{};
  }

  std::shared_ptr<const Histories> of_up_tap_;
  std::shared_ptr<const Histories> of_gate_;
  Median trips_{255};
  bool do_trips_vary_ = false;
  double up_for_back_ = 1;
};

size_t Queues::handle_report(const backplane::Message& report, Instant at) {
  size_t used = 0;
  for (ByteView rest = report.body; rest.size() >= sizeof(QueueReading);
       rest = rest.subspan(sizeof(QueueReading))) {
    const auto reading = raw::load<QueueReading>(rest.data());
    const auto found = histories_.find(std::pair(reading.decoy, report.header.from.node));
    if (found == histories_.end()) {
      continue;
    }
    ++used;
    if (const auto wait = QueueReading::wait(reading.up)) {
      found->second->up.add({at, *wait});
    }
    if (const auto wait = QueueReading::wait(reading.back)) {
      found->second->back.add({at, *wait});
    }
  }
  return used;
}

std::shared_ptr<Queues::Histories> Queues::histories_of(const IpAddress& decoy, uint16_t tap) {
  std::shared_ptr<Histories>& found = histories_[{decoy, tap}];
  return found ? found : found = std::make_shared<Histories>();
}

tcp::Distance Queues::play(const Route& route, const FirstTrips& trips, tcp::Distance distance,
                           crypto::Random& random) {
  if (routes_.size() == kMostRoutes && !routes_.contains(route)) {
    *this = {};
  }
  std::shared_ptr<RouteQueues>& queues = routes_[route];
  if (!queues) {
    queues = std::make_shared<RouteQueues>(histories_of(route.decoy, route.up_tap),
                                           histories_of(route.decoy, route.gate));
  }
  queues->add(trips);
  auto [up, back] = queues->waits_in(trips, random);
  const double share_up = 1.0 * up / std::max(up + back, 1ns);
  const Duration waited = std::min(up + back, distance.delay);
  distance.met_up = scaled(waited, share_up);
  distance.met_back = waited - distance.met_up;
  distance.delay -= waited;
  distance.least_queue = waited;
  distance.least_believed = waited - std::min(queues->excess_of(trips), waited);
  // The queues go on from where the hello found them.
  const Duration last =
      waited + (trips.is_hello_prompt && waited > 0ns ? trips.hello - trips.quicker() : 0ns);
  const Instant start = trips.hello_answered - trips.hello;
  distance.up = {queues, Way::kUp, {start, scaled(last, share_up)}};
  distance.back = {queues, Way::kBack, {start, scaled(last, 1 - share_up)}};
  return distance;
}

}  // namespace refract::relay
