#include "io/relay/resolver.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_join.h>
#include <arpa/nameser.h>
#include <netdb.h>

#include "io/relay/descriptor_limit.hpp"
#include "io/relay/dns_answer.hpp"
#include "io/station/boot_clock.hpp"
#include "io/station/socket_address.hpp"

namespace refract::io {
namespace {

constexpr size_t kMostQueries = 1 << 14;
// Beyond so many, answers are not kept.
constexpr size_t kMostNames = 2 * kMostQueries;
// Long enough for one page's connections, and too short to tell a user much about the others.
constexpr Duration kAnswerLife = 5s;
constexpr Duration kTick = 250ms;
// How long one family's addresses wait for the other's. That gets all of its tries, unless these
// are of IPv4, the host has a way to them, and the asker can do without IPv6.
constexpr Duration kShortWait = 50ms;
constexpr Duration kLongWait = 8s;
constexpr size_t kMostChannels = 64;
// A channel reads the system's list of servers, and orders its servers, only when it is made.
constexpr Duration kChannelLife = 5s;

constexpr std::array kNoSuchName{ARES_ENOTFOUND, ARES_ENODATA, ARES_EBADNAME, ARES_ENONAME};

void check(int status) {
  if (status != ARES_SUCCESS) {
    throw Error("cannot set up name resolution: {}", ares_strerror(status));
  }
}

std::optional<IpAddress> in_hosts_file(ares_channel channel, const std::string& name, int family) {
  hostent* host = nullptr;
  if (ares_gethostbyname_file(channel, name.c_str(), family, &host) != ARES_SUCCESS) {
    return std::nullopt;
  }
  const auto address =
      IpAddress::from_bytes(as_bytes(std::string_view(host->h_addr_list[0], host->h_length)));
  ares_free_hostent(host);
  return address;
}

std::vector<Endpoint> servers_of(ares_channel channel) {
  ares_addr_port_node* list = nullptr;
  check(ares_get_servers_ports(channel, &list));
  std::vector<Endpoint> servers;
  for (const ares_addr_port_node* each = list; each != nullptr; each = each->next) {
    const ByteView raw(reinterpret_cast<const uint8_t*>(&each->addr),
                       each->family == AF_INET ? 4 : 16);
    servers.push_back(
        {IpAddress::from_bytes(raw),
         static_cast<uint16_t>(each->udp_port != 0 ? each->udp_port : NS_DEFAULTPORT)});
  }
  ares_free_data(list);
  return servers;
}

}  // namespace

// It is in one list at most: its name's, and then the resolver's list of those answered.
class Resolver::Waiter final : public relay::Lookup {
 public:
  Waiter(Listener& listener, Waiters& list)
      : listener_(listener), list_(&list), place_(list.insert(list.end(), this)) {}
  ~Waiter() override { leave(); }

  void answer(const Answer& given, Waiters& answered) {
    answer_ = given;
    answered.splice(answered.end(), *std::exchange(list_, &answered), place_);
  }

  [[nodiscard]] bool is_partial() const override { return answer_.is_partial; }

  void deliver(Instant now) {
    leave();
    // The listener may destroy this.
    const Answer given{answer_.kind, std::move(answer_.addresses)};
    if (given.kind == Answer::Kind::kAddresses) {
      listener_.handle_addresses(given.addresses, now);
    } else if (given.kind == Answer::Kind::kUnanswered) {
      listener_.handle_no_answer(now);
    } else {
      listener_.handle_shortage(now);
    }
  }

 private:
  void leave() {
    if (list_ != nullptr) {
      std::exchange(list_, nullptr)->erase(place_);
    }
  }

  Listener& listener_;
  Waiters* list_;
  Waiters::iterator place_;
  Answer answer_;
};

// c-ares sends all of a channel's open queries from one port, and closes it when they are over. So
// each query has a channel to itself, and a forger has to guess its port as well as its id.
class Resolver::Channel final : private Poller::Watcher {
 public:
  Channel(Poller& poller, const std::vector<Endpoint>& servers, const relay::RecentFailures& silent)
      : poller_(poller) {
    // No search domains: a user's "intranet" must not become the carrier's.
    ares_options options{.timeout = 1000,
                         .tries = 3,
                         .sock_state_cb = handle_socket_state,
                         .sock_state_cb_data = this};
    ares_channel channel = nullptr;
    check(ares_init_options(&channel, &options,
                            ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_DOMAINS |
                                ARES_OPT_SOCK_STATE_CB | ARES_OPT_NOROTATE));
    channel_.reset(channel);
    ares_set_socket_configure_callback(
        channel, [](int fd, int /*type*/, void* /*data*/) { return is_for_users(fd) ? 0 : -1; },
        nullptr);
    servers_ = servers.empty() ? servers_of(channel) : servers;
    std::ranges::stable_partition(
        servers_, [&](const Endpoint& server) { return !silent.contains(server, boot_now()); });
    const auto text = [](std::string* out, const Endpoint& server) { *out += server.to_string(); };
    check(ares_set_servers_ports_csv(channel, absl::StrJoin(servers_, ",", text).c_str()));
  }

