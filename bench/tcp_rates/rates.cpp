// What the TCP stack alone costs: no cipher, no system call, and a client that costs next to
// nothing.

#include <benchmark/benchmark.h>

#include "tcp/rig.hpp"
#include "wire/queue.hpp"

namespace refract::tcp::test {
namespace {

const Distance kDistance{10ms, 300us, 200us};
constexpr Duration kClientRoundTrip = 40ms;
constexpr Duration kLinkSpacing = 120us;  // 100 Mbit/s

// Acknowledges every second segment, and the last.
class Download final : public Host {
 public:
  Download(Rig& rig, size_t size)
      : connection_(rig.follower(), {}, kDistance, *this, rig.random),
        ack_(rig.segment(true, Rig::kHello, 0, 0, now_)),
        end_(Rig::kDecoyBase + Rig::kAnswer + size) {
    ack_.window = 8000;
    acks_.push_back({now_, Rig::kDecoyBase + Rig::kAnswer});
    for (size_t left = size; left > 0; left -= std::min<size_t>(left, 16'406)) {
      connection_.write(std::min<size_t>(left, 16'406), now_);
    }
  }

  void run() {
    while (connection_.unacknowledged() > 0) {
      const Instant timer = connection_.next_timer();
      if (!acks_.empty() && acks_.front().first < timer) {
        std::tie(now_, ack_.ack) = acks_.pop_front();
        ack_.timestamps->value = Rig::stamp(now_);
        connection_.handle_segment(ack_, now_);
      } else {
        connection_.handle_timer(now_ = timer);
      }
    }
  }

 private:
  void receive(ByteView, Instant) override {}
  void receive_end(Instant) override {}
  void fill(MutableBytes write) override { std::ranges::fill(write, 1); }
  void ended(Ending) override { std::abort(); }
  MutableBytes reserve_packet(size_t size) override {
    constexpr size_t kHeaders = 52;
    sent_ += static_cast<int64_t>(size - kHeaders);
    link_free_ = std::max(link_free_, now_) + kLinkSpacing;
    if (size > kHeaders && (++segments_ % 2 == 0 || sent_ == end_)) {
      acks_.push_back({link_free_ + kClientRoundTrip, sent_});
    }
    return MutableBytes(packet_).first(size);
  }

  Instant now_ = Rig::kStart + 41ms;
  Connection connection_;
  Segment ack_;
  Seq sent_ = Rig::kDecoyBase + Rig::kAnswer;
  Seq end_;
  Instant link_free_;
  Queue<std::pair<Instant, Seq>> acks_;
  ByteArray<1500> packet_{};
  size_t segments_ = 0;
};

void download(benchmark::State& state) {
  Rig rig;
  while (state.KeepRunning()) {
    Download(rig, state.range(0)).run();
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

BENCHMARK(download)->Arg(1000)->Arg(100'000)->Arg(10'000'000);

}  // namespace
}  // namespace refract::tcp::test
