#include "io/survey/socket_trial.hpp"

#include <future>

#include "cover/learn/plain_socket.hpp"
#include "io/survey/verdict.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

using cover::PlainSocket;

// One goes alone, so that a program which counts failed logins sees no more. The last shows
// whether the others have made the site shut its door.
constexpr std::array kAtOnce{1, 6, 1};
constexpr Duration kLongestAnswer = 60s;

PlainSocket::Finding play(const Site& site, const cover::Profile& profile) {
  TlsLink link(site);
  if (const auto failure = link.shake_hands()) {
    throw Error("cannot visit {}: {}", site.host, *failure);
  }
  crypto::Random random = system_random();
  PlainSocket socket(profile, 1us * link.info().tcpi_rtt, random, now());
  for (;;) {
    for (const Bytes& content : socket.poll(now())) {
      link.tls().write(content);
    }
    link.flush();
    if (socket.done()) {
      return socket.finding();
    }
    const bool awaits_site = socket.next_timer() == kNever;
    // Rounded up, since the link waits whole milliseconds.
    const Instant deadline = awaits_site ? now() + kLongestAnswer : socket.next_timer() + 1ms;
    if (const auto record = link.next_record(deadline)) {
      socket.handle_record(link.tls().handle_record(*record, now()), now());
    } else if (link.end() != TlsLink::End::kNone) {
      socket.handle_close(now());
    } else if (awaits_site) {
      return {.fault = "the site did not answer one"};
    }
  }
}

}  // namespace

std::optional<std::string> try_sockets(Site site, cover::Profile& profile) {
  if (!profile.has_sockets()) {
    return std::nullopt;
  }
  site.for_socket = true;
  std::vector<PlainSocket::Finding> findings;
  for (const int count : kAtOnce) {
    std::vector<std::future<PlainSocket::Finding>> playing(count);
    std::ranges::generate(playing, [&] {
      return std::async(std::launch::async, [&] { return play(site, profile); });
    });
    for (auto& each : playing) {
      findings.push_back(each.get());
    }
    if (const auto objection = cover::objection_to(findings)) {
      if (std::ranges::all_of(profile.recordings, &cover::Recording::socket)) {
        throw Unfit("it has only WebSockets, and plain ones would stand out: {}", *objection);
      }
      cover::drop_sockets(profile);
      return "its WebSockets were left out, since users' plain ones would stand out: " + *objection;
    }
  }
  profile.vetting.tried_sockets = true;
  return std::nullopt;
}

}  // namespace refract::io
