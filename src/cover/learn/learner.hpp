#pragma once

#include "cover/learn/dissector.hpp"
#include "cover/profile.hpp"

namespace refract::cover {

// Fewer visits of one kind than this tell a censor next to nothing by their absence.
inline constexpr size_t kNegligiblePercent = 5;

// Makes a profile from captures of a real client program visiting one host.
//
// A connection may be in several captures. One near each end is best: each side's gaps are then
// measured with no network in between.
class Learner {
 public:
  // By status: 429, 5xx, and the rest.
  struct Answers {
    size_t rate_limits = 0;
    size_t server_errors = 0;
    size_t others = 0;
  };
  struct Result {
    // In its stored form.
    Bytes profile;
    size_t visits = 0;
    Skipped skipped;
    // Whose machine was short of CPU, so that its stalls had to be taken out of the visits.
    PerSide<bool> stalled;
    // Why the decoy must not be listed. The profile has them too.
    std::vector<std::string> warnings;
    // There is only one, and the path to the capture could have caused it.
    bool may_be_the_path = false;
    // By the request's target.
    std::map<std::string, Answers> answers;
  };

  // An older `version` of the format is for clients that read no other.
  explicit Learner(std::string host, uint8_t version = Profile::kNewestVersion)
      : host_(std::move(host)), version_(version) {}

  void add(Dissector::Result capture);

  // Throws Error, naming the cause, if no visit can be used.
  Result finish() &&;

 private:
  std::string host_;
  uint8_t version_;
  // By the client's random, which also shuffles them.
  std::map<ByteArray<32>, Transcript> transcripts_;
  Skipped skipped_;
  // From the capture that is nearest to the server.
  tcp::HabitsLearner habits_;
  Duration habits_distance_ = Duration::max();
};

}  // namespace refract::cover