  [[nodiscard]] const std::vector<Endpoint>& servers() const { return servers_; }
  // The server whose answer is being handled. c-ares does not say.
  [[nodiscard]] std::optional<Endpoint> answerer() const {
    SocketAddress peer;
    socklen_t size = sizeof peer;
    return getpeername(reading_, &peer.any, &size) == 0 ? std::optional(peer.endpoint())
                                                        : std::nullopt;
  }

  [[nodiscard]] ares_channel get() const { return channel_.get(); }

  size_t queries = 0;
  // Its servers have been replaced.
  bool is_outdated = false;

 private:
  static void handle_socket_state(void* channel, int fd, int readable, int writable) {
    Channel& self = *static_cast<Channel*>(channel);
    const uint32_t events = (readable != 0 ? EPOLLIN : 0U) | (writable != 0 ? EPOLLOUT : 0U);
    if (events == 0) {
      self.poller_.forget(fd);
    } else {
      self.poller_.watch(fd, events, self);
    }
  }

  void handle_events(int fd, uint32_t events, Instant /*now*/) override {
    reading_ = (events & ~EPOLLOUT) != 0 ? fd : ARES_SOCKET_BAD;
    ares_process_fd(get(), reading_, (events & EPOLLOUT) != 0 ? fd : ARES_SOCKET_BAD);
    reading_ = ARES_SOCKET_BAD;
  }

