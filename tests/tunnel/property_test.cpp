#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "tunnel/pair.hpp"

namespace refract::tunnel {
namespace {

RC_GTEST_PROP(RangeSet, AgreesWithASet, (const std::vector<std::pair<uint8_t, uint8_t>>& ranges)) {
  RangeSet set;
  std::set<uint64_t> model;
  for (const auto& [begin, length] : ranges) {
    const size_t before = model.size();
    for (uint64_t number = begin; number < begin + length % 16U; ++number) {
      model.insert(number);
    }
    RC_ASSERT(set.add(begin, begin + length % 16U) == model.size() - before);
  }
  for (uint64_t number = 0; number < 300; ++number) {
    RC_ASSERT(set.contains(number) == model.contains(number));
    RC_ASSERT(!model.contains(set.first_missing(number)));
  }
}

RC_GTEST_PROP(Frame, ReadsWhatWasWritten, (uint32_t id, uint64_t offset, uint8_t detail)) {
  const auto type = static_cast<Frame::Type>(*rc::gen::inRange(1, 8));
  const Frame frame{.type = type,
                    .ending = static_cast<Ending>(type == Frame::Type::kEnd ? detail % 8 : 0),
                    .length = type == Frame::Type::kData ? detail : 0U,
                    .id = id,
                    .offset = offset >> 2};
  Bytes bytes(frame.header_size() + frame.length);
  SpanWriter out(bytes);
  frame.write(out);
  Reader in(bytes);
  RC_ASSERT(Frame::read(in) == frame);
  RC_ASSERT(in.remaining() == frame.length);
  bytes.pop_back();
  Reader cut(bytes);
  RC_ASSERT(!Frame::read(cut));
}

// An application at one end of a stream. It writes a known pattern and checks what it reads.
struct Application {
  static uint8_t pattern(StreamId id, uint64_t offset) { return id * 31 + offset + (offset >> 8); }

  void step(Tunnel& tunnel, StreamId id, crypto::Random& random) {
    Bytes bytes(std::min({tunnel.writable(id), to_write - written, random.below(50'000)}));
    std::ranges::generate(bytes, [&] { return pattern(id, written++); });
    tunnel.write(id, bytes);
    if (written == to_write && !std::exchange(finished, true)) {
      tunnel.finish(id);
    }
    bool intact = true;
    for (const uint8_t byte : read_all(tunnel, id)) {
      intact &= byte == pattern(id, read++);
    }
    RC_ASSERT(intact);
    ending = tunnel.ending(id);
    if (read > abort_after || (ending && (finished || ending != Ending::kFinished))) {
      aborted = read > abort_after;
      closed = true;
      tunnel.close(id, aborted ? Ending::kReset : *ending);
    }
  }

  uint64_t to_write = 0;
  uint64_t abort_after = UINT64_MAX;
  uint64_t written = 0;
  uint64_t read = 0;
  std::optional<Ending> ending;
  bool finished = false;
  bool aborted = false;
  bool closed = false;
};

// Streams over flows that freeze, die with records in them, and have their TCP acknowledgements
// forged.
class Storm {
 public:
  explicit Storm(uint64_t seed) : random_(seed) {
    for (int stream = 0; stream < 5; ++stream) {
      clients_[*pair_.client->open(kSomewhere)] = application();
    }
  }

  void run() {
    for (int step = 0; !settled(); ++step) {
      RC_ASSERT(step < 100'000);
      now_ += 5ms;
      move_records();
      while (const auto event = pair_.relay->poll_event()) {
        if (event->kind == Event::Kind::kOpened) {
          RC_ASSERT(relays_.emplace(event->stream, application()).second);
        }
      }
      events(*pair_.client);
      step_one(*pair_.client, clients_);
      step_one(*pair_.relay, relays_);
      RC_ASSERT(!pair_.client->broken() && !pair_.relay->broken());
    }
    for (const auto& [id, client] : clients_) {
      check(client, relays_.at(id));
      check(relays_.at(id), client);
    }
    RC_ASSERT(pair_.client->buffered() + pair_.relay->buffered() == 0U);
  }

 private:
  static void check(const Application& reader, const Application& writer) {
    RC_ASSERT(reader.aborted || reader.read == writer.written);
    RC_ASSERT(reader.ending != Ending::kFinished || reader.read == writer.to_write);
    RC_ASSERT(reader.aborted || writer.aborted || reader.ending == Ending::kFinished);
  }

  Application application() {
    return {.to_write = random_.below(1 << random_.below(20)),
            .abort_after = random_.below(5) == 0 ? random_.below(20'000) : UINT64_MAX};
  }

  void step_one(Tunnel& tunnel, std::map<StreamId, Application>& applications) {
    const auto found = applications.find(1 + random_.below(8));
    if (found != applications.end() && !found->second.closed) {
      found->second.step(tunnel, found->first, random_);
    }
  }

  void move_records() {
    const size_t index = random_.below(flows_.size());
    std::unique_ptr<TestFlow>& flow = flows_[index];
    if (!flow || random_.below(20) == 0) {
      flow = pair_.flow();
    }
    const bool up = random_.below(2) == 0;
    Pipe& pipe = up ? flow->up : flow->down;
    pipe.seal(22 + random_.below(1 << random_.below(15)), now_);
    if (random_.below(30) == 0) {
      (up ? flow->client : flow->relay).delivered(pipe.sealed(), now_);
    }
    // The first flow is frozen.
    while (index > 0 && !pipe.empty() && random_.below(3) > 0) {
      RC_ASSERT(pipe.deliver(now_).has_value());
    }
  }

  [[nodiscard]] bool settled() const {
    return pair_.client->stream_count() + pair_.relay->stream_count() == 0;
  }

  static constexpr Limits kLimits{.send_budget = 200'000, .receive_budget = 100'000};

  crypto::Random random_;
  Pair pair_{kLimits, kLimits};
  std::array<std::unique_ptr<TestFlow>, 4> flows_;
  std::map<StreamId, Application> clients_;
  std::map<StreamId, Application> relays_;
  Instant now_{};
};

RC_GTEST_PROP(Tunnel, DeliversEachByteOnceAndInOrder, ()) {
  Storm(*rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()))).run();
}

}  // namespace
}  // namespace refract::tunnel
