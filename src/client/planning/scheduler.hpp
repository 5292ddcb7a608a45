#pragma once

#include <optional>

#include "client/planning/page_forecast.hpp"
#include "wire/time.hpp"

namespace refract::client {

// The user's say in which visits start, and when.
struct Scheduler {
  // The seconds of waiting that a megabyte of cover must save. Higher is slower and leaner.
  float thrift = 0.7F;
  // A tunnel's flows start at least this far apart, so that one handshake's work never delays
  // another's.
  // More hides bursts: at 400 ms the classifier scored 62.5% against 64.9%, barely beyond chance.
  // It is not the default, since pages then took 29% longer. Raise it where the censor is known to
  // look at bursts. See journal/decisions/signal-by-source.md.
  Duration spacing = 3ms;
  // Flows that start together meet each other's queue, which ordinary ones seldom do. So one waits,
  // for a while, as long as the others will fill more than this share of the link either way.
  // Unset, only an upload waits for another, since pages would take longer. Set it for people at
  // high risk. See journal/decisions/busy-link.md.
  std::optional<float> most_busy;
  // The bytes an hour that listening and small talk may cost.
  float idle_budget = 100e6;
  // In place of the learned one, for the tool that fits it.
  const PageForecaster* page_forecaster = nullptr;
  // How many the user's NAT gives in two minutes. Downloads keep within that.
  unsigned ports = 512;
};

}  // namespace refract::client
