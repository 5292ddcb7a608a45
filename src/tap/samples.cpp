#include "tap/samples.hpp"

#include "tap/path/tables.hpp"

namespace refract::tap {
namespace {

constexpr size_t kMostFlows = 4096;
constexpr Duration kLongestFlow = 30s;
// A flow whose other direction takes another link gives nothing, and must not keep its place.
constexpr Duration kLongestHandshake = 1s;
// A batch leaves when it is full, or this old and no longer of one visitor's first packets alone.
constexpr Duration kLongestBatch = 2s;
constexpr size_t kLeastBatch = 16;
// Each batch goes to so many shards in turn, so that a large fleet costs a tap no more.
constexpr size_t kShardsTold = 8;

}  // namespace

void SampleBudget::renew(Instant now) {
  if (now < renew_at_) {
    return;
  }
  const bool is_first = std::exchange(renew_at_, now + kPeriod) == Instant::min();
  const int32_t left = raw::peek(sampling_.left);
  uint32_t share = sampling_.share;
  if (is_first || left <= 0) {
    // The sampled flows now have gaps.
    raw::poke(sampling_.round, sampling_.round + 1);
    share = is_first ? Sampling::kAll : std::max(share / 2, 1U);
  } else if (left > kCopies * 3 / 4) {
    share = std::min(share + share / 16 + 1, Sampling::kAll);
  }
  raw::poke(sampling_.share, share);
  raw::poke(sampling_.left, kCopies);
}

void Samples::handle_copy(const HelloCopy& copy) {
  if (std::exchange(round_, copy.number) != copy.number) {
    flows_.clear();
  }
  if (copy.time >= sweep_at_) {
    sweep(copy.time);
  }
  // The headers hold the length of the whole packet.
  Bytes packet = to_bytes(copy.syn.view());
  packet.resize(packet.size() + copy.payload);
  const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore);
  if (!segment) {
    return;
  }
  const bool from_client = copy.part == HelloCopy::Part::kClientSample;
  const FlowKey key = from_client ? FlowKey{segment->source, segment->destination}
                                  : FlowKey{segment->destination, segment->source};
  const uint64_t name = Hash::of(key, shared_.hash_seed).value;
  const tcp::Sighting seen{*segment, copy.payload, copy.time};
  const std::optional<tcp::Reaction> reaction = time(name, from_client, seen);
  if (reaction) {
    add(key.decoy, *reaction, copy.time);
  }
  if (!from_client) {
    queues_.add(name, key.decoy.address, seen, reaction);
  }
}

std::optional<tcp::Reaction> Samples::time(uint64_t name, bool from_client,
                                           const tcp::Sighting& seen) {
  if (from_client && seen.header.has(tcp::kSyn) && flows_.size() < kMostFlows) {
    flows_.try_emplace(name, Flow{.ends = seen.at + kLongestHandshake});
  }
  const auto flow = flows_.find(name);
  if (flow == flows_.end()) {
    return std::nullopt;
  }
  if (seen.header.has(tcp::kFin | tcp::kRst)) {
    flows_.erase(flow);
    return std::nullopt;
  }
  if (from_client) {
    flow->second.timer.handle_client(seen);
    return std::nullopt;
  }
  const std::optional<tcp::Reaction> reaction = flow->second.timer.handle_server(seen);
  if (reaction && reaction->kind == tcp::Reaction::Kind::kHandshake) {
    flow->second.ends = seen.at + kLongestFlow;
  }
  return reaction;
}

void Samples::add(const Endpoint& decoy, tcp::Reaction reaction, Instant at) {
  Batch& batch = batches_.try_emplace(decoy, Batch{.began = at}).first->second;
  batch.reactions.push_back(reaction);
  if (batch.reactions.size() == backplane::Reactions::kMost) {
    send(decoy, batch, at);
    batches_.erase(decoy);
  }
}

void Samples::send(const Endpoint& decoy, Batch& batch, Instant now) {
  std::ranges::sort(batch.reactions);
  backplane::Reactions message{.decoy = decoy};
  static_assert(std::tuple_size_v<decltype(message.counts)> == tcp::Reaction::kKinds);
  Writer delays;
  for (const auto [kind, delay] : batch.reactions) {
    ++message.counts.at(static_cast<size_t>(kind));
    delays.u32(std::clamp<int64_t>(delay / 1us, 0, UINT32_MAX));
  }
  const std::span<const uint16_t> shards = shared_.relays.view();
  for (size_t left = std::min(shards.size(), kShardsTold); left > 0; --left) {
    if (Peer& shard = shared_.peer(shards[next_shard_++ % shards.size()]); shard.is_prompt(now)) {
      courier_.send(shard, message, now, delays.view());
    }
  }
}

void Samples::sweep(Instant now) {
  sweep_at_ = now + kLongestHandshake;
  std::erase_if(flows_, [&](const auto& flow) { return flow.second.ends < now; });
  for (auto each = batches_.begin(); each != batches_.end();) {
    auto& [decoy, batch] = *each;
    const bool is_due = batch.began + kLongestBatch < now && batch.reactions.size() >= kLeastBatch;
    if (is_due) {
      send(decoy, batch, now);
    }
    each = is_due || batch.began + kLongestFlow < now ? batches_.erase(each) : std::next(each);
  }
}

}  // namespace refract::tap
