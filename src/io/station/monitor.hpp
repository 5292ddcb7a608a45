#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "wire/address.hpp"

namespace refract::io {

class Daemon;
class HttpServer;

// One scrape. Calls with one name and different labels make one family.
class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void counter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void gauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  // counts[i] is the number of samples in (bounds[i - 1], bounds[i]], and the last the number above
  // every bound.
  void histogram(std::string_view name, std::string_view help, std::span<const double> bounds,
                 std::span<const uint64_t> counts, double sum);

  // Prometheus's text format.
  [[nodiscard]] std::string text() const;

 private:
  prometheus::ClientMetric& add(std::string_view name, std::string_view help,
                                prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

// Serves /metrics and /health. It calls both functions from two threads of its own.
class Monitor {
 public:
  using Collect = std::function<void(Metrics&)>;
  // Why the node is not ready, or nothing if it is.
  using Trouble = std::function<std::optional<std::string>()>;

  Monitor(const Endpoint& listen, Collect collect, Trouble trouble);
  // A node's: it tells of the daemon's files too, and their trouble comes first.
  Monitor(const Endpoint& listen, const Daemon& daemon, Collect collect, Trouble trouble);
  ~Monitor();

 private:
  std::unique_ptr<HttpServer> server_;
};

}  // namespace refract::io
