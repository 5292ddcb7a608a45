#include "cover/pool_index.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cover/share.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

// By State.
constexpr std::array<std::string_view, 3> kWords{"waiting", "open", "closed"};
// A share may be handed out just before its batch closes, and a visit start just before its end.
constexpr auto kKeptClosed = 2 * kShareLife;

}  // namespace

std::string PoolIndex::file_of(std::string_view host) {
  return fmt::format("pools/{}/index.txt", host);
}

std::string PoolIndex::file_of(std::string_view host, size_t slot) {
  return fmt::format("pools/{}/{}.profile", host, slot);
}

PoolIndex PoolIndex::parse(std::string_view text) {
  PoolIndex index;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n', absl::SkipEmpty())) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    const size_t state =
        std::ranges::find(kWords, words.size() == 3 ? std::string_view(words[1]) : "") -
        kWords.begin();
    size_t slot = 0;
    uint32_t seconds = 0;
    if (state == kWords.size() || !absl::SimpleAtoi(words[0], &slot) || slot >= kSlots ||
        !absl::SimpleAtoi(words[2], &seconds) ||
        std::ranges::count(index.batches_, slot, &Batch::slot) > 0) {
      throw Error("line {} of the index is damaged", index.batches_.size() + 1);
    }
    index.batches_.push_back({slot, static_cast<State>(state), WallTime(1s * seconds)});
  }
  return index;
}

std::string PoolIndex::text() const {
  std::string text;
  for (const Batch& batch : batches_) {
    text += fmt::format("{} {} {}\n", batch.slot, kWords[static_cast<size_t>(batch.state)],
                        batch.since.time_since_epoch() / 1s);
  }
  return text;
}

bool PoolIndex::has_waiting() const {
  return std::ranges::count(batches_, State::kWaiting, &Batch::state) > 0;
}

std::optional<size_t> PoolIndex::add(WallTime now) {
  std::erase_if(batches_, [&](const Batch& batch) {
    return batch.state == State::kClosed && batch.since + kKeptClosed <= now;
  });
  for (size_t slot = 0; slot < kSlots; ++slot) {
    if (std::ranges::count(batches_, slot, &Batch::slot) == 0) {
      batches_.insert(batches_.begin(), {slot, State::kWaiting, now});
      return slot;
    }
  }
  return std::nullopt;
}

void PoolIndex::open(WallTime now) {
  size_t count = 0;
  for (Batch& batch : batches_) {
    if (batch.state == State::kClosed) {
      continue;
    }
    batch = ++count <= kMostOpen ? Batch{batch.slot, State::kOpen, batch.since}
                                 : Batch{batch.slot, State::kClosed, now};
  }
}

void PoolIndex::close(size_t slot, WallTime since) {
  *std::ranges::find(batches_, slot, &Batch::slot) = {slot, State::kClosed, since};
}

}  // namespace refract::cover
