#include "cover/server_writer.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include "tls/protocol.hpp"

namespace refract::cover {
namespace {

// TCP's initial window, which an idle client falls back to. Each request takes a segment.
constexpr size_t kBatch = 10;
constexpr size_t kBuffers = 2;

class Server {
 public:
  Server(std::span<const Burst::Fetch> fetches, Framing framing, const Congestion& congestion)
      : fetches_(fetches),
        framing_(framing),
        congestion_(congestion),
        streams_(fetches.size()),
        room_(congestion.room) {}

  std::vector<Written> run() && {
    for (uint32_t stream = 0; stream < fetches_.size(); ++stream) {
      if (stream > 0 && stream % kBatch == 0) {
        wait_for_room(congestion_.refills_per_batch);
      }
      const Answer& answer = fetches_[stream].answer;
      streams_[stream].unread = streams_[stream].unsent = answer.body;
      queue_.insert(std::ranges::find(queue_, false, &Frame::leads),
                    {.stream = stream, .left = answer.head, .is_head = true, .leads = true});
      serve(stream);
    }
    while (is_full()) {
      wait_for_room(1);
    }
    return std::move(records_);
  }

 private:
  struct Frame {
    uint32_t stream = 0;
    uint32_t left = 0;
    bool is_head = false;
    // No later head overtakes it: it is a head itself, or has begun to leave.
    bool leads = false;
    bool ends_portion = false;
  };

  struct Stream {
    // Of its body.
    uint32_t unread = 0;
    uint32_t unsent = 0;
    size_t queued = 0;
    size_t portions_read = 0;
    // It takes a second buffer only once the first has had to wait, and then keeps it.
    size_t buffers = 1;
  };

  [[nodiscard]] bool is_full() const { return room_ < 0; }

  void serve(uint32_t number) {
    Stream& stream = streams_[number];
    const std::vector<uint32_t>& portions = fetches_[number].answer.portions;
    do {
      stream.buffers = std::clamp(stream.queued + 1, stream.buffers, kBuffers);
      for (; stream.queued < stream.buffers && stream.unread > 0; ++stream.queued) {
        uint32_t left = portions.empty() ? std::min(stream.unread, framing_.portion)
                                         : portions[stream.portions_read++];
        for (stream.unread -= left; left > 0;) {
          const uint32_t size = std::min(left, framing_.frame);
          left -= size;
          queue_.push_back({.stream = number, .left = size, .ends_portion = left == 0});
        }
      }
      flush();
    } while (stream.queued < kBuffers && stream.unread > 0);
  }

  void flush() {
    while (!is_full() && !queue_.empty()) {
      // A short record that had to wait still lies in the TLS buffer.
      const uint32_t most = tls::kMaxPlaintext - std::exchange(waiting_, 0);
      Written& record = records_.emplace_back();
      while (record.content < most && !queue_.empty()) {
        take(record, most - record.content);
      }
      room_ -= record.content + kWriteCost;
      waiting_ = is_full() && record.content < most ? record.content : 0;
    }
  }

  void take(Written& record, uint32_t most) {
    Frame& frame = queue_.front();
    const uint32_t size = std::min(frame.left, most);
    frame.left -= size;
    frame.leads = true;
    record.content += size;
    record.fetch = std::max<uint32_t>(record.fetch, frame.stream);
    streams_[frame.stream].unsent -= frame.is_head ? 0 : size;
    if (frame.left == 0) {
      record.milestones += (frame.is_head ? 1 : 0) + (streams_[frame.stream].unsent == 0 ? 1 : 0);
      streams_[frame.stream].queued -= frame.ends_portion ? 1 : 0;
      if (frame.ends_portion && std::ranges::count(woken_, frame.stream) == 0) {
        woken_.push_back(frame.stream);
      }
      queue_.pop_front();
    }
  }

  void wait_for_room(uint32_t times) {
    for (; times > 0; --times) {
      room_ = std::max<int64_t>(room_, 0) + congestion_.refill;
      flush();
      waiting_ = is_full() ? waiting_ : 0;
      while (!woken_.empty()) {
        const uint32_t stream = woken_.front();
        woken_.pop_front();
        serve(stream);
      }
    }
  }

  std::span<const Burst::Fetch> fetches_;
  Framing framing_;
  Congestion congestion_;
  std::vector<Stream> streams_;
  std::deque<Frame> queue_;
  // The streams that have a buffer free again.
  std::deque<uint32_t> woken_;
  int64_t room_;
  uint32_t waiting_ = 0;
  std::vector<Written> records_;
};

}  // namespace

std::vector<Written> write_answers(std::span<const Burst::Fetch> fetches, Framing framing,
                                   const Congestion& congestion) {
  return Server(fetches, framing, congestion).run();
}

}  // namespace refract::cover
