#pragma once

#include "client/health/outcome_log.hpp"

namespace refract::client {

inline FlowOutcome taken_over(Instant at) { return {Progress::kTakenOver, at, at}; }

inline FlowOutcome stayed_plain(Instant started, Instant ended) {
  return {Progress::kNotTakenOver, started, ended, Addresses::Verdict::kNoStation};
}

inline FlowOutcome unreachable(Instant started, Instant ended) {
  return {Progress::kUnreachable, started, ended, Addresses::Verdict::kDown};
}

}  // namespace refract::client
