#include "io/survey/measuring.hpp"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <future>
#include <thread>

#include "cover/learn/measurer.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

// As many as any decoy must allow.
constexpr size_t kConnections = 3;
constexpr Duration kLongestAnswer = 2min;

struct Connection {
  Connection(const Site& site, const cover::Profile& profile) : link(site), measurer(profile) {
    if (const auto failure = link.shake_hands()) {
      throw Error("cannot visit {}: {}", site.host, *failure);
    }
  }

  void send(const Bytes& bytes) {
    if (!bytes.empty()) {
      link.tls().write(bytes);
      link.flush();
    }
  }

  // False if the server has broken off.
  bool fetch(const std::string& target) {
    send(measurer.ask(target));
    for (const Instant deadline = now() + kLongestAnswer;
         !measurer.is_answered() && !measurer.is_too_large();) {
      const auto record = link.next_record(deadline);
      if (!record) {
        return false;
      }
      send(measurer.handle(link.tls().handle_record(*record, now())));
    }
    return true;
  }

  TlsLink link;
  cover::Measurer measurer;
};

std::optional<cover::Item> fetch(const Site& site, const cover::Profile& profile,
                                 const std::string& target, std::optional<Connection>& open) {
  site.before_contact();
  // A server may close a connection that it has kept.
  if ((!open || open->measurer.is_worn() || !open->fetch(target)) &&
      !open.emplace(site, profile).fetch(target)) {
    throw Error("{} broke off its answer for {}", site.host, target);
  }
  if (const unsigned status = open->measurer.status(); status == 429 || status >= 500) {
    throw Error("{} answers with status {} for {}; try later, or with a longer --pause", site.host,
                status, target);
  }
  return open->measurer.item();
}

}  // namespace

cover::Inventory measure(const Site& site, const cover::Profile& profile,
                         std::span<const std::string> targets, Duration pause) {
  std::vector<std::optional<cover::Item>> items(targets.size());
  std::atomic<size_t> next = 0;
  const auto work = [&](size_t number) {
    // One that fails stops the others.
    const absl::Cleanup stop = [&] { next = targets.size(); };
    std::optional<Connection> open;
    Instant due = now() + pause * number;
    for (size_t i = next++; i < targets.size(); i = next++) {
      std::this_thread::sleep_for(due - now());
      due = now() + pause * kConnections;
      items[i] = fetch(site, profile, targets[i], open);
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() < kConnections) {
    workers.push_back(std::async(std::launch::async, work, workers.size()));
  }
  std::ranges::for_each(workers, &std::future<void>::get);
  cover::Inventory inventory;
  for (std::optional<cover::Item>& item : items) {
    if (item) {
      inventory.push_back(std::move(*item));
    }
  }
  return inventory;
}

}  // namespace refract::io
