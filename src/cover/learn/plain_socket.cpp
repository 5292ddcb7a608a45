#include "cover/learn/plain_socket.hpp"

#include <fmt/format.h>

#include <cmath>

#include "cover/draw.hpp"

namespace refract::cover {
namespace {

// For a server's reaction, beyond the script's gap and the round trip.
constexpr Duration kSlack = 500ms;

Visit draw_socket(const Profile& profile, Duration round_trip, crypto::Random& random) {
  Seed seed = Seed::fresh(profile, false, random);
  while (!opens_socket(profile, seed)) {
    seed = Seed::fresh(profile, false, random);
  }
  return draw(profile, seed.with_round_trip(round_trip));
}

std::span<const Step> pushes_of(const Visit& visit) {
  const size_t first = std::min(visit.preamble + 1, visit.ending.server);
  return std::span(visit.steps.server).subspan(first, visit.ending.server - first);
}

}  // namespace

PlainSocket::PlainSocket(const Profile& profile, Duration round_trip, crypto::Random& random,
                         Instant start)
    : visitor_(profile, draw_socket(profile, round_trip, random), random, start),
      round_trip_(round_trip),
      start_(start) {}

void PlainSocket::handle_record(ByteView data, Instant now) {
  const bool was_leaving = visitor_.player().is_leaving();
  visitor_.handle_decoy_record(data, now);
  if (!was_leaving && visitor_.player().is_leaving()) {
    note_end_by_site(now);
  } else if (!data.empty() && std::exchange(is_open_, true)) {
    finding_.heard.records += 1;
    finding_.heard.bytes += static_cast<double>(data.size() + kRecordFrame);
    answer_due_ = kNever;
  }
}

void PlainSocket::handle_close(Instant now) {
  note_end_by_site(now);
  visitor_.handle_close(now);
}

void PlainSocket::note_end_by_site(Instant now) {
  const Duration scripted = std::min(visit().steps.client[visit().ending.client].nominal,
                                     visit().steps.server[visit().ending.server].nominal);
  if (!is_open_) {
    finding_.fault = "the site refused one";
  } else if (now - start_ < scripted * 9 / 10 - kSlack) {
    finding_.fault = fmt::format("the site closed one after {} s, where a visitor's lasts {} s",
                                 (now - start_) / 1s, scripted / 1s);
  }
}

Instant PlainSocket::next_timer() const {
  return std::min({visitor_.next_timer(), visitor_.patience_ends(), answer_due_});
}

void PlainSocket::await_answer_to(const Step& sent, Instant now) {
  const auto index = static_cast<uint32_t>(&sent - visit().steps.client.data());
  const auto parts = std::ranges::equal_range(visit().parts, index, {}, &Part::step);
  const std::span<const Step> pushes = pushes_of(visit());
  const auto answer = std::ranges::find(pushes, index + 1, &Step::after_peer);
  if (answer != pushes.end() && std::ranges::count(parts, Part::Kind::kMessage, &Part::kind) > 0) {
    answer_due_ = std::min(answer_due_, now + round_trip_ + answer->gap + kSlack);
  }
}

std::vector<Bytes> PlainSocket::poll(Instant now) {
  if (answer_due_ <= now) {
    finding_.fault = "the site answers its visitors' messages, and a plain visit can send none";
  }
  visitor_.handle_timer(now);
  std::vector<Bytes> records;
  while (const auto write = done() ? std::nullopt : visitor_.poll(now)) {
    for (const Step& step : write->steps) {
      if (step.action == Action::kRecord) {
        records.push_back(visitor_.content(step).bytes);
        await_answer_to(step, now);
      }
    }
  }
  if (done()) {
    finding_.scripted = {};
    for (const Step& step : pushes_of(visit())) {
      if (step.nominal <= now - start_) {
        finding_.scripted.records += 1;
        finding_.scripted.bytes += step.size;
      }
    }
  }
  return records;
}

bool PlainSocket::done() const { return !finding_.fault.empty() || visitor_.player().done(); }

std::optional<std::string> objection_to(std::span<const PlainSocket::Finding> findings) {
  PlainSocket::Pushed scripted;
  PlainSocket::Pushed heard;
  for (const PlainSocket::Finding& finding : findings) {
    if (!finding.fault.empty()) {
      return finding.fault;
    }
    scripted = {scripted.records + finding.scripted.records,
                scripted.bytes + finding.scripted.bytes};
    heard = {heard.records + finding.heard.records, heard.bytes + finding.heard.bytes};
  }
  // A fifth, and what chance makes of so few pushes.
  const double leeway = 0.2 + 2 / std::sqrt(1 + std::max(scripted.records, heard.records));
  const auto differ = [&](double a, double b) { return std::abs(a - b) > leeway * std::max(a, b); };
  if (differ(scripted.records, heard.records) || differ(scripted.bytes, heard.bytes)) {
    return fmt::format(
        "the site sent them {} bytes in {} records, where its visitors get {} bytes in {}",
        heard.bytes, heard.records, scripted.bytes, scripted.records);
  }
  return std::nullopt;
}

void drop_sockets(Profile& profile) {
  std::erase_if(profile.recordings, [](const Recording& each) { return each.socket; });
  profile = Profile::parse(profile.store());
}

}  // namespace refract::cover
