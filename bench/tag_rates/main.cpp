// Times tag checks on fresh hellos, checks every verdict, and prints the rates as JSON.

#include <future>
#include <nlohmann/json.hpp>

#include "crypto/ladder.hpp"
#include "crypto/uniformity.hpp"
#include "io/system/clock.hpp"
#include "io/system/program.hpp"
#include "wire/error.hpp"

namespace refract::crypto {
namespace {

constexpr size_t kHellos = 1 << 15;
constexpr int kRounds = 7;
const IpAddress kDecoy = *IpAddress::parse("198.18.0.1");

// One hello in eight is tagged, which is the fleet's mix.
struct Traffic {
  explicit Traffic(Random& random) : key(random.key()) {
    const Key station = public_key(key);
    for (size_t i = 0; i < kHellos; ++i) {
      const Tag tag = random.below(8) == 0 ? make_tag(station, kDecoy, {}, now, random)
                                           : Tag{random.key(), random.key()};
      hellos.push_back({tag.random, tag.session_id, kDecoy});
      secrets.push_back(tag.secret);
    }
  }

  void check(const TagChecker& checker, size_t batch, size_t count) const {
    std::vector<Verdict> verdicts(batch);
    for (size_t i = 0; i < count; i += batch) {
      checker.check(std::span(hellos).subspan(i, batch), now, verdicts);
      if (!std::ranges::equal(verdicts, std::span(secrets).subspan(i, batch), {},
                              &Verdict::secret)) {
        throw Error("a wrong verdict in the batch at {}", i);
      }
    }
  }

  WallTime now = io::wall_now();
  Key key;
  std::vector<Candidate> hellos;
  std::vector<Key> secrets;
};

template <typename Work>
auto on_threads(unsigned count, Work work) {
  std::vector<std::future<decltype(work(0))>> running;
  running.reserve(count);
  for (unsigned i = 0; i < count; ++i) {
    running.push_back(std::async(std::launch::async, work, i));
  }
  return running;
}

// Each round times every kind of work once, so that they share whatever else the machine does.
nlohmann::json rates(Random& random) {
  const Traffic traffic(random);
  const TagChecker one_key({traffic.key});
  const TagChecker two_keys({random.key(), traffic.key});
  const TokenMint mint(random.key());
  nlohmann::json rounds;
  const auto time = [&](const char* name, size_t count, const auto& work) {
    const Instant start = io::now();
    work();
    rounds[name].push_back(static_cast<double>(count) /
                           std::chrono::duration<double>(io::now() - start).count());
  };
  for (int round = 0; round < kRounds; ++round) {
    time("libsodium", kHellos / 8, [&] {
      for (const Candidate& hello : std::span(traffic.hellos).first(kHellos / 8)) {
        agree(traffic.key, hello.random);
      }
    });
    time("full", kHellos, [&] { traffic.check(one_key, TagChecker::kBatch, kHellos); });
    time("eight", kHellos, [&] { traffic.check(one_key, 8, kHellos); });
    time("single", kHellos / 8, [&] { traffic.check(one_key, 1, kHellos / 8); });
    time("two_keys", kHellos, [&] { traffic.check(two_keys, TagChecker::kBatch, kHellos); });
    time("three_cores", 3 * kHellos, [&] {
      for (auto& done :
           on_threads(3, [&](unsigned) { traffic.check(one_key, TagChecker::kBatch, kHellos); })) {
        done.get();
      }
    });
    time("token", kHellos, [&] {
      if (std::ranges::any_of(traffic.hellos, [&](const Candidate& hello) {
            return mint.check(hello, traffic.now).tagged();
          })) {
        throw Error("a hello without a token passed for one");
      }
    });
  }
  return rounds;
}

Uniformity uniformity(uint64_t seed, size_t tags) {
  const unsigned threads = std::max(1U, std::thread::hardware_concurrency());
  const auto count = [&](unsigned thread) {
    Random random(seed << 16 | thread);
    const Key station = public_key(random.key());
    Uniformity counts;
    for (size_t i = thread; i < tags; i += threads) {
      const Tag tag = make_tag(station, kDecoy, {}, io::wall_now(), random);
      counts.add(tag.random, tag.session_id);
    }
    return counts;
  };
  Uniformity all;
  for (auto& part : on_threads(threads, count)) {
    all.merge(part.get());
  }
  return all;
}

}  // namespace
}  // namespace refract::crypto

int main(int argc, char** argv) {
  using namespace refract;
  CLI::App app("Times tag checks.");
  uint64_t seed = 0;
  size_t tags = 0;
  app.add_option("SEED", seed)->required();
  app.add_option("TAGS", tags, "How many to test for uniformity")->required();
  return io::run_program(app, argc, argv, [&] {
    crypto::Random random(seed);
    nlohmann::json result{{"rates", crypto::rates(random)},
                          {"ifma", crypto::widest_vectors() == crypto::Vectors::kIfma}};
    const crypto::Uniformity counts = crypto::uniformity(seed, tags);
    result["worst_bit"] = counts.worst_bit();
    result["worst_coset"] = counts.worst_coset();
    fmt::print("{}\n", result.dump());
  });
}
