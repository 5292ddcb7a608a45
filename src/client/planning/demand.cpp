// A page is left to page_forecast.hpp. The figures for other uses were fitted in virtual time: see
// journal/decisions/scheduler.md.

#include "client/planning/demand.hpp"

namespace refract::client {
namespace {

// Bytes or exchanges that are expected over a span of time after some sign of them. Its start and
// length are in round trips.
struct Guess {
  float amount;
  float from;
  float span;
};

// Of the bytes downward that are guessed, these shares come if little does, and if much does.
constexpr std::array kShares{0.22F, 0.55F};

constexpr float kUsualRoundTrip = 0.08F;

// A host of which nothing is known may serve pages of any size.
constexpr float kWholePage = 1e6;
// The bytes in sight, at this rate, say how soon a page could be over.
constexpr float kPageRate = 1.8e6;
constexpr Duration kShortPath = 90ms;
constexpr float kMostPageWire = 8;
// Wire bytes for each one upward, by sites of light visits. Beyond that no decoy has much room.
constexpr float kDearUpward = 40;
// The forecast lets a slow page wait for the later scenes of visits that are paid for. A large
// backlog would wait seconds for each few megabytes, though it fills whatever is bought. So its
// length counts, as a transfer's does.
constexpr Duration kSlowPage = 2s;
constexpr float kLargeBacklog = 1.5e6;
constexpr Worth::Queueing kBacklogWorth{0.5F, 210e3, 2.1F};

constexpr Duration kQuietAfter = 3s;
// A stream that opens after this much quiet is for the next page.
constexpr Duration kBetweenPages = 1s;
// A stream that opens this late in a burst is for the next page, though the user never paused.
constexpr Duration kLongestPage = 10s;
constexpr Duration kWaveLife = 650ms;
constexpr float kLastWords = 1000;
// An answer this small is a push, to which no reply is expected.
constexpr float kPushBytes = 4000;

// A burst that stays this small is small talk. One that has no pause is cut into lengths.
constexpr float kSmallTalk = 2500;
constexpr Duration kTalkLength = 4s;
// Small talk waits this long for room that is coming anyway, in each direction.
constexpr Duration kLineWait = 3300ms;
constexpr Duration kPushWait = 600ms;
// So many writes of late are typing, which needs quick exchanges.
constexpr float kTyping = 3.5F;
constexpr float kKeyExchanges = 0.5F;

// A burst of few streams that has grown this large is a transfer. It wastes little at any speed, so
// it is not held back. Its sender may wait for a window, so more follows what is in sight.
constexpr float kBulkDown = 2.4e6;
constexpr float kBulkUp = 140e3;
// What follows a long login, such as ssh's, is one from its start. sftp opens its window only as
// fast as its first bytes arrive.
constexpr size_t kLoginTurns = 7;
constexpr float kLoginBytes = 10e3;
constexpr size_t kBulkStreams = 2;
// Even a large page is over by then. Taken for a transfer, it would get room for bytes that never
// come.
constexpr Duration kPageSpan = 15s;
constexpr float kDownloadPatience = 0.65F;
constexpr float kUploadPatience = 2;
constexpr float kBulkWire = 2;
constexpr float kDownloadExcess = 1.5F;
constexpr Guess kMoreDown{0.8F, 2.6F, 8.7F};
// A long download is likely to go on for seconds more, so a large visit's later room will be of
// use. In case it does not, that guess is kept to a share of what it has brought. It serves only to
// save ports, and whatever it has bought is wasted at the end, so it counts as far as they are
// scarce.
constexpr Guess kLaterDown{3.5F, 11, 30};
constexpr float kLongDownload = 20e6;
constexpr float kLaterShare = 0.08F;
constexpr Guess kMoreUp{1, 0.74F, 6.5F};
constexpr float kDownloadExchanges = 0.4F;
// An upload is over with its last byte, so only its length counts. Were a short queue to count as a
// request's does, light visits would be bought for every gap between the large ones. They are
// needed only to hear the destination's window move.
constexpr Worth::Queueing kUploadWorth{0.16F, 770, 2.1F};
constexpr float kUploadExchanges = 0.5F;
// The upward meter is slow, and has seen only light traffic when an upload begins.
constexpr float kUploadExcess = 1.5F;

// A video shows as one large answer after another. It stalls unless it gets its rate.
constexpr uint64_t kLeastRound = 100'000;
constexpr float kVideoRounds = 1.2F;
constexpr float kVideoThrift = 0.45F;
constexpr Guess kNextSegment{1.5F, 0.58F, 3.3F};

// A batch, such as apt's, shows as small rounds, each asked for as soon as the last is over. Room
// that is ordered only once an answer is announced takes longer than the answer itself.
constexpr uint64_t kLargestInBatch = 250'000;
constexpr Duration kPrompt = 100ms;
constexpr size_t kBatchRounds = 3;
constexpr Guess kMoreOfBatch{3e6, 3, 16};
constexpr Guess kBatchExchanges{4, 0, 16};

// A browser opens up to six streams to a host. So many in a row to one host are a script's calls,
// each on its own. Taken for a page, they would get room for objects that never come.
constexpr size_t kLeastCalls = 16;
constexpr float kCallsPatience = 0.5F;
constexpr float kCallsExchanges = 4;
constexpr float kCallsMoreUp = 0.3F;

// A file that is fetched in pieces shows as rounds too, but unlike a video it hardly pauses.
constexpr int kPiecePerPause = 4;

// Adds `times` the guess, whose sign comes in `sign` seconds. What is past is dropped.
void spread(Series& series, const Guess& guess, float times, float sign, float round_trip) {
  const float from = sign + guess.from * round_trip;
  const float span = guess.span * round_trip;
  for (size_t bin = 0; bin < kBins; ++bin) {
    const float within = std::min(start_of(bin + 1), from + span) - std::max(start_of(bin), from);
    series[bin] += times * guess.amount * std::max(within, 0.0F) / span;
  }
}

void expect_steadily(Series& series, float per_second, float seconds) {
  spread(series, {per_second * seconds, 0, 1}, 1, 0, std::max(seconds, width_of(0)));
}

// In how many seconds there will have been room for `backlog`.
float lasts(float backlog, const Series& room) {
  float seconds = 0;
  for (size_t bin = 0; bin < kBins && backlog > 0; backlog -= room[bin++]) {
    seconds += width_of(bin) * backlog / std::max(room[bin], backlog);
  }
  return seconds;
}

std::array<Forecast, 2> outcomes_of(const Forecast& guessed) {
  std::array outcomes{guessed, guessed};
  for (size_t index = 0; index < kShares.size(); ++index) {
    for (float& bytes : outcomes[index].down) {
      bytes *= kShares[index];
    }
  }
  return outcomes;
}

}  // namespace

void Demand::drop(Series Forecast::* way) {
  (way == &Forecast::up ? up : down) = 0;
  for (Forecast& each : expected) {
    each.*way = {};
  }
}

std::optional<Demand> Demand::upload_beside() const {
  if (up <= kPushBytes) {
    return std::nullopt;
  }
  return Demand{.up = up,
                .patience = kUploadPatience,
                .wire_per_useful = kBulkWire,
                .link_up = link_up * kUploadExcess,
                .link_down = link_down};
}

DemandModel::DemandModel(std::shared_ptr<History> history)
    : history_(std::move(history)), wave_(kWaveLife), writes_(kWaveLife) {}

void DemandModel::opened_stream(const std::string& host, const tunnel::Tunnel& tunnel,
                                Instant now) {
  const bool paused = now - last_active_ > kBetweenPages;
  redials_ = std::exchange(last_dialled_, host) == host && !paused ? redials_ + 1 : 0;
  if ((paused || now - burst_.began > kLongestPage) && !is_small_talk()) {
    begin_burst(host, tunnel, now);
  }
  spoke(host, tunnel, now);
  if (opened_.size() == kBulkStreams) {
    opened_.pop_front();
  }
  opened_.push_back(now);
  opened_in_round_ = true;
  openings_.add(1, now);
  ++burst_.streams;
}

void DemandModel::wrote(const std::string& host, size_t bytes, bool is_hello,
                        const tunnel::Tunnel& tunnel, Instant now) {
  const bool apart = now - last_spoke_ > kTick;
  const Duration pause = now - last_answered_;
  spoke(host, tunnel, now);
  const auto amount = static_cast<float>(bytes);
  if (is_hello && bytes > 0) {
    history_->note_hello(amount);
  }
  burst_.up += amount;
  writes_.add(amount, now);
  (is_hello ? hellos_ : requests_).add(amount, now);
  if (tunnel.unsent() <= bytes) {
    sending_since_ = now;
  }
  if (apart && burst_.down < kLoginBytes && burst_.streams == 1) {
    ++burst_.turns;
  }
  if (apart && is_small_talk()) {
    keys_.add(1, now);
  }
  const uint64_t answered = tunnel.counters().received - received_before_round_;
  if (answered > kLeastRound && tunnel.awaited() == 0) {
    received_before_round_ += answered;
    const Duration length = now - std::exchange(round_began_, now);
    in_pieces_ = pause < std::max(kPrompt, length / kPiecePerPause) ? in_pieces_ + answered : 0;
    batch_ = pause < kPrompt && answered < kLargestInBatch && !opened_in_round_ ? batch_ + 1 : 0;
    rounds_.add(std::exchange(opened_in_round_, false) || spans_hosts(now) ? 0 : 1, now);
  }
}

void DemandModel::spoke(const std::string& host, const tunnel::Tunnel& tunnel, Instant now) {
  const bool paused = now - last_active_ >= kQuietAfter;
  const bool drawn_out = burst_.up + burst_.down < kSmallTalk && now - burst_.began > kTalkLength &&
                         (opened_.empty() || now - opened_.back() > kTalkLength);
  if (paused || drawn_out || (is_small_talk() && host != burst_.host)) {
    begin_burst(host, tunnel, now);
  }
  last_active_ = last_spoke_ = now;
  auto* const known = std::find_if(hosts_.data(), &hosts_.back(),
                                   [&](const auto& each) { return each.first == host; });
  *known = {host, now};
  std::rotate(hosts_.data(), known, known + 1);
}

void DemandModel::begin_burst(const std::string& host, const tunnel::Tunnel& tunnel, Instant now) {
  if (!burst_.host.empty()) {
    history_->note(burst_.host, burst_.up + burst_.down, now);
  }
  observe(tunnel, now);
  batch_ = in_pieces_ = 0;
  const auto before = history_->bytes_of(host);
  burst_ = {host, now, before.value_or(kWholePage), before.has_value()};
  last_active_ = now;
}

void DemandModel::observe(const tunnel::Tunnel& tunnel, Instant now) {
  // A profile on its way is no user's byte. Counted here, it would hide as many of the next.
  const uint64_t announced =
      std::max(announced_, tunnel.counters().user_bytes + tunnel.awaited_by_streams());
  const auto fresh = static_cast<float>(announced - std::exchange(announced_, announced));
  wave_.add(fresh, now);
  announcements_.add(fresh, now);
  const uint64_t received = tunnel.counters().user_bytes;
  arrivals_.add(static_cast<float>(received - std::exchange(received_, received)), now);
  burst_.down += fresh;
  if (fresh > 0 || tunnel.awaited() > 0) {
    last_answered_ = now;
  }
  if (std::max({tunnel.unsent(), tunnel.awaited(), static_cast<uint64_t>(fresh)}) > kPushBytes) {
    last_active_ = now;
  }
}

bool DemandModel::is_small_talk() const {
  return std::max(burst_.expected, burst_.up + burst_.down) < kSmallTalk;
}

// A video or a transfer keeps to a host or two. A page does not, though it may open no stream.
bool DemandModel::spans_hosts(Instant now) const {
  return now - hosts_.back().second < kQuietAfter;
}

bool DemandModel::is_run_of_calls(Instant now) const {
  return redials_ >= kLeastCalls && now - opened_.back() < kBetweenPages && !spans_hosts(now);
}

// A large object is part of a page if streams were opened for others lately.
bool DemandModel::is_bulk(Instant now) const {
  const bool in_page = burst_.streams > kBulkStreams && now - opened_.front() < kPageSpan;
  const float least_down = burst_.turns >= kLoginTurns ? kLoginBytes : kBulkDown;
  return !in_page && !spans_hosts(now) && (burst_.down > least_down || burst_.up > kBulkUp);
}

Demand DemandModel::predict(const tunnel::Tunnel& tunnel, const Setting& setting, Instant now) {
  observe(tunnel, now);
  Demand demand{.up = static_cast<float>(tunnel.unsent()),
                .down = static_cast<float>(tunnel.awaited()),
                .link_up = setting.link.up.rate(),
                .link_down = setting.link.down.rate()};
  if (!setting.talking && demand.down == 0 && demand.up < kLastWords) {
    // The last words of streams that are closing are in no hurry.
    last_active_ = {};
    demand.up = 0;
  } else if (is_small_talk() || now - last_active_ >= kQuietAfter) {
    expect_talk(demand, setting, now);
  } else if (rounds_.at(now) > kVideoRounds && demand.up < kPushBytes && !spans_hosts(now)) {
    demand.most_thrift = kVideoThrift;
    demand.is_download = static_cast<float>(in_pieces_) > kBulkDown && is_bulk(now);
    const float asked = ratio(last_spoke_ - now, 1s);
    spread(demand.exchanges, kNextSegment, 1, asked, kUsualRoundTrip);
    if (batch_ >= kBatchRounds) {
      spread(demand.exchanges, kBatchExchanges, 1, asked, kUsualRoundTrip);
      Forecast guessed;
      spread(guessed.down, kMoreOfBatch, 1, asked, kUsualRoundTrip);
      demand.expected = outcomes_of(guessed);
    }
  } else if (is_run_of_calls(now)) {
    expect_calls(demand, now);
  } else if (is_bulk(now)) {
    expect_bulk(demand, setting, now);
  } else {
    expect_page(demand, setting, now);
  }
  return demand;
}

void DemandModel::expect_page(Demand& demand, const Setting& setting, Instant now) const {
  demand.most_wire_per_useful = kMostPageWire;
  setting.forecast_page(signs(demand, setting, now), demand);
  if (now - burst_.began > kSlowPage && demand.down > kLargeBacklog) {
    demand.worth.down = kBacklogWorth;
    demand.worth.fades_from = kUsualWorth.fades_from;
  }
}

// The next calls will be like the latest.
void DemandModel::expect_calls(Demand& demand, Instant now) const {
  demand.patience = kCallsPatience;
  Forecast guessed;
  spread(guessed.up, kMoreUp, kCallsMoreUp * writes_.at(now), 0, kUsualRoundTrip);
  spread(guessed.down, kMoreDown, wave_.at(now), 0, kUsualRoundTrip);
  demand.expected = outcomes_of(guessed);
  expect_steadily(demand.exchanges, kCallsExchanges, 1);
}

void DemandModel::expect_talk(Demand& demand, const Setting& setting, Instant now) const {
  if (keys_.at(now) > kTyping) {
    expect_steadily(demand.exchanges, kKeyExchanges, ratio(kQuietAfter, 1s));
    return;
  }
  const auto wait_for_room = [&](float& backlog, const Series& room, Duration within) {
    if (total(room, within) >= backlog) {
      backlog = 0;
    } else {
      demand.exchanges[0] = 1;
    }
  };
  wait_for_room(demand.up, setting.supply.up,
                std::max(sending_since_ + kLineWait - now, kPushWait));
  wait_for_room(demand.down, setting.supply.down, kPushWait);
}

// The weights were fitted to these units, so a change here needs a new fit.
PageSigns DemandModel::signs(const Demand& demand, const Setting& setting, Instant now) const {
  using enum PageSigns::Sign;
  const float age = ratio(now - burst_.began, 1s);
  PageSigns signs;
  signs.set(kAge, age, 0.15F);
  signs.set(kAnnounced, burst_.down, 50e3);
  signs.set(kWritten, burst_.up, 1000);
  signs.set(kAwaited, demand.down, 30e3);
  signs.set(kLinkRate, std::min(demand.link_down, 12e6F), 400e3);
  signs.set(kUpwardPrice, std::min(setting.upward_price, kDearUpward), 4);
  // On a long path every page takes longer, so it counts as slow only later.
  const float distance = std::clamp(ratio(setting.round_trip, kShortPath), 1.0F, 1.4F);
  const float soonest_end = (age + demand.down / kPageRate) / distance;
  signs.set(kLateness, std::min(soonest_end - 2, 2.0F), 0.5F);
  // A slow page can wait for the later scenes of visits that are paid for, until those are over.
  const float scenes_left = std::clamp(7 - age, 0.5F, 2.0F) / 2;
  signs.set(kOverdue, scenes_left * std::min(soonest_end - 2.3F, 0.6F), 0.35F);
  signs.set(kScarcity, std::min(setting.upward_price - kDearUpward, 60.0F), 35);
  signs.set(kSmallness, kWholePage / std::max(burst_.expected, burst_.up + burst_.down) - 1, 4);
  signs.set(kRoundTrip, std::min(ratio(setting.round_trip, 1s), 0.3F), 0.04F);
  signs.set(kUnsent, demand.up, 300);
  signs.set(kUnsentLasts, lasts(demand.up, setting.supply.up), 0.1F);
  signs.set(kAwaitedLasts, lasts(demand.down, setting.supply.down), 0.1F);
  signs.set(kSinceSpoke, ratio(now - last_spoke_, 1s), 0.05F);
  signs.set(kSinceAnswered, ratio(std::min(now - last_answered_, kQuietAfter), 1s), 0.05F);
  signs.set(kStreams, static_cast<float>(burst_.streams), 0.5F);
  signs.set(kHostsPages, burst_.expected, 50e3);
  signs.set(kHostIsKnown, burst_.is_known ? 1 : 0, 0.5F);
  signs.set(kUsualHello, history_->usual_hello(), 500);
  signs.set(kConnecting, static_cast<float>(setting.newcomers.connecting), 0.5F);
  signs.set(kGreeting, static_cast<float>(setting.newcomers.greeting), 0.5F);
  openings_.show(signs, kOpenedNow, 0.5F, now);
  hellos_.show(signs, kGreetedNow, 500, now);
  requests_.show(signs, kAskedNow, 80, now);
  announcements_.show(signs, kAnnouncedNow, 10e3, now);
  arrivals_.show(signs, kReceivedNow, 10e3, now);
  return signs;
}

// A burst may hold one transfer after another, or two at once. So its totals say nothing of which
// way bytes flow now.
void DemandModel::expect_bulk(Demand& demand, const Setting& setting, Instant now) const {
  const float going_down = demand.down + wave_.at(now);
  const bool has_downloaded = burst_.down > std::min(4 * burst_.up, kBulkDown);
  const bool upward =
      demand.up + writes_.at(now) > going_down && !(has_downloaded && going_down > kLeastRound);
  demand.patience = upward ? kUploadPatience : kDownloadPatience;
  demand.wire_per_useful = kBulkWire;
  Forecast guessed;
  if (upward) {
    demand.link_up *= kUploadExcess;
    demand.worth.up = kUploadWorth;
    spread(guessed.up, kMoreUp, writes_.at(now), 0, kUsualRoundTrip);
  } else {
    demand.is_download = has_downloaded;
    demand.link_down *= kDownloadExcess;
    spread(guessed.down, kMoreDown, wave_.at(now), 0, kUsualRoundTrip);
    const float earned = kLaterShare * std::max(burst_.down - kLongDownload, 0.0F);
    const float later = setting.port_scarcity * std::min(wave_.at(now), earned);
    spread(guessed.down, kLaterDown, later, 0, kUsualRoundTrip);
  }
  demand.expected = outcomes_of(guessed);
  const float fading = std::exp(-ratio(now - last_active_, kWaveLife));
  expect_steadily(demand.exchanges, fading * (upward ? kUploadExchanges : kDownloadExchanges), 1);
}

bool DemandModel::quiet(const tunnel::Tunnel& tunnel, Instant now) const {
  return now - last_active_ >= kQuietAfter && tunnel.awaited() == 0 && tunnel.unsent() == 0 &&
         !tunnel.owes_frames();
}

bool DemandModel::can_wait(const tunnel::Tunnel& tunnel, Instant now) const {
  return (is_small_talk() || (now - last_active_ >= kQuietAfter && tunnel.unsent() == 0)) &&
         static_cast<float>(std::max(tunnel.unsent(), tunnel.awaited())) <= kPushBytes &&
         keys_.at(now) <= kTyping && (opened_.empty() || now - opened_.back() > kLongestPage);
}

}  // namespace refract::client
