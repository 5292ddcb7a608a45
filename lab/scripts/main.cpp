// Prints real visits and drawn ones as lines of JSON, for lab/classifier/offline.py to compare.

#include <chrono>
#include <iostream>
#include <set>

#include "cover/dealer.hpp"
#include "cover/hand.hpp"
#include "cover/learn/learner.hpp"
#include "cover/learn/stocking.hpp"
#include "cover/reception.hpp"
#include "cover/sample.hpp"
#include "io/capture/capture_file.hpp"
#include "io/system/files.hpp"
#include "io/system/program.hpp"
#include "io/system/yardstick.hpp"
#include "lines.hpp"
#include "pauses.hpp"

namespace refract::cover {
namespace {

struct Options {
  std::string file;
  std::string key_log;
  std::string host;
  std::string counted;
  std::vector<std::string> batches;
  std::vector<std::string> captures;
  std::vector<size_t> sizes;
  bool played = false;
  bool starter = false;
  size_t links = 0;
  size_t count = 0;
  uint64_t seed = 1;
};

KeyLog read_keys(const Options& options) {
  constexpr size_t kLongestKeyLog = size_t{1} << 30;
  KeyLog keys;
  keys.add(io::read_text(options.key_log, kLongestKeyLog));
  return keys;
}

Dissector::Result dissect(const std::string& capture, const std::string& host, const KeyLog& keys) {
  Dissector dissector(host, keys);
  io::read_capture(capture, [&](ByteView packet, Instant at) { dissector.add(packet, at); });
  return dissector.finish();
}

// Each profile is learned from its own visits alone, as a recorder's round is.
void learn_apart(const Options& options) {
  const Duration yardstick = io::Yardstick(io::Yardstick::kThorough).read();
  const KeyLog keys = read_keys(options);
  std::vector<Dissector::Result> captures;
  std::set<ByteArray<32>> left;
  for (const std::string& file : options.captures) {
    for (const auto& visit : captures.emplace_back(dissect(file, options.host, keys)).transcripts) {
      left.insert(visit.client_random);
    }
  }
  for (size_t number = 0; number < options.sizes.size() && !left.empty(); ++number) {
    std::set<ByteArray<32>> own;
    while (own.size() < options.sizes[number] && !left.empty()) {
      own.insert(left.extract(left.begin()));
    }
    Learner learner(options.host);
    for (const Dissector::Result& capture : captures) {
      Dissector::Result part{.habits = capture.habits};
      std::ranges::copy_if(capture.transcripts, std::back_inserter(part.transcripts),
                           [&](const auto& visit) { return own.contains(visit.client_random); });
      learner.add(std::move(part));
    }
    Profile profile = Profile::parse(std::move(learner).finish().profile);
    profile.yardstick_ns = yardstick / 1ns;
    // The lab's sites have no secret paths.
    profile.vetting.probed = true;
    io::write_file(fmt::format("{}.{}.profile", options.file, number), as_text(profile.store()));
  }
}

void transcribe(const Options& options) {
  const Dissector::Result result = dissect(options.file, options.host, read_keys(options));
  for (const Transcript& transcript : result.transcripts) {
    print_line(transcript);
  }
  for (const auto& [reason, count] : result.skipped) {
    fmt::print(stderr, "{}: {} connections {}\n", options.host, count, reason);
  }
}

// Only the draws are timed.
void print_draws(const Options& options, const std::function<RecordSizes(crypto::Random&)>& make) {
  crypto::Random random(options.seed);
  std::vector<RecordSizes> visits(options.count);
  const auto began = std::chrono::steady_clock::now();
  std::ranges::generate(visits, [&] { return make(random); });
  const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - began;
  fmt::print(stderr, "a draw takes {:.1f} µs\n",
             taken.count() / static_cast<double>(options.count));
  for (const RecordSizes& sizes : visits) {
    print_line(sizes);
  }
}

// As a relay would play it to a client whose flights come as the recorded ones did.
RecordSizes play(const Profile& profile, Seed seed, crypto::Random& random) {
  if (!profile.receptions.empty()) {
    const auto& arrivals = profile.receptions[random.below(profile.receptions.size())].arrivals;
    seed = choose_reception(profile, seed, {1us * arrivals[0], 1us * arrivals[1]}, 0);
  }
  const Visit visit = draw(profile, seed);
  RecordSizes sizes;
  for (const Side side : kSides) {
    for (const Step& step : visit.steps[side]) {
      if (step.size > 0) {
        sizes[side].push_back(step.size);
      }
    }
  }
  return sizes;
}

// With the counts of another, as a batch gets those of its site's listed profile.
Profile read_profile(const std::string& file, const Options& options) {
  Profile profile = Profile::parse(as_bytes(io::read_file(file)));
  if (!options.counted.empty()) {
    stock_up(profile, inventory_of(Profile::parse(as_bytes(io::read_file(options.counted)))));
  }
  return profile;
}

// The lab's sites have no secret paths.
void vouch(const Options& options) {
  Profile profile = read_profile(options.file, options);
  profile.vetting.probed = true;
  io::write_file(options.file, as_text(profile.store()));
}

void pauses(const Options& options) { print_pauses(read_profile(options.file, options), std::cin); }

void remix(const Options& options) {
  Profile profile = read_profile(options.file, options);
  if (options.starter) {
    const Bytes starter = starter_profile(profile);
    fmt::print(stderr, "the starter has {} bytes\n", starter.size());
    profile = as_relays_play(starter, profile);
  }
  print_draws(options, [&](crypto::Random& random) {
    return play(profile, Seed::fresh(profile, true, random), random);
  });
}

// Each visit is a new client's, which has no ticket. It holds the starter, or the sample in one of
// so many invitations.
void first(const Options& options) {
  const Profile whole = Profile::parse(as_bytes(io::read_file(options.file)));
  const std::vector<Bytes> samples = samples_of(whole);
  std::vector<Profile> held;
  for (crypto::Random operators(options.seed + 1); held.size() < options.links;) {
    held.push_back(Profile::parse(samples.at(operators.below(samples.size()))));
  }
  if (held.empty()) {
    held.push_back(Profile::parse(starter_profile(whole)));
  }
  print_draws(options, [&](crypto::Random& random) {
    const Profile& profile = held[random.below(held.size())];
    return play(profile, Seed::fresh(profile, false, random), random);
  });
}

// One relay deals, and each share is played for as many visits as it has recordings.
void shares(const Options& options) {
  Dealer dealer({}, 0);
  Dealer::Account account{.flows = SIZE_MAX};
  for (const std::string& file : options.batches) {
    const auto batch = std::make_shared<Dealer::Batch>(
        read_profile(file, options),
        options.played ? std::nullopt : std::optional(Dealer::Place()));
    for (const Share& share : batch->shares()) {
      dealer.add({ShareKind::kPlayed, {batch, &share}});
    }
    dealer.add_unplayed(batch);
  }
  std::optional<Hand> hand;
  size_t left = 0;
  size_t fetched = 0;
  print_draws(options, [&](crypto::Random& random) {
    if (left == 0) {
      const auto [kind, share] = dealer.next(account).value();
      const std::shared_ptr<const Profile> profile(share, &share->profile);
      hand.emplace(profile).take(profile, kind, {});
      left = profile->recordings.size();
      fetched += share->stored.size();
    }
    --left;
    const Hand::Pick pick = hand->next(random);
    return play(*pick.profile, pick.seed, random);
  });
  fmt::print(stderr, "{} bytes fetched a visit\n", fetched / options.count);
}

}  // namespace
}  // namespace refract::cover

