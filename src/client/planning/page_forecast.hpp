#pragma once

// The coming demand of a page, and what waiting for it is worth, from its signs. Both
// were learned from page loads in virtual time by an evolution strategy: see `./run bench
// fit_pages` and journal/decisions/one-forecast.md.

#include <functional>

#include "client/planning/page_signs.hpp"

namespace refract::client {

struct Demand;

struct PageWeights {
  // The forecast has one figure for each of these spans, given by the bins at which they begin.
  static constexpr std::array<size_t, 9> kSpanBins{0, 2, 5, 8, 11, 14, 17, 20, kBins};
  static constexpr size_t kSpans = kSpanBins.size() - 1;
  static constexpr size_t kHidden = 32;
  // Bytes up and down if little comes, the same if much does, and exchanges.
  static constexpr size_t kSeries = 5;
  static constexpr size_t kDials = 22;

  // Each input has a row, with a weight for each output. The last row has the biases.
  template <size_t kOutputs, size_t kInputs>
  using Layer = std::array<std::array<float, kOutputs>, kInputs + 1>;

  // A network with one hidden layer. It gives the logarithm of each series' sum by each span's end.
  Layer<kHidden, PageSigns::kCount> hidden;
  Layer<kSeries * kSpans, kHidden> sums;
  // The logarithms of the prices and worths, in the order of the Dial enumeration.
  Layer<kDials, PageSigns::kOfWorth> dials;
};

extern const PageWeights kLearnedPageWeights;

// Fills in what `demand` expects, and its prices and worths.
void forecast_page(const PageWeights& weights, const PageSigns& signs, Demand& demand);
void forecast_page_as_learned(const PageSigns& signs, Demand& demand);
using PageForecaster = std::function<void(const PageSigns&, Demand&)>;

}  // namespace refract::client
