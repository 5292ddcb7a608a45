#pragma once

#include "cover/learn/transcript.hpp"

namespace refract::cover {

// Takes the frames that Chromium sends by its rule (cover/window_updates.hpp) out of transcripts,
// and keeps only how soon they came.
class UpdateFinder {
 public:
  // Whether the client announces Chromium's windows.
  static bool follows_rule(const Transcript& transcript);

  void take_from(Transcript& transcript);
  // Visits that all end within 5 s show no such frame, and `stand_in` then serves.
  [[nodiscard]] UpdateGaps finish(const Quantiles& stand_in) &&;

 private:
  void time_update(const Transcript& transcript, Instant earliest, Instant sent);

  std::vector<uint32_t> after_part_;
  std::vector<uint32_t> after_end_;
  std::vector<uint32_t> between_;
};

}  // namespace refract::cover
