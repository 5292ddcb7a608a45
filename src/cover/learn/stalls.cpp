#include "cover/learn/stalls.hpp"

#include <filesystem>

namespace refract::cover {
namespace {

// The same work takes up to twice as long as at its quickest, and this much more.
constexpr Duration kHiccup = 10ms;
// A machine stalled if more than one first write in this many took longer. A browser on a machine
// in ordinary use does so one time in ten, and that belongs in its profile.
constexpr size_t kShareOfStalls = 4;

// Of the target of the first GET that starts in the event.
std::optional<std::string> extension_in(const Event& event) {
  for (const Piece& piece : event.pieces) {
    if (piece.head && piece.head->method == "GET") {
      const std::string& target = piece.head->target;
      return std::filesystem::path(target.substr(0, target.find('?'))).extension();
    }
  }
  return std::nullopt;
}

// The client's hello, or the ticket or SETTINGS with which a server meets the client's Finished.
std::optional<Duration> first_write(const Transcript& transcript, Side side) {
  if (side == Side::kClient) {
    return transcript.flight_gaps[static_cast<size_t>(Flight::kHello)];
  }
  const Instant start = transcript.start.server;
  const std::vector<Event>& events = transcript.events.server;
  const auto first =
      std::ranges::find_if(events, [&](const Event& event) { return event.sent.at >= start; });
  const bool unasked = first != events.end() && first->action == Action::kRecord &&
                       (first->pieces.empty() || first->pieces[0].kind == Piece::Kind::kControl);
  return unasked ? std::optional(first->sent.at - start) : std::nullopt;
}

std::optional<Duration> longest_work(const std::vector<Duration>& times) {
  if (times.empty()) {
    return std::nullopt;
  }
  const Duration limit = 2 * std::max(std::ranges::min(times), 0ns) + kHiccup;
  const size_t held = std::ranges::count_if(times, [&](Duration time) { return time > limit; });
  return held * kShareOfStalls > times.size() ? std::optional(limit) : std::nullopt;
}

}  // namespace

bool Stalls::held_up(const Event& event, Duration silence) const {
  // On any machine a browser may take so long over a page's document or scripts.
  constexpr Duration kLongestRendering = 1s;
  const std::optional<std::string> extension = extension_in(event);
  return extension && objects.contains(*extension) &&
         (at(Side::kClient) || silence < kLongestRendering);
}

void StallFinder::count(const Transcript& transcript) {
  for (const Side side : kSides) {
    if (const auto time = first_write(transcript, side); time && transcript.is_near(side)) {
      first_writes_[side].push_back(*time);
    }
  }
  std::optional<Instant> last;
  for (const Event& event : transcript.events.client) {
    if (const auto extension = extension_in(event)) {
      Requests& requests = requests_[*extension];
      ++requests.all;
      requests.at_once += last && event.sent.at - *last < kLongGap ? 1 : 0;
      last = event.sent.at;
    }
  }
}

Stalls StallFinder::finish() && {
  Stalls stalls{{longest_work(first_writes_.client), longest_work(first_writes_.server)}};
  for (const auto& [extension, requests] : requests_) {
    if (2 * requests.at_once > requests.all) {
      stalls.objects.insert(extension);
    }
  }
  return stalls;
}

}  // namespace refract::cover
