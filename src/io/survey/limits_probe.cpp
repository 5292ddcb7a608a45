#include "io/survey/limits_probe.hpp"

#include <future>
#include <thread>

#include "cover/draw.hpp"
#include "cover/visitor.hpp"
#include "io/survey/mtu_trial.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

using cover::Side;

// Within this of the close, a record belongs to the server's parting.
constexpr Duration kLongestParting = 3s;
// For a server's reaction, beyond the round trip.
constexpr Duration kReaction = 100ms;
constexpr uint8_t kMostOddRecords = 40;
constexpr Duration kLongestAnswer = 60s;
constexpr Duration kLongestVisit = 5min;
// One that lasts so long fails the probe: see TlsLink::keep_alive.
constexpr Duration kLongestOutage = 5s;

struct DrawnVisit : cover::Visit {
  // Its real client left before every answer was whole.
  bool is_abandoned = false;
};

struct Heard {
  Instant at;
  uint16_t size = 0;
};

void establish(TlsLink& link, const Site& site) {
  if (const auto failure = link.shake_hands()) {
    throw Error("cannot visit {}: {}", site.host, *failure);
  }
}

std::vector<Heard> listen(TlsLink& link, Duration span) {
  std::vector<Heard> heard;
  const Instant deadline = now() + span;
  while (const auto record = link.next_record(deadline)) {
    heard.push_back({now(), static_cast<uint16_t>(record->size())});
  }
  return heard;
}

// The link has just ended.
cover::Parting parting_of(const TlsLink& link, std::span<const Heard> last) {
  cover::Parting parting{.records = {}, .resets = link.end() == TlsLink::End::kReset};
  for (const Heard& record : last.first(std::min(last.size(), cover::Limits::kMostRecords))) {
    parting.records.push_back(
        std::clamp<uint16_t>(record.size, cover::kAlertSize, cover::kMaxRecordSize));
    parting.linger_ms = (now() - record.at) / 1ms;
  }
  // A shorter gap may be the path's.
  constexpr Duration kLeastPause = 50ms;
  for (size_t i = 1; i < parting.records.size(); ++i) {
    if (const Duration pause = last[i].at - last[i - 1].at; pause >= kLeastPause) {
      parting.pauses_ms.resize(i);
      parting.pauses_ms.back() = pause / 1ms;
    }
  }
  return parting;
}

// Sends the client's first `steps` without their pauses. It then awaits the answers that are owed,
// unless its real client did not: an event stream never ends.
void play(TlsLink& link, const cover::Profile& profile, const DrawnVisit& visit, size_t steps) {
  crypto::Random random = system_random();
  cover::Visitor visitor(profile, visit, random, now());
  const Instant deadline = now() + kLongestVisit;
  size_t requests = 0;
  for (;;) {
    const bool done = visitor.player().position(Side::kClient) >= steps;
    if (const auto write = done ? std::nullopt : visitor.poll(kNever)) {
      for (const cover::Step& step : write->steps) {
        if (step.action == cover::Action::kRecord &&
            &step < visitor.player().visit().steps.client.data() + steps) {
          const cover::Visitor::Content content = visitor.content(step);
          requests += content.requests;
          link.tls().write(content.bytes);
        }
      }
      link.flush();
    } else if (done && (visit.is_abandoned || visitor.responses() >= requests)) {
      return;
    } else if (const auto record = link.next_record(std::min(now() + kLongestAnswer, deadline))) {
      visitor.handle_decoy_record(link.tls().handle_record(*record, now()), now());
    } else {
      throw Error("{} broke off a visit of its profile", profile.host);
    }
  }
}

// Whether the server, which has sent its FIN, takes a byte after that silence. A closed socket
// answers with a reset.
bool reads_after(TlsLink& link, Duration silence) {
  constexpr uint8_t kCloseWait = 8;
  std::this_thread::sleep_for(silence);
  link.send(Bytes{static_cast<uint8_t>(tls::ContentType::kApplicationData)});
  for (const Instant deadline = now() + kLongestOutage; now() < deadline;) {
    std::this_thread::sleep_for(kReaction);
    if (const tcp_info info = link.present_info();
        info.tcpi_state != kCloseWait || info.tcpi_unacked == 0) {
      return info.tcpi_state == kCloseWait;
    }
  }
  return false;
}

// Each byte prolongs that wait, so it cannot be measured. This tells the usual ones apart: Apache
// waits 2 or 30 s, and nginx 5.
uint16_t reads_on_ms(TlsLink& link, Duration patience) {
  Duration least{};
  for (const auto& [silence, wait] : {std::pair{300ms, 2s}, {3000ms, 5s}, {6000ms, 30s}}) {
    if (link.end() != TlsLink::End::kFin || silence > patience || !reads_after(link, silence)) {
      break;
    }
    least = wait;
  }
  return least / 1ms;
}

uint16_t try_close(const Site& site, const cover::Profile& profile, const DrawnVisit& visit,
                   Duration patience) {
  TlsLink link(site);
  establish(link, site);
  play(link, profile, visit, visit.ending.client);
  link.tls().close();
  link.flush();
  listen(link, kLongestParting);
  return reads_on_ms(link, patience);
}

