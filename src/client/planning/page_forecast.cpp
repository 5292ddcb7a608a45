#include "client/planning/page_forecast.hpp"

#include "client/planning/demand.hpp"

namespace refract::client {
namespace {

constexpr size_t kSpans = PageWeights::kSpans;
// The units of the network's sums.
constexpr float kUpUnit = 300;
constexpr float kDownUnit = 10e3;
// No output stands for more than e to this power of its unit.
constexpr float kLargestSum = 6.5F;
// Signs that seldom come together must make a page neither cost nor wait without bound.
constexpr float kLeastPatience = 0.25F;
constexpr float kMostPatience = 3.2F;

enum Dial : uint8_t {
  kPatience,
  // What each of the network's sums of bytes is multiplied by.
  kLittleUp,
  kLittleDown,
  kMuchUp,
  kMuchDown,
  kUpMost,
  kUpHalf,
  kUpPerMegabyte,
  kDownMost,
  kDownHalf,
  kDownPerMegabyte,
  kFadesFrom,
  kRequestWeight,
  kRequestBytes,
  kAnswerWeight,
  kAnswerBytes,
  kWirePerUseful,
  kSurcharge,
  kFlowSurcharge,
  kUpReach,
  kDownReach,
  kExchangeReach,
};
static_assert(kExchangeReach + 1 == PageWeights::kDials);

template <size_t kOutputs, size_t kRows>
std::array<float, kOutputs> through(const std::array<std::array<float, kOutputs>, kRows>& layer,
                                    std::span<const float> inputs) {
  std::array<float, kOutputs> outputs = layer.back();
  for (size_t row = 0; row + 1 < kRows; ++row) {
    const float input = inputs[row];
    for (size_t output = 0; output < kOutputs; ++output) {
      outputs[output] += input * layer[row][output];
    }
  }
  return outputs;
}

// Spreads what each span adds to the sum evenly over its bins. Visits that start later can meet
// what is far off, so that fades over `reach` seconds.
Series series_of(std::span<const float> sums, float unit, float reach) {
  Series series{};
  float before = 0;
  for (size_t span = 0; span < kSpans; ++span) {
    const float sum = std::max(unit * (std::exp(std::min(sums[span], kLargestSum)) - 1), before);
    const size_t first = PageWeights::kSpanBins[span];
    const size_t end = PageWeights::kSpanBins[span + 1];
    const float rate =
        (sum - before) * std::exp(-start_of(first) / reach) / (start_of(end) - start_of(first));
    for (size_t bin = first; bin < end; ++bin) {
      series[bin] = rate * width_of(bin);
    }
    before = sum;
  }
  return series;
}

}  // namespace

void forecast_page(const PageWeights& weights, const PageSigns& signs, Demand& demand) {
  auto hidden = through(weights.hidden, signs.values);
  std::ranges::transform(hidden, hidden.begin(), [](float each) { return std::max(each, 0.0F); });
  const auto sums = through(weights.sums, hidden);
  const auto series = [&](size_t number, float unit, float reach) {
    return series_of(std::span(sums).subspan(number * kSpans, kSpans), unit, reach);
  };
  auto dials = through(weights.dials, signs.values);
  std::ranges::transform(dials, dials.begin(), [](float each) { return std::exp(each); });

  demand.expected = {{{series(0, kUpUnit * dials[kLittleUp], dials[kUpReach]),
                       series(1, kDownUnit * dials[kLittleDown], dials[kDownReach])},
                      {series(2, kUpUnit * dials[kMuchUp], dials[kUpReach]),
                       series(3, kDownUnit * dials[kMuchDown], dials[kDownReach])}}};
  demand.exchanges = series(4, 1, dials[kExchangeReach]);
  demand.worth = {.up = {dials[kUpMost], dials[kUpHalf], dials[kUpPerMegabyte]},
                  .down = {dials[kDownMost], dials[kDownHalf], dials[kDownPerMegabyte]},
                  .fades_from = dials[kFadesFrom],
                  .request = {dials[kRequestWeight], dials[kRequestBytes]},
                  .answer = {dials[kAnswerWeight], dials[kAnswerBytes]}};
  demand.patience = std::clamp(dials[kPatience], kLeastPatience, kMostPatience);
  demand.wire_per_useful = dials[kWirePerUseful];
  demand.surcharge = dials[kSurcharge];
  demand.flow_surcharge = dials[kFlowSurcharge];
}

void forecast_page_as_learned(const PageSigns& signs, Demand& demand) {
  forecast_page(kLearnedPageWeights, signs, demand);
}

}  // namespace refract::client
