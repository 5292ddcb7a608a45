#include "visitor.hpp"

#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <mutex>
#include <thread>

#include "decoys.hpp"
#include "report.hpp"

namespace refract::web {
namespace {

constexpr double kResumingVisits = 0.25;
constexpr size_t kMostOpenVisits = 2000;
constexpr size_t kMostKeptSessions = 8;

struct Visit {
  Duration start;
  std::string decoy;
  std::string cookie;
  bool resume;
  Plan plan;
};

std::string draw_cookie(Dice& dice) {
  constexpr std::string_view kLetters =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  std::string cookie = "session=";
  for (const size_t length = dice.between(250, 450); cookie.size() < length;) {
    cookie += kLetters[dice.between(0, kLetters.size() - 1)];
  }
  return cookie;
}

template <typename Handler>
void for_each_visit(const VisitorOptions& options, Handler&& handle) {
  Dice dice(options.seed);
  const auto visit = [&](Duration start, const std::string& decoy) {
    handle(Visit{start, decoy, draw_cookie(dice), dice.chance(kResumingVisits),
                 draw_visit(decoy, options.get_only, dice)});
  };
  if (!options.starts.empty()) {
    const Duration began = std::chrono::system_clock::now().time_since_epoch();
    std::ifstream lines(options.starts);
    int64_t at = 0;
    for (std::string decoy; lines >> at >> decoy;) {
      visit(Duration(at) - began, decoy);
    }
    return;
  }
  Duration start{};
  for (size_t made = 0; made < options.visits; ++made) {
    start += dice.exponential(1 / options.rate);
    if (start > from_seconds(options.seconds)) {
      return;
    }
    visit(start, options.decoys[dice.between(0, options.decoys.size() - 1)]);
  }
}

// The sessions that finished visits left behind, newest last.
class SessionStore {
 public:
  // Null for a visit that starts afresh. One that should resume before there is a session to
  // resume passes its turn on to a later one, so that the share holds in short runs too.
  SessionCache take(const std::string& decoy, bool wanted) {
    const std::scoped_lock lock(mutex_);
    std::list<SessionCache>& kept = kept_[decoy];
    size_t& owed = owed_[decoy] += wanted ? 1 : 0;
    if (owed == 0 || kept.empty()) {
      return nullptr;
    }
    --owed;
    SessionCache newest = std::move(kept.back());
    kept.pop_back();
    return newest;
  }

  void keep(const std::string& decoy, SessionCache sessions) {
    const std::scoped_lock lock(mutex_);
    std::list<SessionCache>& kept = kept_[decoy];
    kept.push_back(std::move(sessions));
    if (kept.size() > kMostKeptSessions) {
      kept.pop_front();
    }
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::list<SessionCache>> kept_;
  std::map<std::string, size_t> owed_;
};

void make_visit(const Visit& visit, const std::string& ca_file, SessionStore& store) {
  const SessionCache earlier = store.take(visit.decoy, visit.resume);
  const SessionCache sessions = earlier ? earlier : new_session_cache();
  const Instant began = now();
  nlohmann::json facts = {{"decoy", visit.decoy}, {"resumed", earlier != nullptr}};
  Outcome outcome;
  {
    Browser browser({.ca_file = ca_file, .cookie = visit.cookie, .sessions = sessions});
    outcome = browser.play(visit.plan);
    facts["connections"] = browser.connections().size();
    if (!browser.connections().empty()) {
      const auto& [client, server] = browser.connections().front();
      facts.update({{"client_ip", client.ip},
                    {"client_port", client.port},
                    {"decoy_ip", server.ip},
                    {"decoy_port", server.port}});
    }
  }
  store.keep(visit.decoy, sessions);
  report(outcome, began, facts);
}

nlohmann::json describe(const Stage& stage) {
  nlohmann::json requests = nlohmann::json::array();
  for (const Request& request : stage.requests) {
    requests.push_back({{"path", request.path},
                        {"upload", request.upload_size},
                        {"offset", to_seconds(request.offset)}});
  }
  return {{"pause", to_seconds(stage.pause)}, {"requests", requests}};
}

}  // namespace

void run_visitor(const VisitorOptions& options) {
  SessionStore store;
  std::list<std::future<void>> open;
  const Instant began = now();
  for_each_visit(options, [&](Visit visit) {
    std::this_thread::sleep_until(began + visit.start);
    open.remove_if([](auto& made) { return made.wait_for(0s) == std::future_status::ready; });
    if (open.size() == kMostOpenVisits) {
      open.pop_front();
    }
    open.push_back(std::async(std::launch::async, make_visit, std::move(visit),
                              std::cref(options.ca_file), std::ref(store)));
  });
}

void print_visits(const VisitorOptions& options) {
  for_each_visit(options, [](const Visit& visit) {
    nlohmann::json line = {{"start", to_seconds(visit.start)},
                           {"decoy", visit.decoy},
                           {"cookie", visit.cookie},
                           {"resume", visit.resume}};
    std::ranges::transform(visit.plan, std::back_inserter(line["stages"]), describe);
    std::cout << line << '\n';
  });
}

}  // namespace refract::web
