#include "tunnel/ledger.hpp"

#include <utility>

namespace refract::tunnel {
namespace {

constexpr size_t kMaxFramesPerFlow = 4096;
constexpr uint8_t kAckRepeats = 4;
constexpr Duration kExpiryInterval = 100ms;
// The peer can send fewer bytes again in whatever room there is.
constexpr uint64_t kManyBytes = 16 << 10;
constexpr uint8_t kMostDoublings = 4;

}  // namespace

void Ledger::Flow::pop() {
  sent.pop_front();
  delivered -= std::min<size_t>(delivered, 1);
  expired -= std::min<size_t>(expired, 1);
  if (copied > 0) {
    --copied;
  } else {
    copied_bytes = 0;
  }
}

void Ledger::Flow::pass(size_t count) {
  delivered = std::max(delivered, count);
  if (delivered > copied) {
    copied = delivered;
    copied_bytes = 0;
  }
}

// The frames stay on record. Where every acknowledgement is that late, as on a slow link, none
// would count otherwise, and the same bytes would be sent for ever.
void Ledger::Flow::expire(Instant now, Sink lost) {
  const auto is_due = [&](size_t index, Duration patience) {
    return index < sent.size() &&
           (sent.size() - index > kMaxFramesPerFlow || now - sent[index].at > patience);
  };
  for (; is_due(expired, kPatience); ++expired) {
    if (!std::exchange(sent[expired].replaced, true)) {
      sent[expired].frame.was_taken |= expired < delivered;
      lost(sent[expired].frame);
    }
  }
  pass(expired);
  while (is_due(0, memory)) {
    pop();
  }
}

// A tunnel has a dozen, and the newest are asked for most.
Ledger::Known* Ledger::find(FlowId id) {
  const auto found = std::ranges::find(flows_.rbegin(), flows_.rend(), id, &Known::id);
  return found == flows_.rend() ? nullptr : &*found;
}

Ledger::Flow* Ledger::add_flow(FlowId id, Sink lost) {
  if (find(id) != nullptr) {
    return nullptr;
  }
  if (flows_.size() == kMaxFlows) {
    const auto ended =
        std::ranges::find_if(flows_, [](const Known& each) { return !each.flow->live; });
    if (ended == flows_.end()) {
      return nullptr;
    }
    for (size_t index = ended->flow->expired; index < ended->flow->sent.size(); ++index) {
      lost(ended->flow->sent[index].frame);
    }
    forget(*ended->flow);
    flows_.erase(ended);
  }
  flows_.push_back({id, std::make_unique<Flow>(id)});
  ++live_flows_;
  return flows_.back().flow.get();
}

void Ledger::forget(const Flow& flow) {
  std::erase_if(owed_acks_, [&](const OwedAck& ack) { return ack.flow == &flow; });
  std::erase_if(uncopied_, [&](const Uncopied& each) { return each.flow == &flow; });
}

void Ledger::end_flow(Flow& flow, Sink lost) {
  flow.live = false;
  --live_flows_;
  owe_ack(flow, false);
  if (flow.delivered < flow.sent.size()) {
    stall(flow, lost);
  }
}

// Its frames stay on record, since they may yet be acknowledged.
void Ledger::stall(Flow& flow, Sink lost) {
  if (!std::exchange(flow.stalled, true)) {
    horizon_.broke(flow.sent[flow.delivered].end);
  }
  for (; flow.copied < flow.sent.size(); ++flow.copied) {
    lost(flow.sent[flow.copied].frame);
    flow.sent[flow.copied].replaced = true;
  }
  flow.copied_bytes = 0;
}

void Ledger::sent(Flow& flow, uint64_t end, const Frame& frame, Instant now) {
  flow.sent.push_back({frame, end, now});
  if (!std::exchange(flow.listed, true)) {
    uncopied_.push_back({now, &flow});
  }
  if (flow.sent.size() > kMaxFramesPerFlow) {
    next_expiry_ = now;
  }
}

void Ledger::Flow::reach(uint64_t end) {
  reached = std::max(reached, end);
  size_t count = delivered;
  while (count < sent.size() && sent[count].end <= end) {
    ++count;
  }
  pass(count);
}

void Ledger::acknowledge(FlowId id, uint64_t end, Instant now, Sink arrived) {
  horizon_.reached(end);
  Known* const found = find(id);
  if (found == nullptr || std::exchange(found->acknowledged, end) == end) {
    return;
  }
  Flow* flow = found->flow.get();
  flow->reached = std::max(flow->reached, end);
  while (!flow->sent.empty() && flow->sent.front().end <= end) {
    latest_arrived_ = std::max(latest_arrived_, flow->sent.front().at);
    flow->progressed = now;
    flow->stalled = false;
    arrived(flow->sent.front().frame);
    flow->pop();
  }
}

void Ledger::write_off(FlowId id, Sink lost) {
  Known* const found = find(id);
  if (found == nullptr) {
    return;
  }
  Flow* flow = found->flow.get();
  flow->written_off = true;
  for (; !flow->sent.empty(); flow->pop()) {
    if (!flow->sent.front().replaced) {
      lost(flow->sent.front().frame);
    }
  }
}

void Ledger::expire(Instant now, Sink lost) {
  if (now < next_expiry_) {
    return;
  }
  const Duration pause = now - std::exchange(next_expiry_, now + kExpiryInterval);
  for (const Known& each : flows_) {
    prefetch_object(each.flow.get());
  }
  for (const Known& each : flows_) {
    if (!each.flow->sent.empty()) {
      each.flow->sent.prefetch(0);
      each.flow->sent.prefetch(each.flow->delivered);
    }
  }
  for (const auto& [id, flow, acknowledged] : flows_) {
    if (flow->delivered < flow->sent.size() &&
        latest_arrived_ - kOvertaken > std::max(flow->progressed, flow->sent[flow->delivered].at)) {
      stall(*flow, lost);
    }
    // What the peer read before an outage is acknowledged after it. Frames pile up only while
    // records are filled, so this keeps no more of them.
    if (pause > kPatience && !flow->live) {
      flow->memory += pause;
    }
    flow->expire(now, lost);
    review_ack(*flow, now);
  }
  std::erase_if(flows_, [&](const Known& each) {
    const Flow* flow = each.flow.get();
    const bool is_over = !flow->live && flow->sent.empty() && flow->ack.at == kNever &&
                         std::ranges::count(owed_acks_, flow, &OwedAck::flow) == 0;
    if (is_over) {
      forget(*flow);
    }
    return is_over;
  });
}

Ledger::Flow* Ledger::oldest_uncopied(const Flow& except) {
  const Flow* const own = &except;
  const auto age = [&](const Uncopied& each) { return each.flow == own ? kNever : each.since; };
  while (true) {
    const auto oldest = std::ranges::min_element(uncopied_, {}, age);
    if (oldest == uncopied_.end() || oldest->flow == own) {
      return nullptr;
    }
    Flow& flow = *oldest->flow;
    if (flow.copied == flow.sent.size()) {
      flow.listed = false;
      uncopied_.erase(oldest);
    } else if (const Instant at = flow.sent[flow.copied].at;
               std::exchange(oldest->since, at) == at) {
      return &flow;
    }
  }
}

void Ledger::offer_copies(const Flow& except, absl::FunctionRef<bool(Frame&)> copy) {
  while (Flow* oldest = oldest_uncopied(except)) {
    Sent& sent = oldest->sent[oldest->copied];
    Frame rest = sent.frame;
    rest.offset += oldest->copied_bytes;
    rest.length -= oldest->copied_bytes;
    if (!copy(rest)) {
      oldest->copied_bytes = sent.frame.length - rest.length;
      return;
    }
    sent.replaced = true;
    ++oldest->copied;
    oldest->copied_bytes = 0;
  }
}

void Ledger::received(Flow& flow, uint64_t end, bool is_probe) {
  flow.read = end;
  flow.acks_lost = 0;
  owe_ack(flow, is_probe);
}

void Ledger::owe_ack(Flow& flow, bool awaited) {
  flow.ack = {};
  const auto owed = std::ranges::find(owed_acks_, &flow, &OwedAck::flow);
  (owed != owed_acks_.end() ? *owed : owed_acks_.emplace_back()) = {
      &flow, flow.id, kAckRepeats, !flow.live, awaited, flow.read};
}

// Its record counts as lost by the same signs as a frame's. The waits double, since on a slow link
// it may only be late.
void Ledger::review_ack(Flow& flow, Instant now) {
  if (flow.ack.at == kNever) {
    return;
  }
  const Known* carrier = find(flow.ack.flow);
  const int times = 1 << flow.acks_lost;
  if (carrier != nullptr && carrier->flow->reached >= flow.ack.end) {
    flow.ack = {};
  } else if (carrier == nullptr || !carrier->flow->live ||
             latest_arrived_ - times * kOvertaken > flow.ack.at ||
             now - times * kPatience > flow.ack.at) {
    flow.acks_lost = std::min<uint8_t>(flow.acks_lost + 1, kMostDoublings);
    owe_ack(flow, flow.read >= kManyBytes);
  }
}

void Ledger::write_acks(SpanWriter& out, const Carrier& record, size_t most, Acks which) {
  const size_t stop = out.size() + std::min(most, out.remaining());
  for (auto next = owed_acks_.begin(); next != owed_acks_.end(); ++next) {
    if (which == Acks::kNew && next->repeats < kAckRepeats) {
      continue;
    }
    const Frame ack{.type = next->last ? Frame::Type::kLastAck : Frame::Type::kAck,
                    .id = next->id,
                    .offset = next->read};
    if (out.size() + ack.header_size() > stop) {
      std::rotate(owed_acks_.begin(), next, owed_acks_.end());
      break;
    }
    ack.write(out);
    next->awaited = false;
    // One that frees nothing, as of a flow that stayed plain, is not worth following.
    if (which != Acks::kUncounted && next->repeats-- == kAckRepeats && next->read > 0) {
      next->flow->ack = record;
    }
  }
  std::erase_if(owed_acks_, [](const OwedAck& ack) { return ack.repeats == 0; });
}

}  // namespace refract::tunnel
