#pragma once

#include <utility>

#include "crowd/browser.hpp"
#include "sim/world/timeline.hpp"

namespace refract::crowd {

// A messenger. It keeps one connection, sends a line on it at each interval and awaits the echo.
// If the connection fails, the next line dials another.
class Chat {
 public:
  // `kind` is "first line" for one that began a connection, "line" for one that was sent after the
  // first echo, and "chat" for the connection itself, which only ends in an error.
  using Report = std::function<void(const char* kind, Instant start, std::string_view error)>;

  Chat(sim::Timeline& timeline, Dial dial, Duration interval, Duration patience, Report report)
      : timeline_(timeline),
        dial_(std::move(dial)),
        interval_(interval),
        patience_(patience),
        report_(std::move(report)) {
    speak();
  }
  Chat(const Chat&) = delete;
  Chat& operator=(const Chat&) = delete;

 private:
  static constexpr size_t kLine = 200;

  void speak() {
    timeline_.after(interval_, [this] { speak(); });
    if (!unanswered_.empty() && unanswered_.front() + patience_ <= timeline_.now()) {
      talk_->hang_up();
      fail("timed out");
    }
    if (!talk_) {
      talk_ = std::make_shared<Talk>(Talk::Role::kBrowser);
      talk_->failed = [this](std::string_view why) { fail(why); };
      dialled_ = timeline_.now();
      dial_("blocked.example", talk_);
    } else if (!is_connected_) {
      return;
    }
    unanswered_.push_back(timeline_.now());
    talk_->ask(kLine, kLine, ++lines_, [this] { end_line({}); });
  }

  void end_line(std::string_view error) {
    report_(std::exchange(is_connected_, true) ? "line" : "first line", unanswered_.front(), error);
    unanswered_.pop_front();
  }

  void fail(std::string_view why) {
    while (!unanswered_.empty()) {
      end_line(why);
    }
    report_("chat", dialled_, why);
    is_connected_ = false;
    talk_.reset();
  }

  sim::Timeline& timeline_;
  Dial dial_;
  Duration interval_;
  Duration patience_;
  Report report_;
  std::shared_ptr<Talk> talk_;
  Instant dialled_;
  bool is_connected_ = false;
  std::deque<Instant> unanswered_;
  uint64_t lines_ = 0;
};

}  // namespace refract::crowd
