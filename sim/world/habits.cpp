#include "sim/world/habits.hpp"

#include <fmt/format.h>

namespace refract::sim {
namespace {

constexpr size_t kLine = 80;
constexpr Duration kLineInterval = 5s;
constexpr size_t kRequest = 700;
constexpr size_t kDocument = 40'000;
constexpr size_t kObjects = 4;
// A mean page is then 520 KB.
constexpr size_t kLargestObject = 240'000;
constexpr Duration kLongestReading = 4s;
constexpr Duration kNotableSilence = 10s;

}  // namespace

Habits::Habits(World& world, unsigned user, client::Client& client, Timeline::Action settle)
    : world_(world), user_(user), client_(client), settle_(std::move(settle)) {
  if (world.scenario.crowd->chats) {
    world.timeline.after(0s, [this] { say_line(); });
  }
  world.timeline.after(world.dice.between(0s, 1s), [this] { load_page(); });
}

Transfer& Habits::plan(size_t up, size_t down) {
  Transfer& transfer = world_.origin->plan(user_);
  transfer.up.size = up;
  transfer.down.size = down;
  transfer.doomed = false;
  return transfer;
}

void Habits::open(Transfer& transfer, unsigned host) {
  transfer.opened = world_.now();
  const auto port = static_cast<uint16_t>(kOriginPort + transfer.number - host);
  const client::StreamId id = client_.open({origin_address(host).to_string(), port}, world_.now());
  streams_[id] = &transfer;
  if (transfer.echoes) {
    chat_ = id;
  } else {
    ++loading_;
  }
}

void Habits::load_page() {
  if (!world_.busy()) {
    return;
  }
  note_seat();
  waited_ = 0s;
  page_began_ = world_.now();
  page_failed_ = false;
  document_ = &plan(kRequest, kDocument);
  for (size_t i = 0; i < kObjects; ++i) {
    objects_.push_back(&plan(kRequest, 1 + world_.dice.below(kLargestObject)));
  }
  open(*document_, document_->number);
  settle_();
}

void Habits::say_line() {
  if (!chat_ && world_.busy()) {
    Transfer& chat = plan(kLine * lines_.size(), kLine * lines_.size());
    chat.echoes = true;
    open(chat, chat.number);
  }
  if (!chat_) {
    return;
  }
  Transfer& chat = *streams_.at(*chat_);
  chat.down.size = chat.up.size += kLine;
  lines_.push_back(world_.now());
  // Its last line is answered, and ended, as any request is.
  chat.echoes = world_.busy();
  if (chat.echoes) {
    world_.timeline.after(world_.dice.between(kLineInterval / 2, kLineInterval * 3 / 2),
                          [this] { say_line(); });
  }
  advance(*chat_);
  settle_();
}

void Habits::handle_event(client::StreamId id) {
  if (!heard_.contains(id)) {
    count_wait("answers", streams_.at(id)->opened);
  } else if (world_.now() - heard_.at(id) > kNotableSilence) {
    count_wait("silences", heard_.at(id));
  }
  heard_[id] = world_.now();
  advance(id);
}

void Habits::advance(client::StreamId id) {
  Transfer& transfer = *streams_.at(id);
  const auto ending = world_.origin->move_bytes(transfer, client_, id);
  while (id == chat_ && transfer.down.arrived + kLine * lines_.size() >= transfer.up.size + kLine) {
    count_time("lines", lines_.front());
    lines_.pop_front();
  }
  if (ending) {
    handle_end(id, *ending);
  }
}

void Habits::handle_end(client::StreamId id, tunnel::Ending ending) {
  streams_.erase(id);
  heard_.erase(id);
  if (id == chat_) {
    chat_.reset();
    return;
  }
  page_failed_ |= ending != tunnel::Ending::kFinished;
  for (Transfer* object : std::exchange(objects_, {})) {
    page_failed_ ? world_.origin->forgo(*object) : open(*object, document_->number);
  }
  if (--loading_ == 0) {
    end_page();
  }
}

void Habits::note_seat() {
  waited_ += world_.now() - std::min(small_since_, world_.now());
  small_since_ = client_.has_small_seat() ? world_.now() : kNever;
  if (client_.has_small_seat() || client_.status() == client::Status::kConnected) {
    admitted_ = std::min(admitted_, world_.now());
  }
}

void Habits::end_page() {
  note_seat();
  if (!page_failed_) {
    count_time("turns", page_began_ + waited_);
    count_time("admitted turns", std::clamp(admitted_, page_began_, world_.now()) + waited_);
  }
  count_time(page_failed_ ? "failed pages" : "pages", page_began_);
  world_.timeline.after(world_.dice.between(10ms, kLongestReading), [this] { load_page(); });
}

void Habits::conclude() {
  for (const Instant typed : lines_) {
    count_time("unanswered lines", typed);
  }
  if (loading_ > 0) {
    count_time("unfinished pages", page_began_);
  }
}

void Habits::count_time(const std::string& what, Instant since) {
  const Duration age = world_.now() - Timeline::kStart;
  if (age >= world_.scenario.crowd->counts_from && age <= world_.scenario.busy) {
    count_wait(what, since);
  }
}

// By tenths of a second, rounded up, so that runs add up.
void Habits::count_wait(const std::string& what, Instant since) {
  world_.judge.count(fmt::format("{} by tenths: {:04}", what, (world_.now() - since) / 100ms + 1));
}

}  // namespace refract::sim
