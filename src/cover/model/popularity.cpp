#include "cover/model/popularity.hpp"

#include <cmath>

namespace refract::cover {
namespace {

Odds odds_of(const std::map<uint32_t, uint64_t>& counts) {
  Odds odds;
  for (const auto& [number, count] : counts) {
    odds.add(number, count);
  }
  return odds;
}

void add_missing(std::vector<uint32_t>& to, std::span<const uint32_t> objects) {
  for (const uint32_t object : objects) {
    if (std::ranges::count(to, object) == 0) {
      to.push_back(object);
    }
  }
}

double chance_within(double draws, double weight) { return -std::expm1(-draws * weight); }

// How many draws it takes to get so many different objects. Newton's method, from below.
double draws_for(double wanted, std::span<const double> weights) {
  constexpr int kSteps = 8;
  double draws = 0;
  for (int step = 0; step < kSteps; ++step) {
    double found = 0;
    double slope = 0;
    for (const double weight : weights) {
      const double chance = chance_within(draws, weight);
      found += chance;
      slope += weight * (1 - chance);
    }
    draws += (wanted - found) / slope;
  }
  return draws;
}

}  // namespace

void Popularity::add(std::span<const View> visit) {
  ++page_counts_[visit.size()];
  for (const View& view : visit) {
    ++pages_[view.page];
    ++object_counts_[view.objects.size()];
    for (const uint32_t object : view.objects) {
      ++objects_[object];
    }
    if (&view != visit.data()) {
      if (view.objects.size() > later_[view.page].size()) {
        later_[view.page] = view.objects;
      }
    } else if (const auto [known, added] = uncached_.try_emplace(view.page, view.objects); !added) {
      constancy_ += std::ranges::is_permutation(known->second, view.objects) ? 1 : -1;
    }
  }
}

void Popularity::teach(SiteModel& model) const {
  model.page_counts = odds_of(page_counts_);
  model.pages = odds_of(pages_);
  constancy_ >= 0 ? teach_own_objects(model) : teach_shared_objects(model);
}

// A page that was never a visit's first is taken to have the site's usual objects too.
void Popularity::teach_own_objects(SiteModel& model) const {
  const auto& usual = std::ranges::min_element(uncached_, {}, [](const auto& each) {
                        return each.second.size();
                      })->second;
  for (const auto& [page, objects] : later_) {
    model.objects[page].embeds = usual;
    add_missing(model.objects[page].embeds, objects);
  }
  for (const auto& [page, objects] : uncached_) {
    model.objects[page].embeds = objects;
  }
}

// A page has an object once at most, so a popular one needs more weight than its count.
void Popularity::teach_shared_objects(SiteModel& model) const {
  constexpr int kRounds = 30;
  constexpr double kPrecision = 256;
  std::vector<double> weights;
  for (const auto& [object, count] : objects_) {
    weights.push_back(static_cast<double>(count));
  }
  for (int round = 0; round < kRounds; ++round) {
    std::vector<double> expected(weights.size());
    for (const auto& [wanted, pages] : object_counts_) {
      const double most = static_cast<double>(weights.size()) - 0.5;
      const double draws = draws_for(std::min<double>(wanted, most), weights);
      for (size_t i = 0; i < weights.size(); ++i) {
        expected[i] += static_cast<double>(pages) * chance_within(draws, weights[i]);
      }
    }
    for (size_t i = 0; const auto& [object, count] : objects_) {
      weights[i] *= static_cast<double>(count) / expected[i];
      ++i;
    }
  }
  model.object_counts = odds_of(object_counts_);
  for (size_t i = 0; const auto& [object, count] : objects_) {
    model.shared_objects.add(object, std::llround(weights[i++] * kPrecision));
  }
}

}  // namespace refract::cover
