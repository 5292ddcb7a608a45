// The figures here describe a browser loading pages. journal/scheduler.md says how they were found.

#include "client/demand.hpp"

#include <cmath>

namespace refract::client {
namespace {

// Bytes that are expected over a span of time after some sign of them.
struct Guess {
  float bytes;
  Duration from;
  Duration until;
};

// A new stream is most often a TLS connection: a request follows its handshake, and then answers.
constexpr Guess kRequest{500, 160ms, 160ms};
constexpr Guess kAnswers{70e3, 120ms, 680ms};
constexpr size_t kMostOpened = 16;
// The first stream after a quiet spell fetches a document, which names further objects.
constexpr Guess kObjects{300e3, 1600ms, 2200ms};
// Each byte of one wave of objects is a sign of the next.
constexpr Guess kNextWave{0.16F, 380ms, 980ms};

constexpr Duration kUrgencyLife = 700ms;
constexpr Duration kQuietAfter = 3s;
// A backlog needs acknowledgements, as urgently as an exchange this long ago needs an answer.
constexpr Duration kBacklogAge = 2500ms;
// An answer this small is a push, to which no reply is expected.
constexpr float kPushBytes = 4000;
constexpr float kLastWords = 1000;

// A second matters less in a large page than in a small one.
constexpr float kSmallPage = 0.6e6;
constexpr float kMostPatience = 6;
// A large object is part of a page, and no download, if two streams were opened this lately.
constexpr Duration kPageSpan = 6s;
// A long download wastes little at any speed, so it is not held back. A long upload fills the link
// with its best visits alone, and haste would only add poor ones.
constexpr uint64_t kBulkBytes = 3'500'000;
constexpr uint64_t kBulkEnds = 2'000'000;
constexpr float kBulkWait = 1.3F;
constexpr float kDownloadPatience = 0.3F;
constexpr float kUpload = 200e3;
constexpr float kUploadPatience = 1.3F;
// The upward meter is slow, and has seen only light traffic when an upload begins.
constexpr float kUploadExcess = 2;
constexpr float kBulkUrgency = 0.03F;
// A user who has been kept waiting for this many of the last eight seconds is not held back
// either.
constexpr float kLongWait = 4;
constexpr float kOverduePatience = 0.8F;
// A video shows as one large answer after another. It stalls unless it gets its rate.
constexpr uint64_t kLeastRound = 100'000;
constexpr float kVideoRounds = 1.2F;
constexpr float kVideoThrift = 0.3F;

// The part of the span that is past is dropped.
void spread(Series& series, const Guess& guess, float times, Duration since) {
  const int64_t first = (guess.from - since) / kBin;
  const int64_t last = (guess.until - since) / kBin;
  for (int64_t bin = std::max<int64_t>(first, 0); since < guess.until && bin <= last; ++bin) {
    series.at(bin) += times * guess.bytes / static_cast<float>(last - first + 1);
  }
}

}  // namespace

void DemandModel::opened_stream(Instant now) {
  if (opened_.size() == kMostOpened) {
    opened_.pop_front();
  }
  opened_.push_back(now);
  opened_in_round_ = true;
  if (now - last_active_ >= kQuietAfter) {
    page_began_ = now;
  }
  last_active_ = now;
}

void DemandModel::wrote(const tunnel::Tunnel& tunnel, Instant now) {
  last_active_ = now;
  const uint64_t answered = tunnel.counters().received - received_before_round_;
  if (tunnel.awaited() == 0 && answered > kLeastRound) {
    received_before_round_ += answered;
    rounds_.add(std::exchange(opened_in_round_, false) ? 0 : 1, now);
  }
}

Demand DemandModel::predict(const tunnel::Tunnel& tunnel, bool talking, const LinkMeters& link,
                            Instant now) {
  Demand demand{.up = static_cast<float>(tunnel.unsent()),
                .down = static_cast<float>(tunnel.awaited()),
                .link_up = link.up.rate() * ratio(kBin, 1s),
                .link_down = link.down.rate() * ratio(kBin, 1s)};
  observe(tunnel, demand, now);
  // The last words of streams that are closing are in no hurry.
  if (!talking && demand.down == 0 && demand.up < kLastWords) {
    last_active_ = {};
    demand.up = 0;
  }
  bulk_ = tunnel.longest_backlog() > (bulk_ ? kBulkEnds : kBulkBytes);
  const bool in_page = opened_.size() > 1 && now - opened_[opened_.size() - 2] < kPageSpan;
  demand.patience = bulk_ && !in_page ? kDownloadPatience : patience(now);
  if (demand.up > kUpload) {
    demand.patience = kUploadPatience;
    demand.link_up *= kUploadExcess;
    // A program writes only what its server's window allows. While it goes on, more will follow.
    demand.up += writes_.at(now);
  } else if (bulk_ && waited_.at(now) > kBulkWait) {
    // The relay announces only what it buffers. While that is being refilled, more will follow.
    demand.down += wave_.at(now);
  }
  if (rounds_.at(now) > kVideoRounds && now - last_active_ < kQuietAfter) {
    demand.most_thrift = kVideoThrift;
  }
  if (now - last_active_ < kQuietAfter) {
    const float urgency = std::exp(-ratio(now - last_active_, kUrgencyLife));
    guess(demand, urgency, now);
    const float step = std::exp(-ratio(kBin, kUrgencyLife));
    std::ranges::generate(demand.urgency, [step, next = bulk_ ? kBulkUrgency : urgency]() mutable {
      return std::exchange(next, next * step);
    });
  }
  return demand;
}

void DemandModel::observe(const tunnel::Tunnel& tunnel, const Demand& known, Instant now) {
  const uint64_t announced = std::max(announced_, tunnel.counters().received + tunnel.awaited());
  const auto fresh = static_cast<float>(announced - std::exchange(announced_, announced));
  wave_.add(fresh, now);
  page_.add(fresh, now);
  const uint64_t written = std::max(written_, tunnel.counters().sent + tunnel.unsent());
  writes_.add(static_cast<float>(written - std::exchange(written_, written)), now);
  if (std::max(known.up, known.down) > kPushBytes) {
    last_active_ = std::max(last_active_, now - kBacklogAge);
    waited_.add(ratio(std::min(now - observed_, 2 * kBin), 1s), now);
  }
  observed_ = now;
}

void DemandModel::guess(Demand& demand, float urgency, Instant now) const {
  for (const Instant opened : opened_) {
    spread(demand.expected.up, kRequest, 1, now - opened);
    spread(demand.expected.down, kAnswers, 1, now - opened);
  }
  spread(demand.expected.down, kObjects, 1, now - page_began_);
  spread(demand.expected.down, kNextWave, urgency * wave_.at(now), 0ms);
}

float DemandModel::patience(Instant now) const {
  const bool overdue = waited_.at(now) > kLongWait;
  return overdue ? kOverduePatience : std::clamp(page_.at(now) / kSmallPage, 1.0F, kMostPatience);
}

bool DemandModel::quiet(const tunnel::Tunnel& tunnel, Instant now) const {
  return now - last_active_ >= kQuietAfter && tunnel.awaited() == 0 && tunnel.unsent() == 0 &&
         !tunnel.owes_frames();
}

}  // namespace refract::client
