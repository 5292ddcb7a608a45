#include "tcp/reaction_timer.hpp"

#include <utility>

namespace refract::tcp {
namespace {

// Far more than one round trip to a decoy holds.
constexpr size_t kMostMarks = 256;
// So many reactions of a kind all count, of the next as many every second, and so on.
constexpr uint32_t kThinning = 32;
// Fewer bytes are a frame that asks for nothing, and what follows them has another cause.
constexpr int64_t kLeastRequest = 50;

// Adds a mark that lies beyond all earlier ones.
template <typename Mark>
void add_if_new(Queue<Mark>& marks, std::optional<Seq>& last, const Mark& mark) {
  if (last && mark.number <= *last) {
    return;
  }
  last = mark.number;
  if (marks.size() == kMostMarks) {
    marks.pop_front();
  }
  marks.push_back(mark);
}

// Drops the marks up to `number`, and returns that one.
template <typename Mark>
std::optional<Mark> take(Queue<Mark>& marks, Seq number) {
  while (!marks.empty() && marks.front().number <= number) {
    if (const Mark mark = marks.pop_front(); mark.number == number) {
      return mark;
    }
  }
  return std::nullopt;
}

}  // namespace

void ReactionTimer::handle_client(const Sighting& seen) {
  const Header& header = seen.header;
  if (header.has(kSyn)) {
    syn_at_ = seen.at;
    ++syns_;
    answered_ = seen.end();
    return;
  }
  if (!first_byte_ || header.ack <= *first_byte_) {
    return;
  }
  if (seen.length > 0) {
    add_if_new(ends_, last_end_, {seen.end(), seen.at, header.ack == sent_});
  }
  if (header.timestamps) {
    add_if_new(stamps_, last_stamp_, {{header.timestamps->value}, seen.at, seen.length == 0});
  }
}

std::optional<Reaction> ReactionTimer::handle_server(const Sighting& seen) {
  const std::optional<Reaction> reaction = find_cause(seen);
  if (!reaction) {
    return std::nullopt;
  }
  const uint32_t count = counts_.at(static_cast<size_t>(reaction->kind))++;
  return count % (1 + count / kThinning) == 0 ? reaction : std::nullopt;
}

std::optional<Reaction> ReactionTimer::find_cause(const Sighting& seen) {
  using enum Reaction::Kind;
  const Header& header = seen.header;
  if (!first_byte_ && header.has(kSyn)) {
    first_byte_ = sent_ = seen.end();
    // Karn's rule: with a retransmission, nobody knows which SYN was answered.
    return syns_ == 1 ? std::optional(Reaction{kHandshake, seen.at - syn_at_}) : std::nullopt;
  }
  const std::optional<Mark> acked = take(ends_, header.ack);
  const auto echoed = header.timestamps ? take(stamps_, {header.timestamps->echo}) : std::nullopt;
  unanswered_ = acked ? acked : unanswered_;
  if (seen.length == 0) {
    return acked ? std::optional(Reaction{kBareAck, seen.at - acked->at}) : std::nullopt;
  }
  if (seen.end() <= sent_) {
    return std::nullopt;
  }
  sent_ = seen.end();
  longest_ = std::max(longest_, seen.length);
  const auto last_write =
      std::exchange(write_ended_, seen.length < longest_ ? std::optional(seen.at) : std::nullopt);
  if (const auto request = std::exchange(unanswered_, std::nullopt)) {
    const bool counts =
        request->number - std::exchange(answered_, request->number) >= kLeastRequest &&
        request->counts;
    return counts ? std::optional(Reaction{kAnswer, seen.at - request->at}) : std::nullopt;
  }
  if (echoed) {
    return echoed->counts ? std::optional(Reaction{kRelease, seen.at - echoed->at}) : std::nullopt;
  }
  return last_write ? std::optional(Reaction{kSequel, seen.at - *last_write}) : std::nullopt;
}

}  // namespace refract::tcp
