#include "cover/learn/learner.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "cover/learn/cutter.hpp"
#include "cover/learn/redaction.hpp"
#include "cover/learn/sockets.hpp"
#include "cover/learn/update_finder.hpp"
#include "cover/request_writer.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

std::vector<std::string> warnings_about(const Cutter& cutter, const std::string& tcp_obstacle) {
  std::vector<std::string> warnings;
  if (!tcp_obstacle.empty()) {
    warnings.push_back("a relay cannot pass for this server's TCP: " + tcp_obstacle);
  }
  if (const size_t percent = 100 * cutter.without_room() / cutter.size();
      percent > kNegligiblePercent) {
    warnings.push_back(
        fmt::format("{}% of first requests are too short for an offer, and would grow; capture a "
                    "browser, or a program whose cookies and minor fields take {} bytes or more",
                    percent, kOfferRoom));
  }
  return warnings;
}

// A secret in a path cannot be masked, since a plain visit has to ask for files that exist. So its
// visit is left out, rarest kinds first, as far as their absence is negligible. What more visitors
// ask for is how the site names its pages and files. Returns how many were left out.
size_t drop_rare_random_paths(std::map<ByteArray<32>, Transcript>& transcripts) {
  using Visits = std::set<ByteArray<32>>;
  std::map<std::string, Visits> by_kind;
  for (const auto& [random, transcript] : transcripts) {
    for (const Event& event : transcript.events.client) {
      for (const Piece& piece : event.pieces) {
        if (const auto kind = piece.head ? kind_of_random_path(piece.head->target) : std::nullopt) {
          by_kind[*kind].insert(random);
        }
      }
    }
  }
  std::multimap<size_t, const Visits*> rarest_first;
  for (const auto& [kind, visits] : by_kind) {
    rarest_first.emplace(visits.size(), &visits);
  }
  const size_t most = transcripts.size() * kNegligiblePercent / 100;
  Visits dropped;
  for (const auto& [count, visits] : rarest_first) {
    if (dropped.size() + count <= most) {
      dropped.insert(visits->begin(), visits->end());
    }
  }
  return std::erase_if(transcripts, [&](const auto& each) { return dropped.contains(each.first); });
}

// Nothing unless most clients are Chromium.
std::optional<UpdateFinder> take_window_updates(std::map<ByteArray<32>, Transcript>& transcripts) {
  const auto all = std::views::values(transcripts);
  if (2 * std::ranges::count_if(all, UpdateFinder::follows_rule) <=
      std::ranges::count_if(all, std::not_fn(is_socket))) {
    return std::nullopt;
  }
  UpdateFinder finder;
  for (Transcript& transcript : all) {
    finder.take_from(transcript);
  }
  return finder;
}

void count_answers(const Transcript& transcript, std::map<std::string, Learner::Answers>& answers) {
  std::map<uint32_t, std::string> targets;
  for (const Side side : kSides) {
    for (const Event& event : transcript.events[side]) {
      for (const Piece& piece : event.pieces) {
        if (piece.head && side == Side::kClient) {
          targets[piece.stream] = piece.head->target;
        } else if (piece.head && piece.head->status >= 200) {
          Learner::Answers& of = answers[targets[piece.stream]];
          const unsigned status = piece.head->status;
          ++(status == 429 ? of.rate_limits : status >= 500 ? of.server_errors : of.others);
        }
      }
    }
  }
}

std::string list_of(const Skipped& skipped) {
  std::vector<std::string> phrases;
  for (const auto& [reason, count] : skipped) {
    phrases.push_back(fmt::format("{} {}", count, reason));
  }
  return fmt::format("{}", fmt::join(phrases, "; "));
}

}  // namespace

void Learner::add(Dissector::Result capture) {
  for (const auto& [reason, count] : capture.skipped) {
    skipped_[reason] += count;
  }
  Duration nearest = Duration::max();
  for (Transcript& transcript : capture.transcripts) {
    nearest = std::min(nearest, transcript.distance.server);
    if (const auto known = transcripts_.find(transcript.client_random);
        known != transcripts_.end()) {
      known->second.sharpen(transcript);
    } else {
      transcripts_[transcript.client_random] = std::move(transcript);
    }
  }
  if (nearest < habits_distance_) {
    habits_distance_ = nearest;
    habits_ = std::move(capture.habits);
  }
}

Learner::Result Learner::finish() && {
  if (const size_t count = drop_rare_random_paths(transcripts_); count > 0) {
    skipped_["asked for a path that may hold a secret"] += count;
  }
  const bool is_older = version_ < Profile::kNewestVersion;
  if (const size_t count = std::erase_if(
          transcripts_, [&](const auto& entry) { return is_older && is_socket(entry.second); })) {
    skipped_["opened a WebSocket, which needs a newer profile version"] += count;
  }
  const size_t http2 = std::ranges::count_if(
      transcripts_, [](const auto& entry) { return entry.second.protocol == Protocol::kHttp2; });
  const size_t pages = std::ranges::count_if(
      transcripts_, [](const auto& entry) { return !is_socket(entry.second); });
  const Protocol protocol = 2 * http2 > pages ? Protocol::kHttp2 : Protocol::kHttp1;
  std::optional<UpdateFinder> updates = is_older ? std::nullopt : take_window_updates(transcripts_);
  Grants grants;
  Pauses pauses;
  StallFinder finder;
  std::map<std::string, Answers> answers;
  for (const auto& [random, transcript] : transcripts_) {
    grants.count(transcript);
    pauses.count(transcript);
    finder.count(transcript);
    count_answers(transcript, answers);
  }
  const Stalls stalls = std::move(finder).finish();
  Cutter cutter({grants.come_at_head(), std::move(pauses).least(), stalls});
  for (const auto& [random, transcript] : transcripts_) {
    const std::string_view obstacle = transcript.protocol == protocol || is_socket(transcript)
                                          ? cutter.add(transcript)
                                          : "used another version of HTTP than most";
    if (!obstacle.empty()) {
      ++skipped_[std::string(obstacle)];
    }
  }
  if (cutter.size() == 0 && skipped_.empty()) {
    throw Error("the capture has no connection, from its SYN on, whose hello names {}", host_);
  }
  if (cutter.size() == 0) {
    throw Error("no connection to {} can be used: {}", host_, list_of(skipped_));
  }

  const tcp::HabitsLearner::Result habits = habits_.finish();
  std::vector<std::string> warnings = warnings_about(cutter, habits.obstacle);
  const bool may_be_the_path = habits.may_be_the_path && warnings.size() == 1;
  Profile profile = std::move(cutter).finish();
  profile.version = version_;
  profile.host = host_;
  profile.protocol = protocol;
  profile.habits = habits.habits;
  if (updates) {
    profile.window_updates =
        std::move(*updates).finish(profile.flight_gaps[static_cast<size_t>(Flight::kHello)]);
  }
  profile.vetting.objection = fmt::format("{}", fmt::join(warnings, "; "));
  return {.profile = profile.store(),
          .visits = profile.recordings.size(),
          .skipped = std::move(skipped_),
          .stalled = {stalls.at(Side::kClient), stalls.at(Side::kServer)},
          .warnings = std::move(warnings),
          .may_be_the_path = may_be_the_path,
          .answers = std::move(answers)};
}

}  // namespace refract::cover