  Poller& poller_;
  std::vector<Endpoint> servers_;
  int reading_ = ARES_SOCKET_BAD;
  std::unique_ptr<ares_channeldata, decltype(&ares_destroy)> channel_{nullptr, ares_destroy};
};

Resolver::Resolver(Poller& poller, std::function<bool(const IpAddress&)> has_way_to)
    : poller_(poller), has_way_to_(std::move(has_way_to)) {}

// A channel answers its open queries as it goes, so it goes before them.
Resolver::~Resolver() { channels_.clear(); }

void Resolver::set_servers(std::vector<Endpoint> servers) {
  if (servers != servers_ || servers.empty()) {
    outdate_channels();
  }
  servers_ = std::move(servers);
}

void Resolver::outdate_channels() {
  for (const auto& channel : channels_) {
    channel->is_outdated = true;
  }
}

Resolver::Channel& Resolver::free_channel() {
  std::erase_if(channels_,
                [](const auto& channel) { return channel->is_outdated && channel->queries == 0; });
  // The outdated ones come first.
  const auto current = std::ranges::subrange(
      std::ranges::find(channels_, false, &Channel::is_outdated), channels_.end());
  const auto least = std::ranges::min_element(current, {}, &Channel::queries);
  if (least != current.end() && ((*least)->queries == 0 || current.size() == kMostChannels)) {
    return **least;
  }
  return *channels_.emplace_back(std::make_unique<Channel>(poller_, servers_, silent_servers_));
}

std::unique_ptr<relay::Lookup> Resolver::resolve(std::string_view name,
                                                 relay::Lookup::Listener& listener) {
  const std::string key(name);
  Name& entry = names_[{key, listener.needs_ipv6()}];
  if (entry.expires <= std::max(boot_now(), failed_at_ + kAnswerLife)) {
    if (queries_.size() >= kMostQueries && !drop_unwanted()) {
      return std::make_unique<Waiter>(listener, answered_);
    }
    try {
      queries_.push_back({*this, free_channel(), key, &entry, listener.needs_ipv6()});
    } catch (const Error&) {
      // Out of descriptors, most likely.
      return std::make_unique<Waiter>(listener, answered_);
    }
    ++queries_.back().channel.queries;
    entry.expires = kNever;
    ask(queries_.back());
  }
  auto waiter = std::make_unique<Waiter>(listener, entry.waiters);
  if (entry.expires != kNever) {
    waiter->answer(entry.answer, answered_);
  }
  return waiter;
}

void Resolver::ask(Query& query) {
  query.addresses.clear();
  query.open = 2;
  query.is_unanswered = false;
  query.due = kNever;
  for (const auto& [family, type] : {std::pair{AF_INET, ns_t_a}, {AF_INET6, ns_t_aaaa}}) {
    if (const auto listed = in_hosts_file(query.channel.get(), query.text, family)) {
      query.handle_addresses(std::vector{*listed});
    } else {
      // c-ares's own parser refuses some aliases, and takes 20 ms for a long answer.
      ares_query(query.channel.get(), query.text.c_str(), ns_c_in, type, handle_answer, &query);
    }
  }
}

// Queries whose streams have gone are bounded by no tunnel's limit, so they must not keep others
// out. c-ares cancels only a whole channel, whose other queries are then asked again.
bool Resolver::drop_unwanted() {
  absl::flat_hash_map<Channel*, size_t> unwanted;
  for (const Query& query : queries_) {
    unwanted[&query.channel] += query.is_wanted() ? 0 : 1;
  }
  const auto [channel, count] =
      *std::ranges::max_element(unwanted, {}, [](const auto& each) { return each.second; });
  if (2 * count < channel->queries) {
    return false;
  }
  ares_cancel(channel->get());
  std::erase_if(queries_, [&](Query& query) {
    if (&query.channel != channel) {
      return false;
    }
    if (query.is_wanted()) {
      ask(query);
      return false;
    }
    if (query.name != nullptr) {
      query.name->expires = Instant();
    }
    --channel->queries;
    return true;
  });
  return true;
}

void Resolver::handle_answer(void* query, int status, int timeouts, unsigned char* answer,
                             int size) {
  std::optional<std::vector<IpAddress>> found;
  if (status == ARES_SUCCESS) {
    found = addresses_in(MutableBytes(answer, size));
  } else if (std::ranges::count(kNoSuchName, status) > 0) {
    found.emplace();
  }
  Query& asked = *static_cast<Query*>(query);
  if (found && timeouts > 0) {
    asked.resolver.note_answer_after_timeout(asked.channel);
  }
  asked.handle_addresses(found);
}

// A name that no server answers shows nothing of any of them.
void Resolver::note_answer_after_timeout(const Channel& channel) {
  const auto answerer =
      std::find(channel.servers().begin(), channel.servers().end(), channel.answerer());
  if (answerer != channel.servers().begin() && answerer != channel.servers().end()) {
    std::for_each(channel.servers().begin(), answerer,
                  [&](const Endpoint& server) { silent_servers_.note(server, boot_now()); });
    silent_servers_.forget(*answerer);
    outdate_channels();
  }
}

void Resolver::Query::handle_addresses(const std::optional<std::vector<IpAddress>>& found) {
  if (found) {
    addresses.insert(addresses.end(), found->begin(), found->end());
    std::ranges::stable_partition(addresses, &IpAddress::is_v4);
  }
  is_unanswered |= !found;
  if (--open == 0) {
    due = Instant();
  } else if (!addresses.empty()) {
    const bool will_do =
        addresses.front().is_v4() && !needs_ipv6 && resolver.has_way_to_(addresses.front());
    due = boot_now() + (will_do ? kShortWait : kLongWait);
  }
  resolver.next_due_ = std::min(resolver.next_due_, due);
}

void Resolver::finish_queries(Instant now) {
  for (Query& query : queries_) {
    if (query.due > now || query.name == nullptr) {
      continue;
    }
    Name& name = *std::exchange(query.name, nullptr);
    name.answer = {Answer::Kind::kAddresses, query.addresses, query.open > 0};
    name.expires = now + (query.addresses.empty() || names_.size() > kMostNames ? 0s : kAnswerLife);
    if (query.addresses.empty() && query.is_unanswered) {
      name.answer.kind =
          has_descriptor_for_users() ? Answer::Kind::kUnanswered : Answer::Kind::kNotAsked;
      failed_at_ = now;
    }
    while (!name.waiters.empty()) {
      name.waiters.front()->answer(name.answer, answered_);
    }
    query.due = kNever;
    if (query.open > 0 && query.channel.queries == 1) {
      ares_cancel(query.channel.get());
    }
  }
  next_due_ = kNever;
  std::erase_if(queries_, [this](const Query& query) {
    query.channel.queries -= query.open == 0 ? 1 : 0;
    next_due_ = std::min(next_due_, query.open == 0 ? kNever : query.due);
    return query.open == 0;
  });
}

void Resolver::handle_timer(Instant now) {
  if (now >= servers_expire_) {
    servers_expire_ = now + kChannelLife;
    outdate_channels();
  }
  if (now >= next_tick_) {
    next_tick_ = now + kTick;
    for (const auto& channel : channels_) {
      if (channel->queries > 0) {
        ares_process_fd(channel->get(), ARES_SOCKET_BAD, ARES_SOCKET_BAD);
      }
    }
    absl::erase_if(names_, [&](const auto& name) { return name.second.expires <= now; });
    if (names_.empty() && queries_.empty() && channels_.size() > 1) {
      channels_.erase(channels_.begin(), channels_.end() - 1);
    }
  }
  if (now >= next_due_) {
    finish_queries(now);
  }
  while (!answered_.empty()) {
    answered_.front()->deliver(now);
  }
}

Instant Resolver::next_timer() const {
  return answered_.empty() ? std::min(next_tick_, next_due_) : Instant();
}

}  // namespace refract::io
