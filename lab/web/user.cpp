#include "user.hpp"

#include <fmt/format.h>

#include <thread>

#include "pages.hpp"
#include "report.hpp"

namespace refract::web {
namespace {

constexpr Duration kSegmentLength = 2s;
constexpr int kSegmentsBeforePlaying = 2;
constexpr Duration kMostBuffered = 10s;
constexpr size_t kMessageBytes = 200;

std::string user_name(const UserOptions& options) {
  return fmt::format("{}-user{}", options.seed, options.user);
}

Plan only(Request request) { return {{.requests = {std::move(request)}}}; }

Request origin_upload(const UserOptions& options, size_t size) {
  return {kOrigin, "/upload/" + user_name(options), std::nullopt, size};
}

void transfer(const UserOptions& options, std::string_view kind, Request request) {
  const Instant began = now();
  Browser browser(options.browser);
  report(browser.play(only(std::move(request))), began, {{"kind", kind}, {"user", options.user}});
}

}  // namespace

void browse(const UserOptions& options) {
  Dice dice(user_name(options));
  const Instant end = now() + from_seconds(options.seconds);
  for (size_t index = 0; index < options.pages; ++index) {
    const Plan page = draw_page(options.seed, dice);
    const Instant began = now();
    {
      Browser browser(options.browser);
      const Outcome outcome = browser.play(page);
      report(outcome, began,
             {{"kind", "page"},
              {"user", options.user},
              {"index", index},
              {"connections", browser.connections().size()}});
    }
    const Instant next = now() + dice.seconds(options.reading.first, options.reading.second);
    if (next >= end || index + 1 == options.pages) {
      return;
    }
    std::this_thread::sleep_until(next);
  }
}

void download(const UserOptions& options) {
  transfer(options, "download", origin_object(kOrigin, options.bytes, user_name(options)));
}

void upload(const UserOptions& options) {
  transfer(options, "upload", origin_upload(options, options.bytes));
}

void chat(const UserOptions& options) {
  Dice dice(user_name(options));
  Browser browser(options.browser);
  const Instant end = now() + from_seconds(options.seconds);
  for (;;) {
    const Instant began = now();
    const Outcome sent = browser.play(only(origin_upload(options, kMessageBytes)));
    report(sent, began, {{"kind", "send"}, {"user", options.user}});

    // The origin shares this machine's monotonic clock, so it can be told when to push.
    const Instant due = now() + dice.seconds(options.silence.first, options.silence.second);
    if (due >= end) {
      return;
    }
    const std::string path = fmt::format("/push/{}", due.time_since_epoch().count());
    report(browser.play(only({kOrigin, path})), due, {{"kind", "push"}, {"user", options.user}});
  }
}

void talk(const UserOptions& options) {
  constexpr size_t kLineBytes = 50;
  Browser browser(options.browser);
  const Instant end = now() + from_seconds(options.seconds);
  for (Instant due = now(); due < end; due += from_seconds(options.interval)) {
    std::this_thread::sleep_until(due);
    report(browser.play(only(origin_upload(options, kLineBytes))), due,
           {{"kind", "line"}, {"user", options.user}});
  }
}

void watch_video(const UserOptions& options) {
  const auto size = static_cast<size_t>(options.bits_per_second / 8 * to_seconds(kSegmentLength));
  Browser browser(options.browser);
  Outcome whole;
  const Instant began = now();
  Instant playing_from = kNever;
  Instant runs_dry = kNever;
  Duration stalled{};
  size_t stalls = 0;
  for (int index = 1; index * kSegmentLength <= from_seconds(options.seconds); ++index) {
    const std::string name = fmt::format("{}/{}", user_name(options), index);
    const Outcome segment = browser.play(only(origin_object(kOrigin, size, name)));
    whole = {segment.error, std::min(whole.first_byte, segment.first_byte), whole.requests + 1,
             whole.bytes_down + segment.bytes_down};
    if (!segment.error.empty()) {
      break;
    }
    const Instant arrived = now();
    if (index == kSegmentsBeforePlaying) {
      playing_from = arrived;
      runs_dry = arrived + index * kSegmentLength;
    } else if (index > kSegmentsBeforePlaying) {
      if (arrived > runs_dry) {
        ++stalls;
        stalled += arrived - runs_dry;
      }
      runs_dry = std::max(runs_dry, arrived) + kSegmentLength;
      std::this_thread::sleep_until(runs_dry - kMostBuffered);
    }
  }
  report(whole, began,
         {{"kind", "video"},
          {"user", options.user},
          {"startup_seconds", to_seconds(std::min(playing_from, now()) - began)},
          {"stalls", stalls},
          {"stalled_seconds", to_seconds(stalled)}});
}

}  // namespace refract::web
