#include "apps/refractctl/status_page.hpp"

#include <fmt/format.h>

#include <cmath>
#include <deque>
#include <mutex>
#include <thread>

#include "apps/refractctl/survey.hpp"
#include "config/bundle.hpp"
#include "io/station/http_server.hpp"
#include "io/system/clock.hpp"

namespace refract::ctl {
namespace {

using io::Json;

constexpr std::string_view kPage =
#include "status_page.inc"
    ;

// A decoy's flows of the last minute, those that were won, and its flows of about ten minutes.
struct DecoyUse {
  struct Flows {
    Instant at;
    double all = 0, won = 0;
  };
  std::deque<Flows> minute;
  double longer = 0;

  void age(Instant now, double seconds) {
    std::erase_if(minute, [&](const Flows& each) { return each.at < now - 1min; });
    longer *= std::exp(-seconds / 600);
  }

  void add(const Flows& more) {
    if (minute.empty() || minute.back().at != more.at) {
      minute.push_back({more.at});
    }
    minute.back().all += more.all;
    minute.back().won += more.won;
    longer += more.all;
  }
};

// The fleet's last ten minutes.
class History {
 public:
  void add(const std::vector<NodeStatus>& nodes, Instant now) {
    const double seconds = std::chrono::duration<double>(now - last_).count();
    std::map<std::string, double> point;
    std::map<std::string, NodeStatus> answered;
    double relays = 0;
    for (auto& [decoy, use] : decoys_) {
      use.age(now, seconds);
    }
    for (const NodeStatus& node : nodes) {
      if (node.is_down()) {
        continue;
      }
      NodeStatus& before = before_.try_emplace(node.name, node).first->second;
      // A counter that went down belongs to a node that restarted.
      const auto rate = [&](uint64_t value, uint64_t earlier) {
        return static_cast<double>(value >= earlier ? value - earlier : value) / seconds;
      };
      for (const auto& [outcome, count] : node.handoffs) {
        point[outcome] += rate(count, before.handoffs[outcome]);
      }
      for (const auto& [reason, count] : node.reasons) {
        if (count != before.reasons[reason]) {
          point["reason " + reason] += rate(count, before.reasons[reason]) * seconds;
        }
      }
      for (const auto& [key, count] : node.keys) {
        point["key " + key] += rate(count, before.keys[key]) * seconds;
      }
      for (const auto& [decoy, counts] : node.decoys) {
        if (counts.first > 0) {
          decoys_[decoy].add({now, rate(counts.first, before.decoys[decoy].first) * seconds,
                              rate(counts.second, before.decoys[decoy].second) * seconds});
        }
      }
      // A relay counts a destination's bytes when it reads them, and the records that carry them
      // may leave seconds later. They are plotted with those records.
      const double cover = rate(node.cover_bytes, before.cover_bytes);
      double& unsent = unsent_[node.name];
      unsent += rate(node.useful_bytes, before.useful_bytes) * seconds;
      const double useful = std::min(unsent / seconds, cover);
      unsent = node.streams == 0 ? 0 : std::max(unsent - useful * seconds, 0.0);
      point["cover"] += cover;
      point["useful"] += useful;
      point["tunnels"] += static_cast<double>(node.tunnels);
      point["users"] += static_cast<double>(node.users);
      point["tags"] += rate(node.tags, before.tags);
      point["mean_load"] += node.load;
      point["peak_load"] = std::max(point["peak_load"], node.load);
      relays += node.is_relay() ? 1 : 0;
      answered[node.name] = node;
    }
    point["mean_load"] /= std::max(relays, 1.0);
    point["time"] = std::chrono::duration<double>(now.time_since_epoch()).count();
    before_ = std::move(answered);
    last_ = now;

    const std::scoped_lock lock(mutex_);
    nodes_ = nodes;
    busiest_ = busiest_decoys();
    error_.clear();
    points_.push_back(std::move(point));
    if (points_.size() > kPoints) {
      points_.pop_front();
    }
  }

  void set_bundle(Json bundle) {
    const std::scoped_lock lock(mutex_);
    bundle_ = std::move(bundle);
  }

  void fail(std::string cause) {
    const std::scoped_lock lock(mutex_);
    error_ = std::move(cause);
  }

  std::string json() {
    const std::scoped_lock lock(mutex_);
    return Json{{"nodes", nodes_},
                {"history", points_},
                {"error", error_},
                {"bundle", bundle_},
                {"decoys", busiest_}}
        .dump(-1, ' ', false, Json::error_handler_t::replace);
  }

 private:
  static constexpr size_t kPoints = 600;

  // By the longer span, so that one which has just been blocked stays in sight.
  [[nodiscard]] std::vector<Json> busiest_decoys() const {
    constexpr size_t kMost = 20;
    std::vector<std::pair<std::string, DecoyUse>> all(decoys_.begin(), decoys_.end());
    std::ranges::sort(all, {}, [](const auto& each) { return -each.second.longer; });
    std::vector<Json> rows;
    for (const auto& [name, use] : std::span(all).first(std::min(all.size(), kMost))) {
      DecoyUse::Flows sum;
      for (const DecoyUse::Flows& each : use.minute) {
        sum = {{}, sum.all + each.all, sum.won + each.won};
      }
      rows.push_back(
          {{"name", name}, {"longer", use.longer}, {"flows", sum.all}, {"won", sum.won}});
    }
    return rows;
  }

  std::map<std::string, DecoyUse> decoys_;
  std::map<std::string, NodeStatus> before_;
  std::map<std::string, double> unsent_;
  Instant last_;
  // Guards what follows, which the server's threads read.
  std::mutex mutex_;
  std::vector<NodeStatus> nodes_;
  std::deque<std::map<std::string, double>> points_;
  std::vector<Json> busiest_;
  std::string error_;
  Json bundle_;
};

Json bundle_state(const io::FleetFiles& files) {
  try {
    const config::Bundle bundle = io::parse_file(files.bundle_path(), config::open_bundle);
    return {{"expires",
             std::chrono::floor<std::chrono::seconds>(bundle.expires.time_since_epoch()).count()}};
  } catch (const Error& error) {
    return {{"error", error.what()}};
  }
}

}  // namespace

void serve_status_page(const io::FleetFiles& files, const Endpoint& listen) {
  History history;
  history.add(survey(files), io::now());
  history.set_bundle(bundle_state(files));
  using Response = io::HttpServer::Response;
  const auto page = [](const std::string& /*body*/) {
    return Response{.type = "text/html; charset=utf-8", .body = std::string(kPage)};
  };
  const auto figures = [&](const std::string& /*body*/) {
    return Response{.type = "application/json", .body = history.json()};
  };
  const io::HttpServer server(listen, {{"/", {page}}, {"/status.json", {figures}}});
  fmt::print("http://{}/\n", server.endpoint().to_string());
  std::fflush(stdout);
  constexpr unsigned kSurveysPerBundle = 10;
  for (unsigned surveys = 1;; ++surveys) {
    std::this_thread::sleep_for(1s);
    if (surveys % kSurveysPerBundle == 0) {
      history.set_bundle(bundle_state(files));
    }
    try {
      const std::vector<NodeStatus> nodes = survey(files);
      history.add(nodes, io::now());
    } catch (const std::exception& error) {
      history.fail(error.what());
    }
  }
}

}  // namespace refract::ctl
