#include "cover/learn/weights.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace refract::cover {
namespace {

// A public file that no counted visitor asked for is rare, but not unheard of.
constexpr double kUncounted = 0.3;
constexpr int kRounds = 24;
constexpr double kAllWeights = 1 << 20;

void normalise(std::vector<double>& values) {
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  for (double& value : values) {
    value /= sum;
  }
}

// Adds each object's chance to be among `wanted` different ones, for so many turns. Drawing until
// there are enough is much like letting each come at its own rate for a fixed time.
void add_chances(std::span<const double> odds, double wanted, double turns,
                 std::span<double> sums) {
  double time = wanted;
  for (int step = 0; wanted > 1 && step < kRounds; ++step) {
    double come = 0;
    for (const double each : odds) {
      come -= std::expm1(-each * time);
    }
    time *= wanted / come;
  }
  for (size_t i = 0; i < odds.size(); ++i) {
    sums[i] += turns * (wanted > 1 ? -std::expm1(-odds[i] * time) : odds[i]);
  }
}

// Few different values compress well.
uint32_t rounded(double odds) {
  constexpr int kBits = 6;
  const auto exact = static_cast<uint32_t>(std::max(1L, std::lround(odds * kAllWeights)));
  const uint32_t unit = 1U << std::max<int>(0, std::bit_width(exact) - kBits);
  return (exact + unit / 2) / unit * unit;
}

}  // namespace

void set_weights(std::span<Object> objects, const std::map<size_t, size_t>& demand) {
  std::vector<double> shares(objects.size());
  std::ranges::transform(objects, shares.begin(),
                         [](const Object& object) { return object.count + kUncounted; });
  normalise(shares);
  std::vector<double> odds = shares;
  for (int round = 0; round < kRounds && !demand.empty(); ++round) {
    std::vector<double> drawn(objects.size());
    for (const auto& [wanted, turns] : demand) {
      add_chances(odds, static_cast<double>(wanted), static_cast<double>(turns), drawn);
    }
    normalise(drawn);
    for (size_t i = 0; i < odds.size(); ++i) {
      // One that is in every turn can be in no more, however heavy.
      constexpr double kHeaviest = 20;
      odds[i] = std::min(odds[i] * shares[i] / drawn[i], kHeaviest * shares[i]);
    }
    normalise(odds);
  }
  for (size_t i = 0; i < objects.size(); ++i) {
    objects[i].weight = demand.empty() ? 0 : rounded(odds[i]);
  }
}

}  // namespace refract::cover
