#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "tunnel/frame.hpp"
#include "tunnel/horizon.hpp"
#include "wire/queue.hpp"
#include "wire/time.hpp"

namespace refract::tunnel {

// Which frames went out on which flow, and how far each flow has been read.
//
// A flow delivers in order, so one offset acknowledges all that it carried before. Every frame that
// is still needed is in here or has been handed to a `Sink` as lost.
//
// The peer holds its bytes until they are acknowledged, so an acknowledgement is owed until a
// record that carried it is known to have arrived.
class Ledger {
 public:
  using Sink = absl::FunctionRef<void(const Frame&)>;

  static constexpr size_t kMaxFlows = 256;
  // After this long without an acknowledgement a frame counts as lost, whatever TCP said.
  static constexpr Duration kPatience = 5s;
  // An acknowledgement still counts for this long. A time without records comes on top.
  static constexpr Duration kMemory = 30s;
  // A flow has stalled once a frame sent this much later, on another flow, is acknowledged first.
  static constexpr Duration kOvertaken = 600ms;

  enum class Acks : uint8_t {
    // Those that no record has carried yet.
    kNew,
    kRepeats,
    // All, for a record that is not counted on.
    kUncounted,
  };

  struct Sent {
    Frame frame;
    uint64_t end;
    Instant at;
    // A later copy, or the queue of lost frames, now answers for it.
    bool replaced = false;
  };

  // A record that this end has sent.
  struct Carrier {
    FlowId flow = 0;
    uint64_t end = 0;
    Instant at = kNever;
  };

  struct Flow {
    FlowId id = 0;
    bool live = true;
    // It is in uncopied_.
    bool listed = false;
    bool written_off = false;
    bool stalled = false;
    // When an acknowledgement last freed one of its frames.
    Instant progressed{};
    Queue<Sent> sent;
    // The frames before this one have counted as lost for their age.
    size_t expired = 0;
    // Those before this one have, or have reached the peer's TCP.
    size_t delivered = 0;
    // Those before this one have reached it, or have been replaced.
    size_t copied = 0;
    // How much of the frame at `copied` has been copied.
    uint32_t copied_bytes = 0;
    uint64_t read = 0;
    // The peer, or its TCP, has all before this offset.
    uint64_t reached = 0;
    // The first record with its latest acknowledgement, until that is known to have arrived.
    Carrier ack;
    // So many such records in a row seem to have been lost.
    uint8_t acks_lost = 0;
    Duration memory = kMemory;

    // The peer's TCP has all before `end`.
    void reach(uint64_t end);
    void pop();
    void pass(size_t count);
    void expire(Instant now, Sink lost);
  };

  // Null if it is known, or there are too many. It stays valid until end_flow().
  Flow* add_flow(FlowId id, Sink lost);
  void end_flow(Flow& flow, Sink lost);
  [[nodiscard]] size_t live_flows() const { return live_flows_; }

  void sent(Flow& flow, uint64_t end, const Frame& frame, Instant now);
  void acknowledge(FlowId id, uint64_t end, Instant now, Sink arrived);
  // The peer reads no more of the flow, whatever its TCP has taken.
  void write_off(FlowId id, Sink lost);
  // The flow's record that ends at `end` is unlikely to arrive.
  [[nodiscard]] bool doubtful(const Flow& flow, uint64_t end) const {
    return flow.stalled || end >= horizon_.limit();
  }
  void expire(Instant now, Sink lost);

  // Offers the frames that are under way on other flows, oldest first and each once, until `copy`
  // returns false. It may shorten a frame to the part that it had no room for.
  void offer_copies(const Flow& except, absl::FunctionRef<bool(Frame&)> copy);

  // A record that needs an acknowledgement has been read.
  void received(Flow& flow, uint64_t end, bool is_probe);
  // The peer is held up until it has an acknowledgement that no record has carried: the answer to
  // a live flow's probe, or one for many bytes that seems to have been lost.
  [[nodiscard]] bool owes_answer() const {
    return std::ranges::any_of(owed_acks_, &OwedAck::awaited);
  }
  // Writes at most `most` bytes of acknowledgements, the longest owed first. Each is repeated a few
  // times where there is room to spare.
  void write_acks(SpanWriter& out, const Carrier& record, size_t most, Acks which);

  void prefetch(const Flow& flow) const {
    flow.sent.prefetch();
    refract::prefetch<2 * kCacheLine>(owed_acks_.data());
    refract::prefetch<2 * kCacheLine>(uncopied_.data());
  }
  void prefetch_for_acks() const {
    constexpr ptrdiff_t kNewest = 4 * kCacheLine;
    refract::prefetch<kNewest + 1>(flows_.data() + flows_.size(), -kNewest);
  }

 private:
  struct OwedAck {
    Flow* flow = nullptr;
    FlowId id = 0;
    uint8_t repeats = 0;
    bool last = false;
    bool awaited = false;
    uint64_t read = 0;
  };

  struct Known {
    FlowId id = 0;
    std::unique_ptr<Flow> flow;
    // Most acknowledgements are repeats, and stop here.
    uint64_t acknowledged = 0;
  };

  struct Uncopied {
    // Its first frame that has no copy was sent no sooner than this.
    Instant since;
    Flow* flow = nullptr;
  };

  Known* find(FlowId id);
  void stall(Flow& flow, Sink lost);
  void owe_ack(Flow& flow, bool awaited);
  void review_ack(Flow& flow, Instant now);
  void forget(const Flow& flow);
  Flow* oldest_uncopied(const Flow& except);

  // Oldest first. Filling a record touches no flow but its own and those that it copies from.
  std::vector<Known> flows_;
  size_t live_flows_ = 0;
  // In the order in which they are written.
  std::vector<OwedAck> owed_acks_;
  // Every flow that has frames to copy, and some that no longer have.
  std::vector<Uncopied> uncopied_;
  Instant next_expiry_{};
  // When the latest frame that has been acknowledged was sent.
  Instant latest_arrived_{};
  Horizon horizon_;
};

}  // namespace refract::tunnel
