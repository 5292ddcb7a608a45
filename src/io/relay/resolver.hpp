#pragma once

#include <absl/container/node_hash_map.h>
#include <ares.h>

#include <functional>
#include <list>
#include <optional>

#include "io/relay/poller.hpp"
#include "relay/egress/egress.hpp"

namespace refract::io {

// One shard's name resolution, through c-ares. Lookups of one name share one query, and its answer
// for a few seconds. Names are held in memory only. Servers are asked in their listed order, but
// those that have lately been silent last.
class Resolver final {
 public:
  Resolver(Poller& poller, std::function<bool(const IpAddress&)> has_way_to);
  ~Resolver();

  // Empty for the system's, which it follows within 5 s. Open queries go on with the old ones.
  void set_servers(std::vector<Endpoint> servers);

  std::unique_ptr<relay::Lookup> resolve(std::string_view name, relay::Lookup::Listener& listener);

  // Calls the listeners whose answers are in, and handles timeouts.
  void handle_timer(Instant now);
  [[nodiscard]] Instant next_timer() const;

  // Each takes 74 KB. One is kept once no name is.
  [[nodiscard]] size_t channel_count() const { return channels_.size(); }

 private:
  class Channel;
  class Waiter;
  using Waiters = std::list<Waiter*>;
  struct Answer {
    enum class Kind : uint8_t { kNotAsked, kUnanswered, kAddresses };

    Kind kind = Kind::kNotAsked;
    std::vector<IpAddress> addresses;
    bool is_partial = false;
  };

  struct Name {
    Answer answer;
    // kNever while the query is open.
    Instant expires;
    Waiters waiters;
  };

  // Asks for A and AAAA apart, since some servers never answer one of them.
  struct Query {
    Resolver& resolver;
    Channel& channel;
    std::string text;
    // Null once it has been answered.
    Name* name;
    bool needs_ipv6;
    std::vector<IpAddress> addresses;
    int open = 0;
    // For one family at least.
    bool is_unanswered = false;
    // When to answer with what there is.
    Instant due = kNever;

    [[nodiscard]] bool is_wanted() const { return name != nullptr && !name->waiters.empty(); }
    // Of one family. Nothing if no server has said whether it has any.
    void handle_addresses(const std::optional<std::vector<IpAddress>>& found);
  };

  static void ask(Query& query);
  // False if most queries are wanted.
  bool drop_unwanted();
  static void handle_answer(void* query, int status, int timeouts, unsigned char* answer, int size);
  void note_answer_after_timeout(const Channel& channel);
  void outdate_channels();
  Channel& free_channel();
  void finish_queries(Instant now);

  Poller& poller_;
  std::function<bool(const IpAddress&)> has_way_to_;
  std::vector<std::unique_ptr<Channel>> channels_;
  std::vector<Endpoint> servers_;
  relay::RecentFailures silent_servers_;
  // By text, and by whether IPv6 is needed.
  absl::node_hash_map<std::pair<std::string, bool>, Name> names_;
  std::list<Query> queries_;
  Waiters answered_;
  Instant next_due_ = kNever;
  // When a query last went unanswered. Older answers would hide a dead server.
  Instant failed_at_ = Instant::min();
  Instant next_tick_;
  Instant servers_expire_;
};

}  // namespace refract::io
