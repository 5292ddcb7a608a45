#include "io/client/name_lookup.hpp"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "device/rules.hpp"
#include "io/client/embedder.hpp"
#include "io/client/upstream_lookup.hpp"
#include "wire/time.hpp"

namespace refract::io {
namespace {

constexpr Duration kLongestLookup = 30s;
constexpr size_t kMostNamesAtOnce = 256;
constexpr size_t kMostServers = 8;

Answer resolve(const Question& question) {
  if (const Hosts servers = name_servers_in("/etc/resolv.conf");
      question.only_ipv6 && !servers.empty()) {
    return ask_upstream(servers, question);
  }
  asio::io_context own;
  std::error_code error;
  Hosts hosts;
  asio::ip::tcp::resolver resolver(own);
  for (const auto& answer : question.only_ipv6
                                ? resolver.resolve(asio::ip::tcp::v6(), question.name, "", error)
                                : resolver.resolve(question.name, "", error)) {
    hosts.push_back(answer.endpoint().address());
  }
  // Linux may report a lost answer as a denial. Only Windows has this code, and means it.
  return error && error != asio::error::no_data ? std::nullopt : Answer(hosts);
}

// Only a denial lets the next form be tried, or a lost answer would lead to another host.
Answer search_upstream(const Hosts& servers, const std::vector<std::string>& forms,
                       bool only_ipv6) {
  for (const std::string& form : forms) {
    if (Answer answer = ask_upstream(servers, {form, only_ipv6}); !answer || !answer->empty()) {
      return answer;
    }
  }
  return Hosts();
}

// The resolver blocks and cannot be interrupted, so each name has a thread that nobody waits for.
class Lookups : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit Lookups(asio::execution_context& context) : service(context) {}

  void ask(const asio::any_io_executor& executor, const Question& question,
           std::function<void(const Answer&)> found) {
    if (!under_way_.contains(question)) {
      if (under_way_.size() == kMostNamesAtOnce) {
        asio::post(executor, [found = std::move(found)] { found({}); });
        return;
      }
      start(executor, question, {});
      under_way_[question] = std::make_shared<Lookup>(Lookup{{executor, kLongestLookup}});
    }
    const std::shared_ptr<Lookup>& lookup = under_way_.at(question);
    lookup->over.async_wait(
        [lookup, found = std::move(found)](std::error_code) { found(lookup->answer); });
  }

  bool note(const std::string& name, const asio::ip::address& server,
            const device::SearchList& search) {
    search_ = search;
    bool is_ours = false;
    for (const auto& [question, lookup] : under_way_) {
      if (std::ranges::count(search.forms_of(question.name), name) > 0) {
        Hosts& known = lookup->upstream;
        if (known.size() < kMostServers && std::ranges::count(known, server) == 0) {
          known.push_back(server);
        }
        upstream_ = known;
        is_ours = true;
      }
    }
    return is_ours;
  }

 private:
  struct Lookup {
    asio::steady_timer over;
    Answer answer;
    // The servers for which it has been seen at the device.
    Hosts upstream;
  };

  // Outlives the loop.
  struct Door {
    std::mutex mutex;
    bool is_open = true;
  };

  void start(const asio::any_io_executor& executor, const Question& question,
             const Hosts& servers) {
    std::thread([this, executor, question, servers, forms = search_.forms_of(question.name),
                 door = door_, embedder = Embedder::current()] {
      Embedder::adopt_thread(embedder);
      Answer answer;
      try {
        answer = servers.empty() ? resolve(question)
                                 : search_upstream(servers, forms, question.only_ipv6);
      } catch (const std::system_error&) {
        answer = std::nullopt;
      }
      if (const std::lock_guard lock(door->mutex); door->is_open) {
        asio::post(executor, [=, this] { finish(executor, question, answer, !servers.empty()); });
      }
    }).detach();
  }

  void finish(const asio::any_io_executor& executor, const Question& question, const Answer& answer,
              bool is_upstreams) {
    const std::shared_ptr<Lookup> lookup = under_way_.at(question);
    if (lookup->upstream.empty() && answer && std::ranges::any_of(*answer, is_made_up)) {
      lookup->upstream = upstream_;
    }
    if (!lookup->upstream.empty() && !is_upstreams) {
      start(executor, question, lookup->upstream);
      return;
    }
    under_way_.erase(question);
    lookup->answer = answer;
    lookup->over.cancel();
  }

  void shutdown() override {
    const std::lock_guard lock(door_->mutex);
    door_->is_open = false;
    under_way_.clear();
  }

  std::map<Question, std::shared_ptr<Lookup>> under_way_;
  // Those of the last lookup which was seen at the device, for answers from the service's cache.
  Hosts upstream_;
  device::SearchList search_;
  std::shared_ptr<Door> door_ = std::make_shared<Door>();
};

}  // namespace

void look_up(const asio::any_io_executor& executor, const Question& question,
             std::function<void(const Answer&)> found) {
  asio::use_service<Lookups>(asio::query(executor, asio::execution::context))
      .ask(executor, question, std::move(found));
}

bool note_query_at_device(const asio::any_io_executor& executor, const std::string& plain_name,
                          const asio::ip::address& server, const device::SearchList& search) {
  return asio::use_service<Lookups>(asio::query(executor, asio::execution::context))
      .note(plain_name, server, search);
}

}  // namespace refract::io