// Nothing if the timer outlasts `patience`.
std::optional<cover::Timeout> try_timeout(const Site& site, const cover::Profile& profile,
                                          const DrawnVisit& visit, size_t steps,
                                          Duration patience) {
  TlsLink link(site);
  establish(link, site);
  play(link, profile, visit, steps);
  Instant silent_since = now();
  link.keep_alive();
  std::vector<Heard> heard = listen(link, patience);
  // Silence counts only if the server is heard after it.
  for (const Instant waited = now();
       link.end() == TlsLink::End::kNone && link.unheard_for() >= now() - waited;) {
    std::ranges::copy(listen(link, kReaction), std::back_inserter(heard));
  }
  if (link.end() == TlsLink::End::kNone) {
    return std::nullopt;
  }
  const auto last = std::ranges::upper_bound(heard, now() - kLongestParting, {}, &Heard::at);
  silent_since = last == heard.begin() ? silent_since : (last - 1)->at;
  const Instant gave_up = last == heard.end() ? now() : last->at;
  cover::Parting parting = parting_of(link, {last, heard.end()});
  parting.reads_on_ms = reads_on_ms(link, patience);
  return cover::Timeout{static_cast<uint32_t>((gave_up - silent_since) / 1ms), parting};
}

// Any box on the way can send a reset, so one counts only if it comes again at the same time.
std::optional<cover::Timeout> probe_timeout(const Site& site, const cover::Profile& profile,
                                            const DrawnVisit& visit, size_t steps,
                                            Duration patience) {
  auto first = try_timeout(site, profile, visit, steps, patience);
  if (first && first->parting.resets && first->parting.records.empty()) {
    const auto again = try_timeout(site, profile, visit, steps, patience + kLongestParting);
    if (!again || std::chrono::abs(again->ms * 1ms - first->ms * 1ms) > kLongestParting) {
      throw Error("a silent connection to {} was reset after {:.1f} s, and the next was not",
                  site.host, first->ms / 1e3);
    }
  }
  return first;
}

using IdleTimeout = std::shared_future<std::optional<cover::Timeout>>;

bool is_over(const IdleTimeout& wait) { return wait.wait_for(0s) == std::future_status::ready; }

// The silence that the server's first TCP keep-alive ends, which a loss or a delay of ours can only
// lengthen. A later one may be a repeat, which a lost answer draws sooner. On a connection of its
// own, where no keep-alive of ours draws an answer.
// Zero if none comes though two of the profile's were due, and nothing if there is no telling.
std::optional<std::chrono::seconds> try_keepalive(const Site& site, const cover::Profile& profile,
                                                  const DrawnVisit& visit, Duration patience,
                                                  const IdleTimeout& idle) {
  constexpr uint8_t kEstablished = 1;
  TlsLink link(site);
  establish(link, site);
  play(link, profile, visit, visit.ending.client);
  bool is_overdue = false;
  Instant looked = now();
  Instant silent_since = looked - link.unheard_for();
  const Instant deadline = looked + patience;
  for (tcp_info was = link.present_info(); looked < deadline;) {
    if (is_over(idle)) {
      // Throws if the way to the server has failed, which this connection would not notice.
      idle.get();
    }
    listen(link, kReaction);
    const Instant looked_before = std::exchange(looked, now());
    const tcp_info is = link.present_info();
    if (is.tcpi_state != kEstablished) {
      break;
    }
    if (is.tcpi_segs_in != was.tcpi_segs_in) {
      const auto silence = std::chrono::floor<std::chrono::seconds>(now() - silent_since);
      // A FIN behind a lost record has no data either, but comes out of order.
      const bool is_bare = is.tcpi_data_segs_in == was.tcpi_data_segs_in &&
                           is.tcpi_rcv_ooopack == was.tcpi_rcv_ooopack;
      if (is_bare && was.tcpi_unacked == 0 && silence > 0s) {
        return silence;
      }
      silent_since = looked_before;
    }
    is_overdue = is_overdue || looked - silent_since > 2 * profile.habits.keepalive + 1s;
    was = is;
  }
  return is_overdue ? std::optional(0s) : std::nullopt;
}

// The shortest silence that any try saw ended. Zero only if every try says so.
std::optional<std::chrono::seconds> keepalive_of(
    std::span<const std::optional<std::chrono::seconds>> tries) {
  // An empty optional is less than zero.
  auto least = std::ranges::min(tries);
  for (const auto& silence : tries) {
    if (silence > 0s && (least <= 0s || silence < least)) {
      least = silence;
    }
  }
  return least;
}

cover::Tolerance try_tolerance(const Site& site, const cover::Profile& profile,
                               const DrawnVisit& visit, cover::Oddity oddity) {
  TlsLink link(site);
  establish(link, site);
  play(link, profile, visit, visit.first_request());
  const Duration reaction = kReaction + 2us * link.info().tcpi_rtt;
  listen(link, 2 * reaction);
  for (uint8_t ignored = 0; ignored < kMostOddRecords; ++ignored) {
    link.send(example_of(oddity));
    std::vector<Heard> heard = listen(link, reaction);
    if (!heard.empty()) {
      std::ranges::copy(listen(link, kLongestParting), std::back_inserter(heard));
    }
    if (link.end() != TlsLink::End::kNone) {
      return {ignored, parting_of(link, heard)};
    }
  }
  return {UINT8_MAX};
}

