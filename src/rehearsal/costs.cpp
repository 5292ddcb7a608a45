#include "rehearsal/costs.hpp"

#include <fmt/format.h>

#include "rehearsal/connection.hpp"

namespace refract::model {
namespace {

using client::World;
using Use = Costs::Use;

constexpr uint64_t kUsers = 5;
// The middle of the lab's links.
constexpr Duration kRoundTrip = 80ms;
constexpr Duration kPatience = 2min;

// With TLS and HTTP/2.
constexpr size_t kHello = 517;
constexpr size_t kServerFlight = 2000;
constexpr size_t kRequest = 150;
constexpr size_t kLine = 170;

class User {
 public:
  // Its client has settled on decoys and fetched their profiles, which is done once for good.
  User(std::span<const Bytes> profiles, uint64_t seed)
      : world_(sites_of(profiles, seed), seed), random_(seed) {
    world_.run(11s);
    rest();
  }

  Use browse() {
    constexpr size_t kPages = 4;
    const double before = megabytes();
    double seconds = 0;
    for (size_t page = 0; page < kPages && std::isfinite(seconds); ++page) {
      seconds += load_page(page);
      world_.run(30s);
    }
    return {seconds / kPages, (megabytes() - before) / kPages};
  }

  Use browse_directly() {
    dial_ = direct(world_, kRoundTrip, random_);
    return browse();
  }

  Use chat() {
    return converse(40, 7s, [](Connection& to, auto done) { to.ask(kLine, kLine, done); });
  }

  Use idle() {
    return converse(6, 5min, [](Connection& from, auto done) { from.push(kLine, done); });
  }

  // A slow one is broken off, and judged by the part that has arrived.
  Use upload() {
    constexpr size_t kPieces = 100;
    const auto [began, before] = std::pair(world_.now(), megabytes());
    std::shared_ptr<Connection> connection = dial_("photos");
    ask(*connection, kHello, kServerFlight);
    await_answers();
    for (size_t piece = 0; piece < kPieces; ++piece) {
      ask(*connection, 1'000'000 / kPieces, 1);
    }
    await_answers();
    const double sent = 1 - std::min(static_cast<double>(unanswered_) / kPieces, 1.0);
    const double seconds = seconds_since(began);
    connection.reset();
    rest();
    return sent > 0 ? Use{seconds / sent, (megabytes() - before) / sent} : Use{INFINITY, INFINITY};
  }

 private:
  // A client prefers near decoys, and each user is nearest to others.
  static std::vector<client::Site> sites_of(std::span<const Bytes> profiles, uint64_t seed) {
    crypto::Random random(seed);
    std::vector<client::Site> sites;
    for (const Bytes& profile : profiles) {
      sites.push_back({profile, kRoundTrip - 18ms + 1ms * random.below(37)});
    }
    return sites;
  }

  // A document, and two waves of 33 files from six hosts.
  double load_page(size_t number) {
    constexpr size_t kHosts = 6;
    constexpr std::array<std::pair<size_t, size_t>, 3> kWaves{
        {{1, 20'000}, {33, 30'000}, {33, 30'000}}};
    const Instant began = world_.now();
    std::array<std::shared_ptr<Connection>, kHosts> hosts;
    for (const auto& [files, size] : kWaves) {
      unanswered_ += files;
      for (size_t host = 0; host < std::min(files, kHosts); ++host) {
        const auto fetch = [&, host] {
          for (size_t file = host; file < files; file += kHosts) {
            hosts[host]->ask(kRequest, size, [this] { --unanswered_; });
          }
        };
        if (hosts[host]) {
          fetch();
        } else {
          hosts[host] = dial_(fmt::format("host{}.site{}", host, number));
          hosts[host]->ask(kHello, kServerFlight, fetch);
        }
      }
      if (!await_answers()) {
        return INFINITY;
      }
    }
    return seconds_since(began);
  }

  template <typename Send>
  Use converse(size_t lines, Duration interval, Send send) {
    const std::shared_ptr<Connection> connection = dial_("messenger");
    ask(*connection, kHello, kServerFlight);
    if (!await_answers()) {
      return {INFINITY, INFINITY};
    }
    world_.run(30s);
    const double before = megabytes();
    std::vector<double> waits(lines, INFINITY);
    for (double& wait : waits) {
      ++unanswered_;
      send(*connection, [this, &wait, sent = world_.now()] {
        --unanswered_;
        wait = seconds_since(sent);
      });
      world_.run(interval);
    }
    const double hourly = (megabytes() - before) * client::ratio(1h, lines * interval);
    await_answers();
    std::ranges::sort(waits);
    return {waits[(lines * 9 - 1) / 10], hourly};
  }

  void ask(Connection& connection, size_t request, size_t answer) {
    ++unanswered_;
    connection.ask(request, answer, [this] { --unanswered_; });
  }
  bool await_answers() {
    return world_.run(kPatience, [this] { return unanswered_ == 0; });
  }
  void rest() {
    world_.run(10min, [this] { return world_.client().flow_count() == 0; });
  }
  [[nodiscard]] double seconds_since(Instant then) const {
    return client::ratio(world_.now() - then, 1s);
  }
  [[nodiscard]] double megabytes() const {
    // The stand-in has a lone certificate, and few of a short connection's bare packets.
    constexpr uint64_t kUnmodelled = 1800;
    return static_cast<double>(world_.up.bytes + world_.down.bytes + kUnmodelled * world_.dialled) /
           1e6;
  }

  World world_;
  crypto::Random random_;
  Dialer dial_ = proxied(world_);
  size_t unanswered_ = 0;
};

Use median_of(std::span<const Bytes> profiles, Use (User::*act)()) {
  std::vector<double> seconds;
  std::vector<double> megabytes;
  for (uint64_t seed = 1; seed <= kUsers; ++seed) {
    const Use use = (User(profiles, seed).*act)();
    seconds.push_back(use.seconds);
    megabytes.push_back(use.megabytes);
  }
  std::ranges::sort(seconds);
  std::ranges::sort(megabytes);
  return {seconds[kUsers / 2], megabytes[kUsers / 2], megabytes.back()};
}

}  // namespace

Costs costs_of(std::span<const Bytes> profiles) {
  return {median_of(profiles, &User::browse), User(profiles, 1).browse_directly(),
          median_of(profiles, &User::chat), median_of(profiles, &User::idle),
          median_of(profiles, &User::upload)};
}

}  // namespace refract::model
