#include "io/station/monitor.hpp"

#include <prometheus/text_serializer.h>

#include <limits>

#include "io/station/daemon.hpp"
#include "io/station/http_server.hpp"

namespace refract::io {

prometheus::ClientMetric& Metrics::add(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {std::string(name), std::string(help), type});
  }
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  metric.label = std::move(labels);
  return metric;
}

void Metrics::counter(std::string_view name, std::string_view help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void Metrics::gauge(std::string_view name, std::string_view help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void Metrics::histogram(std::string_view name, std::string_view help,
                        std::span<const double> bounds, std::span<const uint64_t> counts,
                        double sum) {
  auto& histogram = add(name, help, prometheus::MetricType::Histogram, {}).histogram;
  histogram.sample_sum = sum;
  for (size_t i = 0; i < counts.size(); ++i) {
    histogram.sample_count += counts[i];
    histogram.bucket.push_back(
        {histogram.sample_count,
         i < bounds.size() ? bounds[i] : std::numeric_limits<double>::infinity()});
  }
}

std::string Metrics::text() const { return prometheus::TextSerializer().Serialize(families_); }

Monitor::Monitor(const Endpoint& listen, Collect collect, Trouble trouble) {
  const auto scrape = [collect = std::move(collect), trouble](const std::string& /*body*/) {
    Metrics metrics;
    metrics.gauge("refract_ready", "1 if /health says that the node is ready", trouble() ? 0 : 1);
    collect(metrics);
    return HttpServer::Response{.type = "text/plain; version=0.0.4", .body = metrics.text()};
  };
  const auto health = [trouble = std::move(trouble)](const std::string& /*body*/) {
    const std::optional<std::string> cause = trouble();
    return HttpServer::Response{.status = cause ? 503U : 200U,
                                .body = cause.value_or("ready") + "\n"};
  };
  server_ = std::make_unique<HttpServer>(
      listen, HttpServer::Routes{{"/metrics", {scrape}}, {"/health", {health}}});
}

Monitor::Monitor(const Endpoint& listen, const Daemon& daemon, Collect collect, Trouble trouble)
    : Monitor(
          listen,
          [&daemon, collect = std::move(collect)](Metrics& metrics) {
            daemon.collect(metrics);
            collect(metrics);
          },
          [&daemon, trouble = std::move(trouble)] {
            const std::optional<std::string> of_files = daemon.trouble();
            return of_files ? of_files : trouble();
          }) {}

Monitor::~Monitor() = default;

}  // namespace refract::io