// A reaction that a lost packet or a busy server delays passes for one more record ignored.
cover::Tolerance probe_tolerance(const Site& site, const cover::Profile& profile,
                                 const DrawnVisit& visit, cover::Oddity oddity) {
  constexpr int kTries = 3;
  cover::Tolerance least = try_tolerance(site, profile, visit, oddity);
  for (int tries = 1; tries < kTries && least.ignored > 0; ++tries) {
    least = std::ranges::min(least, try_tolerance(site, profile, visit, oddity), {},
                             &cover::Tolerance::ignored);
  }
  return least;
}

// One that is answered in full, if there is any: only then does the server's idle timer run. Of a
// socket only the upgrade is made.
DrawnVisit draw_for_probe(const cover::Profile& profile) {
  constexpr int kTries = 1000;
  crypto::Random random = system_random();
  cover::Seed seed = cover::Seed::fresh(profile, false, random);
  for (int tries = 1;
       tries < kTries && (outline_of(profile, seed).abandoned || opens_socket(profile, seed));
       ++tries) {
    seed = cover::Seed::fresh(profile, false, random);
  }
  DrawnVisit visit{draw(profile, seed), outline_of(profile, seed).abandoned.has_value()};
  visit.ending.client = visit.socket ? visit.first_request() + 1 : visit.ending.client;
  return visit;
}

// A long timer fires late by up to an eighth.
Duration slack_of(const cover::Timeout& usual) { return kLongestParting + usual.ms * 1ms / 8; }

}  // namespace

bool is_alike(Duration seen, const cover::Timeout& usual) {
  return std::chrono::abs(seen - usual.ms * 1ms) <= slack_of(usual);
}

bool keeps_idle_timeout(Site site, const cover::Profile& profile, Duration patience) {
  const DrawnVisit visit = draw_for_probe(profile);
  site.for_socket = visit.socket;
  const cover::Timeout& usual = profile.limits.idle;
  const Duration latest = usual.ms * 1ms + slack_of(usual);
  const auto idle =
      probe_timeout(site, profile, visit, visit.ending.client, std::min(patience, latest));
  return idle ? is_alike(idle->ms * 1ms, usual) : patience < latest;
}

void probe_limits(Site site, cover::Profile& profile, Duration patience) {
  const DrawnVisit visit = draw_for_probe(profile);
  site.for_socket = visit.socket;
  const auto time = [&](size_t steps) {
    return std::async(std::launch::async,
                      [&, steps] { return probe_timeout(site, profile, visit, steps, patience); });
  };
  const auto body = std::ranges::find(visit.parts, cover::Part::Kind::kBody, &cover::Part::kind);
  const std::shared_future idle = time(visit.ending.client).share();
  auto unfinished = body == visit.parts.end() ? decltype(time(0))() : time(body->step);
  const auto watch = [&, idle] { return try_keepalive(site, profile, visit, patience, idle); };
  const Instant began = now();
  auto first_watch = std::async(std::launch::async, watch);
  // A short wait says little, and must not make a relay hang up sooner than servers do.
  const auto beyond_patience = [&](const cover::Timeout& usual) {
    return cover::Timeout{static_cast<uint32_t>(
        std::clamp<int64_t>(3 * patience / 1ms, usual.ms, cover::Limits::kLongestMs))};
  };

  cover::Limits limits;
  for (size_t odd = 0; odd < cover::kOddities; ++odd) {
    limits.odd[odd] = probe_tolerance(site, profile, visit, static_cast<cover::Oddity>(odd));
  }
  limits.reads_on_ms = try_close(site, profile, visit, patience);
  const std::optional<bool> probes_mtu = try_black_hole(site, patience);
  // The first keep-alive may be lost. This watch takes the odd records' place among our
  // connections, and begins so much later that one outage does not hit both.
  first_watch.wait_for(began + kLongestOutage - now());
  std::vector keepalives{watch()};
  // A long timer fires late by up to a step of the server's timer wheel, and least so if it is set
  // just after another has fired.
  if (keepalives.back() > 0s && !is_over(idle)) {
    keepalives.push_back(watch());
  }
  keepalives.push_back(first_watch.get());
  limits.idle = idle.get().value_or(beyond_patience(limits.idle));
  limits.unfinished = unfinished.valid()
                          ? unfinished.get().value_or(beyond_patience(limits.unfinished))
                          : limits.idle;
  limits.idle.ms += limits.is_probed() ? 0 : 1;
  profile.habits.keepalive = keepalive_of(keepalives).value_or(profile.habits.keepalive);
  profile.habits.probes_mtu = probes_mtu.value_or(profile.habits.probes_mtu);
  profile.limits = limits;
}

}  // namespace refract::io
