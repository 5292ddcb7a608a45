#include "cover/model/server_writer.hpp"

#include <algorithm>
#include <deque>
#include <numeric>
#include <utility>

#include "tls/protocol.hpp"

namespace refract::cover {
namespace {

// TCP's initial window, which an idle client falls back to. Each request takes a segment.
constexpr size_t kBatch = 10;
constexpr size_t kBuffers = 2;
// A kernel refuses a write when it needs a new buffer, so a short one is refused far more often
// than its size suggests. So each costs this many bytes more.
constexpr uint32_t kWriteCost = 4096;

class Server {
 public:
  Server(std::span<const Answer> answers, uint32_t frame, const Congestion& congestion)
      : answers_(answers),
        frame_(frame),
        congestion_(congestion),
        streams_(answers.size()),
        room_(congestion.room) {}

  std::vector<uint16_t> run() && {
    for (uint32_t stream = 0; stream < answers_.size(); ++stream) {
      if (stream > 0 && stream % kBatch == 0) {
        wait_for_room(congestion_.refills_per_batch);
      }
      queue_.insert(std::ranges::find(queue_, false, &Frame::leads),
                    {.stream = stream, .left = answers_[stream].head, .leads = true});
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
    // No later head overtakes it: it is a head itself, or has begun to leave.
    bool leads = false;
    bool ends_portion = false;
  };

  struct Stream {
    size_t next_portion = 0;
    size_t queued = 0;
    // It takes a second buffer only once the first has had to wait, and then keeps it.
    size_t buffers = 1;
  };

  [[nodiscard]] bool is_full() const { return room_ < 0; }

  void serve(uint32_t number) {
    Stream& stream = streams_[number];
    const std::vector<uint32_t>& portions = answers_[number].portions;
    do {
      stream.buffers = std::clamp(stream.queued + 1, stream.buffers, kBuffers);
      for (; stream.queued < stream.buffers && stream.next_portion < portions.size();
           ++stream.queued) {
        for (uint32_t left = portions[stream.next_portion++]; left > 0;) {
          const uint32_t size = std::min(left, frame_);
          left -= size;
          queue_.push_back({.stream = number, .left = size, .ends_portion = left == 0});
        }
      }
      flush();
    } while (stream.queued < kBuffers && stream.next_portion < portions.size());
  }

  void flush() {
    while (!is_full() && !queue_.empty()) {
      // A short record that had to wait still lies in the TLS buffer.
      const uint32_t most = tls::kMaxPlaintext - std::exchange(waiting_, 0);
      uint32_t size = 0;
      while (size < most && !queue_.empty()) {
        size += take(most - size);
      }
      records_.push_back(size);
      room_ -= size + kWriteCost;
      waiting_ = is_full() && size < most ? size : 0;
    }
  }

  uint32_t take(uint32_t most) {
    Frame& frame = queue_.front();
    const uint32_t size = std::min(frame.left, most);
    frame.left -= size;
    frame.leads = true;
    if (frame.left == 0) {
      streams_[frame.stream].queued -= frame.ends_portion ? 1 : 0;
      if (frame.ends_portion && std::ranges::count(woken_, frame.stream) == 0) {
        woken_.push_back(frame.stream);
      }
      queue_.pop_front();
    }
    return size;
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

  std::span<const Answer> answers_;
  uint32_t frame_;
  Congestion congestion_;
  std::vector<Stream> streams_;
  std::deque<Frame> queue_;
  // The streams that have a buffer free again.
  std::deque<uint32_t> woken_;
  int64_t room_;
  uint32_t waiting_ = 0;
  std::vector<uint16_t> records_;
};

}  // namespace

uint64_t Answer::size() const {
  return std::accumulate(portions.begin(), portions.end(), uint64_t{head});
}

std::vector<uint16_t> write_answers(std::span<const Answer> answers, uint32_t frame,
                                    const Congestion& congestion) {
  return Server(answers, frame, congestion).run();
}

}  // namespace refract::cover
