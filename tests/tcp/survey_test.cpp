// Random conversations on random bad links, against a real socket. Some differ by a race that the
// recording cannot resolve, so this is a measurement, and runs only when asked for by name.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <future>
#include <random>

#include "crypto/random.hpp"
#include "tcp/oracle.hpp"

namespace refract::tcp::test {
namespace {

int setting(const char* name, int fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoi(text) : fallback;
}

Scenario::Tamper unreliable(double loss, double disorder, uint64_t seed) {
  return [=, random = std::make_shared<crypto::Random>(seed)](const Segment&, const Bytes& packet) {
    std::vector<Scenario::Delivery> fate;
    if (random->unit() >= loss) {
      fate.push_back(
          {packet, random->unit() < disorder ? Duration(random->below(15'000'000)) : 0ns});
    }
    if (random->unit() < disorder / 4) {
      fate.push_back({packet, 1ms});
    }
    return fate;
  };
}

Scenario draw_scenario(uint64_t seed, double loss, double disorder) {
  crypto::Random random(seed);
  const auto size = [&](double median, double sigma) {
    return 1 + std::min<size_t>(std::lognormal_distribution(std::log(median), sigma)(random),
                                1'500'000);
  };
  Scenario scenario{.ipv6 = random.below(4) == 0,
                    .timestamps = random.below(8) != 0,
                    .one_way = (8'000 + random.below(40'000)) * 1us,
                    .up_spacing = (600 + random.below(1800)) * 1us,
                    .down_spacing = (120 + random.below(480)) * 1us,
                    .end = static_cast<Scenario::End>(random.below(5)),
                    .end_wait = random.below(2) * random.below(60'000) * 1us,
                    .up = unreliable(loss, disorder, random.u64()),
                    .down = unreliable(loss, disorder, random.u64())};
  if (const char* client = std::getenv("TCP_CLIENT")) {
    scenario.client_settings = {client};
  }
  scenario.habits.control = Control(setting("TCP_CONTROL", 0));
  for (uint64_t turns = 1 + random.below(5); turns > 0; --turns) {
    const uint64_t kind = random.below(4);
    Scenario::Turn turn{.client_wait = random.below(3) / 2 * random.below(900) * 1ms,
                        .request = kind == 0 ? size(100'000, 1) : size(700, 0.8),
                        .server_wait = random.below(2) * random.below(80'000) * 1us};
    turn.preamble = turn.request > 200 ? static_cast<int>(random.below(4)) : 0;
    for (size_t left = kind > 1 ? size(120'000, 1.2) : size(3000, 1); left > 0;
         left -= turn.writes.back()) {
      turn.writes.push_back(std::min(left, kind == 2 ? size(4000, 1) : 16'406));
    }
    scenario.turns.push_back(turn);
  }
  return scenario;
}

void survey(double loss, double disorder) {
  constexpr int kAtOnce = 20;
  const int first = setting("TCP_FIRST", 0);
  const int count = setting("TCP_COUNT", 100);
  int exact = 0;
  size_t matched = 0;
  for (int base = first; base < first + count; base += kAtOnce) {
    std::vector<std::future<Transcript>> runs;
    for (int seed = base; seed < std::min(base + kAtOnce, first + count); ++seed) {
      runs.push_back(std::async(std::launch::async,
                                [=] { return record(draw_scenario(seed, loss, disorder)); }));
    }
    std::ranges::for_each(runs, &std::future<Transcript>::wait);
    for (int seed = base; auto& run : runs) {
      const Comparison result =
          compare(run.get(), oracle_habits(draw_scenario(seed, loss, disorder)), 200);
      exact += result.difference.empty();
      matched += result.matched;
      if (!result.difference.empty() || result.worst_lag > 3ms) {
        fmt::print("seed {}: {} of {}, lag {}\n{}", seed, result.matched, result.expected,
                   result.most_lagged, result.difference);
      }
      ++seed;
    }
  }
  fmt::print("{} of {} conversations exact; {} first differences in {} packets\n", exact, count,
             count - exact, matched);
  EXPECT_GT(exact, count / 2);
}

TEST(DISABLED_Survey, CleanLink) { survey(0, 0); }
TEST(DISABLED_Survey, Loss) { survey(0.01, 0); }
TEST(DISABLED_Survey, HeavyLoss) { survey(0.06, 0); }
TEST(DISABLED_Survey, LossAndReordering) { survey(0.01, 0.02); }

}  // namespace
}  // namespace refract::tcp::test