int main(int argc, char** argv) {
  using namespace refract;
  CLI::App app("Prints visits as lines of JSON", "lab-scripts");
  app.require_subcommand(1);
  cover::Options options;
  const auto add = [&](const char* name, const char* purpose, auto* act) {
    return app.add_subcommand(name, purpose)->callback([&options, act] { act(options); });
  };

  CLI::App* command = add("real", "Each connection of a capture, decrypted", cover::transcribe);
  command->add_option("capture", options.file)->required();
  command->add_option("keylog", options.key_log)->required();
  command->add_option("host", options.host)->required();

  command =
      add("learn", "Profiles STEM.0.profile and so on, of other visits each", cover::learn_apart);
  command->add_option("stem", options.file)->required();
  command->add_option("keylog", options.key_log)->required();
  command->add_option("host", options.host)->required();
  command->add_option("--captures", options.captures)->required();
  command->add_option("--sizes", options.sizes)->required()->check(CLI::PositiveNumber);

  command = add("vouch", "Marks a profile as probed", cover::vouch);
  command->add_option("file", options.file)->required();
  command->add_option("--counted", options.counted, "And gives it the counts of this one");

  add("pauses", "The long pauses of each visit \"ID SEED\" of the input", cover::pauses)
      ->add_option("file", options.file)
      ->required();

  CLI::App* remix = add("remix", "Visits drawn from a profile", cover::remix);
  CLI::App* shares = add("shares", "Visits from the shares of a pool's batches", cover::shares);
  CLI::App* first = add("first", "New clients' first visits", cover::first);
  remix->add_option("file", options.file)->required();
  first->add_option("file", options.file)->required();
  first->add_option("--links", options.links, "From so many invitations, in place of the starter");
  remix->add_flag("--starter", options.starter, "Only from its starter");
  shares->add_option("--batches", options.batches)->required();
  shares->add_flag("--played", options.played, "All have been played, and are only remixed");
  for (CLI::App* drawing : {remix, shares, first}) {
    drawing->add_option("count", options.count)->required()->check(CLI::PositiveNumber);
    drawing->add_option("seed", options.seed);
    drawing->add_option("--counted", options.counted, "Take the counts of this profile");
  }
  return io::run_program(app, argc, argv);
}
