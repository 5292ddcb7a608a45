#include "tap/checker.hpp"

#include "crypto/envelope.hpp"
#include "tap/hello_pieces.hpp"
#include "tap/late_watch.hpp"
#include "tap/relay_choice.hpp"

namespace refract::tap {
namespace {

// Segments that pass more than a millisecond or so after their first are mirrored by the watch.
constexpr size_t kMostHanded = 64;

crypto::TagChecker tag_checker(const config::NodeKeys& keys) {
  std::vector<crypto::Key> private_keys;
  private_keys.reserve(keys.station.size());
  for (const config::StationKey& key : keys.station) {
    private_keys.push_back(key.private_key);
  }
  return crypto::TagChecker(std::move(private_keys));
}

crypto::Candidate candidate_of(const HelloCopy& hello) {
  const auto field = [&](size_t offset) {
    return Reader(hello.view().subspan(hello.payload + offset)).array<32>();
  };
  return {field(kHelloRandom), field(kHelloSessionId), hello.flow.key.decoy.address};
}

}  // namespace

Checker::Checker(const Tables& tables, const config::NodeKeys& keys, crypto::Random random,
                 backplane::Sink& sink)
    : tables_(tables),
      shared_(*tables.shared),
      courier_(tables, sink),
      fragments_(tables, sink),
      random_(std::move(random)),
      tokens_(keys.backplane),
      tags_(tag_checker(keys)) {
  count_by(keys);
}

void Checker::set_keys(const config::NodeKeys& keys) {
  tokens_ = crypto::TokenMint(keys.backplane);
  tags_ = tag_checker(keys);
  count_by(keys);
}

void Checker::count_by(const config::NodeKeys& keys) {
  const auto before = std::exchange(counts_.by_key, {});
  for (size_t place = 0; place < keys.station.size(); ++place) {
    auto& [id, tags] = counts_.by_key.at(place);
    id = keys.station[place].id;
    for (const auto& [earlier_id, earlier] : before) {
      tags += earlier_id == id ? earlier : 0;
    }
  }
}

void Checker::handle_copy(const HelloCopy& copy, Instant now, WallTime wall) {
  if (copy.is_sample()) {
    samples_.handle_copy(copy);
    return;
  }
  if (copy.part == HelloCopy::Part::kFragment) {
    fragments_.handle_copy(copy);
    return;
  }
  if (copy.part == HelloCopy::Part::kMirrored) {
    using enum backplane::Kind;
    const backplane::Header header{.kind = copy.number == 0 ? kFromClient : kFromDecoy,
                                   .number = copy.number,
                                   .time = copy.time};
    // Any later, and the relay would not know it for a second copy.
    constexpr Duration kLatest = 40ms;
    if (now - copy.time < kLatest) {
      courier_.send(shared_.peer(copy.watcher), header, copy.view());
    }
    return;
  }
  if (copy.part == HelloCopy::Part::kLateWatch) {
    // Much later, its ports might be another watched flow's.
    if (now - copy.time < kDeadline) {
      send_flight(tables_, courier_, copy);
    }
  } else if (copy.part == HelloCopy::Part::kReuse) {
    tell_of_reuse(copy.flow, now);
  } else if (copy.part == HelloCopy::Part::kReset) {
    tell_taps({.kind = backplane::Kind::kReset, .time = now}, copy.view());
  } else if (copy.part == HelloCopy::Part::kGateLink) {
    tell_taps({.kind = backplane::Kind::kGateLink, .number = shared_.self.id.node, .time = now},
              backplane::bytes_of(copy.flow), copy.view());
  } else if (copy.part == HelloCopy::Part::kFirst) {
    handle_hello(copy, now, wall);
  } else {
    handle_segment(copy, now, wall);
  }
}

// Nothing answers it. A tap that is away hears of it when it is back (copies.hpp).
void Checker::tell_of_reuse(const FlowId& flow, Instant now) {
  constexpr int kRepeats = 3;
  const backplane::Inquiry news{.flow = flow, .answer = backplane::Inquiry::Answer::kReused};
  for (int repeat = 0; repeat < kRepeats; ++repeat) {
    tell_taps({.kind = backplane::Kind::kInquiryReply, .time = now}, backplane::bytes_of(news));
  }
}

void Checker::tell_taps(const backplane::Header& header, ByteView body, ByteView more) {
  for (const uint16_t place : shared_.taps.view()) {
    if (Peer& tap = shared_.peer(place); tap.overlaps) {
      courier_.send(tap, header, body, more);
    }
  }
}

void Checker::handle_hello(const HelloCopy& copy, Instant now, WallTime wall) {
  const crypto::Verdict verdict = tokens_.check(candidate_of(copy), wall);
  if (verdict.kind != crypto::Verdict::Kind::kUntagged) {
    hand_over(copy, verdict, now);
    return;
  }
  counts_.crowded_out += waiting_.full() ? 1 : 0;
  waiting_.push(copy);
}

void Checker::handle_segment(const HelloCopy& copy, Instant now, WallTime wall) {
  const auto handed = std::ranges::find(handed_, copy.flow, &Handed::flow);
  if (handed != handed_.end()) {
    tell(*handed->relay, backplane::Kind::kFromClient, copy);
  } else if (copy.part == HelloCopy::Part::kEarly) {
    early_.push(copy);
    if (const auto joined = join_hello(early_)) {
      handle_hello(*joined, now, wall);
    }
  } else if (has_backlog()) {
    later_.push(copy);
  }
}

void Checker::check_batch(Instant now, WallTime wall) {
  for (; has_backlog() && now - waiting_[0].time > kDeadline; waiting_.drop_oldest()) {
    ++counts_.too_old;
  }
  constexpr size_t kBatch = crypto::TagChecker::kBatch;
  const size_t count = std::min(waiting_.size(), kBatch);
  const size_t first = waiting_.size() - count;
  std::array<crypto::Candidate, kBatch> candidates;
  std::array<crypto::Verdict, kBatch> verdicts;
  for (size_t i = 0; i < count; ++i) {
    candidates[i] = candidate_of(waiting_[first + i]);
  }
  tags_.check({candidates.data(), count}, wall, {verdicts.data(), count});
  for (size_t i = 0; i < count; ++i) {
    count_delay(now - waiting_[first + i].time);
    if (verdicts[i].kind != crypto::Verdict::Kind::kUntagged) {
      hand_over(waiting_[first + i], verdicts[i], now);
    }
  }
  counts_.checked += count;
  waiting_.drop_newest(count);
  if (!has_backlog()) {
    later_.drop_newest(later_.size());
  }
}

void Checker::hand_over(const HelloCopy& hello, const crypto::Verdict& verdict, Instant now) {
  if (!verdict.tagged()) {
    ++counts_.stale;
    return;
  }
  const bool from_token = verdict.kind == crypto::Verdict::Kind::kToken;
  ++(from_token ? counts_.tokens : counts_.tags);
  counts_.by_key[verdict.key].second += from_token ? 0 : 1;
  if (!shared_.starts_handoffs || now - hello.time > kDeadline) {
    ++counts_.withheld;
    return;
  }
  Peer* relay = relay_for(verdict, now);
  if (relay == nullptr) {
    ++counts_.no_relay;
    return;
  }
  using enum backplane::Tagged::Home;
  const bool is_home =
      verdict.home.relay == relay->id.node && verdict.home.shard == relay->id.shard;
  backplane::Tagged tagged{.flow = hello.flow,
                           .syn = hello.syn,
                           .from_token = static_cast<uint8_t>(from_token),
                           .home = verdict.home.relay == 0 ? kNone
                                   : is_home               ? kHere
                                                           : kGone,
                           .hello_wait_us = hello.hello_wait_us};
  crypto::Envelope(courier_.key_of(*relay).envelopes)
      .seal(verdict.secret, backplane::bytes_of(tagged.flow), random_, tagged.secret);
  tell(*relay, backplane::Kind::kTagged, hello, backplane::bytes_of(tagged));
  if (handed_.size() == kMostHanded) {
    handed_.pop_front();
  }
  handed_.push_back({hello.flow, relay});
  for (const auto* kept : {&early_, &later_}) {
    for (size_t i = 0; i < kept->size(); ++i) {
      if (const HelloCopy& segment = (*kept)[i]; segment.flow == hello.flow) {
        tell(*relay, backplane::Kind::kFromClient, segment);
      }
    }
  }
}

// A tunnel's flow goes to its shard, and to none while that may only be paused. Once it is gone
// or unlisted another takes the flow, even a full one, and its greeting tells the client. No relay
// can greet a token.
Peer* Checker::relay_for(const crypto::Verdict& verdict, Instant now) {
  if (verdict.home.relay != 0) {
    const uint32_t index = shared_.find_peer({verdict.home.relay, verdict.home.shard});
    Peer& home = shared_.peer(index);
    const bool listed = index != Shared::kNoPeer && !home.is_tap;
    if (verdict.kind == crypto::Verdict::Kind::kToken || (listed && !is_gone(shared_, home, now))) {
      return listed && home.is_live(now) ? &home : nullptr;
    }
  }
  const uint64_t draw = Reader(crypto::derive(verdict.secret, "relay choice")).u64();
  return verdict.home.relay == 0 ? choose_relay(shared_, draw, now)
                                 : choose_greeter(shared_, draw, now);
}

void Checker::tell(Peer& relay, backplane::Kind kind, const HelloCopy& copy, ByteView preface) {
  // A joined hello is no packet. Its pieces follow.
  const ByteView packet =
      copy.payload == 0 && kind == backplane::Kind::kTagged ? ByteView() : copy.view();
  for (int left = relay.lossy ? 2 : 1; left > 0; --left) {
    courier_.send(relay, kind, copy.time, preface, packet);
  }
}

void Checker::count_delay(Duration delay) {
  const double seconds = std::chrono::duration<double>(delay).count();
  const auto& bounds = CheckerCounts::kDelayBounds;
  ++counts_.delays[std::ranges::lower_bound(bounds, seconds) - bounds.begin()];
  counts_.delay_sum += seconds;
}

}  // namespace refract::tap
