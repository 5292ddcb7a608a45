#include "trainer.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "wire/invariant.hpp"

namespace refract::model {
namespace {

using client::PageWeights;
using cover::Side;
using nlohmann::json;

// Forecasts that follow each other sooner say much the same.
constexpr Duration kSampleGap = 50ms;

// What `work` returns in a copy of this process.
json in_copy(const std::function<json()>& work) {
  std::array<int, 2> ends{};
  invariant(pipe(ends.data()) == 0, "a pipe can be made");
  const pid_t child = fork();
  if (child == 0) {
    const std::string text = work().dump();
    _exit(write(ends[1], text.data(), text.size()) < 0 ? 1 : 0);
  }
  close(ends[1]);
  const std::unique_ptr<FILE, int (*)(FILE*)> from(fdopen(ends[0], "r"), fclose);
  json answer = json::parse(from.get());
  waitpid(child, nullptr, 0);
  return answer;
}

}  // namespace

Trainer::Trainer(const json& task) : task_(task) {
  if (task.contains("weights")) {
    task["weights"]["hidden"].get_to(weights_.hidden);
    task["weights"]["sums"].get_to(weights_.sums);
    task["weights"]["dials"].get_to(weights_.dials);
  }
}

void Trainer::forecast(const client::PageSigns& signs, client::Demand& demand) {
  if (task_.contains("samples") &&
      (forecasts_.empty() || world_->now() - forecasts_.back().first > kSampleGap)) {
    forecasts_.emplace_back(world_->now(), signs);
  }
  forecast_page(weights_, signs, demand);
}

void Trainer::note_written(Side writer, size_t bytes) {
  if (task_.contains("samples")) {
    writes_.push_back({world_->now(), writer, bytes});
  }
}

json Trainer::load(const std::function<json()>& page) {
  const auto counted = [&] {
    std::vector<size_t> flows;
    std::ranges::transform(world_->sites, std::back_inserter(flows), &client::Site::flows);
    json line = page();
    std::ranges::transform(world_->sites, flows, flows.begin(), std::minus(), &client::Site::flows);
    line["flows"] = flows;
    return line;
  };
  if (!task_.contains("dials")) {
    return counted();
  }
  const json& trials = task_["dials"].at(pages_++);
  json lines;
  for (const json& dials : trials) {
    dials.get_to(weights_.dials);
    lines.push_back(&dials == &trials.back() ? counted() : in_copy(counted));
  }
  return lines;
}

void Trainer::write_samples() const {
  if (!task_.contains("samples")) {
    return;
  }
  std::ofstream file(task_["samples"].get<std::string>(), std::ios::binary | std::ios::app);
  for (const auto& [at, signs] : forecasts_) {
    std::array<std::array<float, PageWeights::kSpans>, 3> sums{};
    cover::PerSide<float> bytes{};
    cover::PerSide<Instant> last_exchange{};
    float exchanges = 0;
    auto next = std::ranges::upper_bound(writes_, at, {}, &Write::at);
    for (size_t span = 0; span < PageWeights::kSpans; ++span) {
      const Instant end = at + client::kTick * client::kBinTicks[PageWeights::kSpanBins[span + 1]];
      for (; next != writes_.end() && next->at < end; ++next) {
        bytes[next->writer] += static_cast<float>(next->bytes);
        // An exchange has a half each way, and writes that come close together share one.
        if (next->at - last_exchange[next->writer] > 2 * client::kTick) {
          last_exchange[next->writer] = next->at;
          exchanges += 0.5F;
        }
      }
      sums[0][span] = bytes.client;
      sums[1][span] = bytes.server;
      sums[2][span] = exchanges;
    }
    file.write(reinterpret_cast<const char*>(&signs.values), sizeof signs.values);
    file.write(reinterpret_cast<const char*>(&sums), sizeof sums);
  }
}

}  // namespace refract::model
