#include "user.hpp"

#include <list>

#include "browser.hpp"

namespace refract::model {
namespace {

double to_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

// libcurl's and nginx's bytes, with TLS and HTTP/2.
constexpr size_t kServerFlight = 1500;
constexpr size_t kPreface = 450;
constexpr size_t kTickets = 650;
constexpr size_t kRequestHead = 75;
constexpr size_t kAnswerHead = 120;
// The origin lets this much of a body be under way, and moves that window on for each piece.
constexpr size_t kUploadWindow = 1 << 20;
constexpr size_t kPiece = 32 << 10;
constexpr size_t kWindowUpdate = 48;
constexpr Duration kTimeout = 300s;

web::Plan only(size_t down, size_t up) {
  return {{.requests = {{.host = web::kOrigin, .answer_size = down, .upload_size = up}}}};
}

}  // namespace

void User::start(const web::Request& request) {
  Host& host = hosts_[request.host];
  if (!host.connection) {
    host.connection = dial_(request.host);
    host.connection->ask(hello, kServerFlight, [this, &host] {
      host.secured = true;
      host.connection->ask(kPreface, kTickets, [] {});
      std::ranges::for_each(host.waiting, [this](const auto& waiting) { start(waiting); });
    });
  }
  if (host.secured && request.upload_size > kUploadWindow) {
    move(*host.connection, request.upload_size, kUploadWindow, true);
  } else if (host.secured) {
    host.connection->ask(kRequestHead + request.upload_size, kAnswerHead + *request.answer_size,
                         [this] { --unanswered_; });
  } else {
    host.waiting.push_back(request);
  }
}

void User::move(Connection& connection, size_t bytes, size_t window, bool upward) {
  unsent_ = bytes;
  for (size_t lane = 0; lane < window / kPiece; ++lane) {
    send_piece(connection, upward);
  }
  --unanswered_;
}

void User::send_piece(Connection& connection, bool upward) {
  if (const size_t piece = std::min(unsent_, kPiece); piece > 0) {
    unsent_ -= piece;
    ++unanswered_;
    // A receiver of ssh's opens the window for three pieces at a time.
    connection.ask(upward ? piece : kWindowUpdate / 3, upward ? kWindowUpdate : piece,
                   [this, &connection, upward] {
                     --unanswered_;
                     send_piece(connection, upward);
                   });
  }
}

nlohmann::json User::play(const web::Plan& plan) {
  const Instant began = world_.now();
  size_t down = 0;
  size_t up = 0;
  std::vector<double> stages;
  bool ok = true;
  for (auto stage = plan.begin(); ok && stage != plan.end(); ++stage) {
    unanswered_ = stage->requests.size();
    for (const web::Request& request : stage->requests) {
      start(request);
      down += *request.answer_size;
      up += request.upload_size;
    }
    ok = world_.run(kTimeout, [this] { return unanswered_ == 0; });
    stages.push_back(to_seconds(world_.now() - began));
  }
  return {{"ok", ok},
          {"seconds", stages.back()},
          {"stages", stages},
          {"bytes_down", down},
          {"bytes_up", up}};
}

User::Lines User::browse(uint64_t seed, web::Dice dice, size_t pages, bool lingers) {
  Lines lines;
  while (lines.size() < pages) {
    lines.push_back(loader_([&] {
      const uint64_t before = wire();
      nlohmann::json line = play(web::draw_page(seed, dice));
      world_.run(lingers ? dice.seconds(5, 60) : 0s);
      hosts_.clear();
      world_.run(lingers ? 0s : dice.seconds(5, 60));
      line["wire"] = wire() - before;
      return line;
    }));
  }
  return lines;
}

User::Lines User::replay(const nlohmann::json& session) {
  Browser browser(world_, dial_, session["habits"]);
  Lines lines;
  for (const auto& page : session["tour"]) {
    lines.push_back(loader_([&] { return browser.load(page); }));
  }
  return lines;
}

User::Lines User::poll(size_t pages) {
  constexpr size_t kSmallPage = 30'000;
  Lines lines;
  while (lines.size() < pages) {
    lines.push_back(loader_([&] {
      const Instant next = world_.now() + 1min;
      const uint64_t before = wire();
      nlohmann::json line = play(only(kSmallPage, 0));
      hosts_.clear();
      world_.run(std::max(next - world_.now(), 0ns));
      line["wire"] = wire() - before;
      return line;
    }));
  }
  return lines;
}

User::Lines User::knock(web::Dice dice, size_t times) {
  Lines lines;
  play(only(0, 0));
  while (lines.size() < times) {
    world_.run(1min);
    const uint64_t before = wire();
    auto connection = dial_(std::to_string(lines.size()));
    world_.run(dice.seconds(0.2, 0.5));
    connection.reset();
    world_.run(10s);
    lines.push_back({{"ok", true},
                     {"seconds", 0},
                     {"bytes_down", 0},
                     {"bytes_up", 0},
                     {"wire", wire() - before}});
  }
  return lines;
}

User::Lines User::copy(size_t bytes) {
  constexpr size_t kSshWindow = 2 << 20;
  const Instant began = world_.now();
  bool ok = play(only(0, 0))["ok"];
  unanswered_ = 1;
  move(*hosts_.begin()->second.connection, bytes, kSshWindow, false);
  ok = ok && world_.run(kTimeout, [this] { return unanswered_ == 0; });
  return {{{"ok", ok},
           {"seconds", to_seconds(world_.now() - began)},
           {"bytes_down", bytes},
           {"bytes_up", 0}}};
}

User::Lines User::talk(size_t messages, Duration interval) {
  // With the head of its request, and two records' overhead.
  constexpr size_t kMessage = 50 + kRequestHead + 44;
  Lines lines(messages, {{"ok", false}, {"bytes_down", kMessage}, {"bytes_up", kMessage}});
  play(only(0, 0));
  for (nlohmann::json& line : lines) {
    const uint64_t before = wire();
    hosts_.begin()->second.connection->ask(kMessage, kMessage, [this, &line, sent = world_.now()] {
      line.update({{"ok", true}, {"seconds", to_seconds(world_.now() - sent)}});
    });
    world_.run(interval);
    line["wire"] = wire() - before;
  }
  world_.run(kTimeout, [&] { return lines.back()["ok"].get<bool>(); });
  hosts_.clear();
  return lines;
}

User::Lines User::transfer(size_t down, size_t up) { return {play(only(down, up))}; }

User::Lines User::watch_video() {
  constexpr size_t kSegment = 375'000;
  constexpr size_t kSegments = 20;
  constexpr Duration kSegmentLength = 2s;
  constexpr Duration kMostBuffered = 10s;
  const Instant began = world_.now();
  bool ok = play(only(kSegment, 0))["ok"] && play(only(kSegment, 0))["ok"];
  const Duration startup = world_.now() - began;
  Instant runs_dry = world_.now() + 2 * kSegmentLength;
  size_t stalls = 0;
  Duration margin = kMostBuffered;
  for (size_t index = 2; ok && index < kSegments; ++index) {
    ok = play(only(kSegment, 0))["ok"];
    margin = std::min(margin, runs_dry - world_.now());
    stalls += world_.now() > runs_dry ? 1 : 0;
    runs_dry = std::max(runs_dry, world_.now()) + kSegmentLength;
    world_.run(std::max(runs_dry - kMostBuffered - world_.now(), 0ns));
  }
  return {{{"ok", ok},
           {"seconds", to_seconds(startup)},
           {"stalls", stalls},
           {"margin", to_seconds(margin)},
           {"bytes_down", kSegments * kSegment},
           {"bytes_up", 0}}};
}

User::Lines User::chat(web::Dice dice) {
  constexpr size_t kMessage = 200;
  constexpr size_t kPushes = 10;
  Lines lines;
  play(only(0, kMessage));
  Connection& connection = *hosts_.begin()->second.connection;
  world_.run(15s);
  while (lines.size() < kPushes) {
    const uint64_t before = world_.up.bytes + world_.down.bytes;
    world_.run(60s);
    const uint64_t idle = world_.up.bytes + world_.down.bytes - before;
    const Instant pushed = world_.now();
    unanswered_ = 1;
    const size_t size = dice.between(100, 600);
    connection.push(kAnswerHead + size, [this] { --unanswered_; });
    const bool ok = world_.run(kTimeout, [this] { return unanswered_ == 0; });
    lines.push_back({{"ok", ok},
                     {"seconds", to_seconds(world_.now() - pushed)},
                     {"idle_bits_per_second", idle * 8 / 60},
                     {"bytes_down", size},
                     {"bytes_up", 0}});
  }
  return lines;
}

std::shared_ptr<Connection> User::call(size_t up, size_t down, const std::function<void()>& done) {
  auto connection = dial_(web::kOrigin);
  connection->ask(up, down, done);
  return connection;
}

User::Lines User::churn(web::Dice dice, size_t seconds) {
  constexpr size_t kLanes = 4;
  constexpr size_t kOrder = 25;
  struct Call {
    std::shared_ptr<Connection> connection;
    size_t lane;
    bool is_answered = false;
  };
  Lines lines;
  std::list<Call> calls;
  // The last lane's streams are tiny, and wait for no other.
  std::array<Instant, kLanes + 1> due{};
  const auto add = [&](size_t lane) {
    const size_t up = kOrder + (lane < kLanes ? dice.size({5e3, 1.5, 500e3}) : 1);
    const size_t down = lane < kLanes ? dice.size({30e3, 1.5, 3e6}) : 1;
    due[lane] = lane < kLanes ? kNever : world_.now() + 200ms;
    Call& made = calls.emplace_back(nullptr, lane);
    made.connection = call(up, down, [&, up, down, began = world_.now()] {
      made.is_answered = true;
      if (made.lane < kLanes) {
        due[made.lane] = world_.now() + dice.seconds(0.05, 0.5);
        lines.push_back({{"ok", true},
                         {"seconds", to_seconds(world_.now() - began)},
                         {"bytes_down", down},
                         {"bytes_up", up}});
      }
    });
  };
  for (const Instant end = world_.now() + 1s * seconds; world_.now() < end; world_.run(10ms)) {
    std::erase_if(calls, [](const Call& each) { return each.is_answered; });
    for (size_t lane = 0; lane < due.size(); ++lane) {
      if (due[lane] <= world_.now()) {
        add(lane);
      }
    }
  }
  world_.run(kTimeout, [&] { return std::ranges::all_of(calls, &Call::is_answered); });
  return lines;
}

User::Lines User::outlive_crashes(web::Dice dice, size_t crashes) {
  constexpr Duration kInterval = 200ms;
  constexpr size_t kOrder = 25;
  constexpr size_t kMostLarge = 4;
  struct Call {
    std::shared_ptr<Connection> connection;
    Instant began;
    bool large = false;
    Instant answered = kNever;
  };
  std::list<Call> calls;
  Instant crashed = kNever;
  Instant recovered = kNever;
  const auto add = [&](bool large, size_t up, size_t down) {
    Call& made = calls.emplace_back(nullptr, world_.now(), large);
    made.connection = call(up, down, [&] { made.answered = world_.now(); });
  };
  const auto tick = [&] {
    add(false, kOrder, 1);
    if (std::cmp_less(std::ranges::count_if(calls, &Call::large), kMostLarge)) {
      add(true, dice.between(1, 30'000), dice.between(1, 180'000));
    }
    world_.run(kInterval);
    std::erase_if(calls, [&](const Call& each) {
      recovered = each.began >= crashed ? std::min(recovered, each.answered) : recovered;
      return each.answered != kNever || world_.now() - each.began > 6s;
    });
  };
  Lines lines;
  while (lines.size() < crashes) {
    for (const Instant until = world_.now() + dice.seconds(2.5, 5); world_.now() < until;) {
      tick();
    }
    crashed = world_.now() + dice.seconds(0, to_seconds(kInterval));
    recovered = kNever;
    const Duration dead_for = lines.size() % 2 == 0 ? 2500ms : dice.seconds(0.02, 1);
    world_.agenda.at(crashed, [this, dead_for] { world_.kill_relay(dead_for); });
    while (recovered == kNever && world_.now() < crashed + kTimeout) {
      tick();
    }
    lines.push_back({{"ok", recovered != kNever},
                     {"seconds", to_seconds(recovered - crashed)},
                     {"bytes_down", 1},
                     {"bytes_up", kOrder}});
  }
  return lines;
}

}  // namespace refract::model
