#pragma once

#include <set>

#include "cover/samples.hpp"
#include "relay/fake_egress.hpp"
#include "relay/shard.hpp"
#include "relay/station.hpp"

namespace refract::relay {

// One shard in virtual time, among taps that answer pings and otherwise say what a test tells them.
class Rig : private backplane::Sink {
 public:
  struct Sent {
    backplane::Header header;
    Bytes body;
  };

  explicit Rig(const config::Fleet& fleet = small_fleet(), uint64_t seed = 1,
               Bytes profile = stored_profile())
      : profile_(std::move(profile)),
        random_(seed),
        shard_(settings_with_decoy(fleet), 0, *this, egress, random_, {}, now) {
    wait(2 * backplane::kSilence);
  }

  static const Bytes& stored_profile() {
    static const Bytes kStored = [] {
      cover::Limits limits{.idle = {65'000, {.records = {39, cover::kAlertSize}}}};
      limits.odd[static_cast<size_t>(cover::Oddity::kChangeCipherSpec)].ignored = 2;
      return cover::SampleBuilder({.download = 5000, .calls = 1, .limits = limits}).store();
    }();
    return kStored;
  }

  void wait(Duration span) {
    const Instant end = now + span;
    for (collect(); next_timer() <= end; collect()) {
      now = std::max(now, next_timer());
      if (shard_.next_timer() <= now) {
        shard_.handle_timer(now);
      }
    }
    now = end;
  }

  void send(uint16_t tap, backplane::Kind kind, ByteView body, uint32_t number = 0) {
    Bytes datagram(backplane::kHeaderSize);
    append(datagram, body);
    backplane::seal_datagram(
        {boot(tap), {tap}}, key_of(tap), channels_[tap],
        {.kind = kind, .number = number, .to = {kRelayId}, .time = now + ahead - queued_for},
        datagram);
    shard_.handle_datagram(datagram, now);
  }

  template <typename Body>
  void send(uint16_t tap, const Body& body, backplane::Kind kind = Body::kKind) {
    send(tap, kind, backplane::bytes_of(body));
  }

  const std::vector<Sent>& peek(backplane::Kind kind) { return sent_[kind]; }

  // Removes and returns what the shard has sent of one kind.
  std::vector<Sent> take(backplane::Kind kind) {
    collect();
    return std::exchange(sent_[kind], {});
  }

  template <typename Body>
  std::vector<Body> take() {
    std::vector<Body> bodies;
    for (const Sent& sent : take(Body::kKind)) {
      bodies.push_back(backplane::Message{sent.header, sent.body}.as<Body>().value());
    }
    return bodies;
  }

  void reload(const config::Fleet& fleet) { shard_.reload(settings_with_decoy(fleet), now); }
  void introduce(uint16_t node) { channels_[node].learn(last_ping.begin()->second.boot, 0); }
  void wipe(uint16_t tap) { ++wipes_[tap]; }
  uint64_t boot(uint16_t tap) { return 1 + wipes_[tap]; }
  [[nodiscard]] const Stats& stats() const { return shard_.stats(); }
  Shard& shard() { return shard_; }

  Instant now{100s};
  // How long ago the taps sent what they are told to.
  Duration queued_for{};
  // Of the taps' clocks.
  Duration ahead{};
  FakeEgress egress;
  // From the next reload on.
  std::vector<Catalogue::Batch> pool;
  std::set<uint16_t> silent;
  std::set<uint16_t> unplugged;
  // These set their pongs' spare byte, as a tap would to say that nothing crosses its link.
  std::set<uint16_t> idle;
  // Only datagrams of up to that size reach these.
  std::set<uint16_t> narrow;
  size_t narrow_way = 1472;
  // Only urgent messages reach any tap.
  bool is_full = false;
  std::map<uint16_t, uint32_t> generations;
  // Its pongs echo a ping that left so long ago.
  std::map<uint16_t, Duration> pong_delays;
  std::map<uint16_t, backplane::Ping> last_ping;
  // Up to which length the last Emits for each tap could have been joined.
  std::map<uint16_t, size_t> room;
  size_t unanswered_pings = 0;
  // The next message that is longer than this throws.
  size_t throws_beyond = SIZE_MAX;

 private:
  [[nodiscard]] std::shared_ptr<Settings> settings_with_decoy(const config::Fleet& fleet) const {
    auto settings = settings_of(fleet);
    settings->catalogue().add_decoy(fleet.decoys.front(), profile_);
    settings->catalogue().add_pool(fleet.decoys.front().name, pool);
    return settings;
  }

  MutableBytes datagram(const Endpoint& to, size_t size) override {
    if (size > throws_beyond) {
      throws_beyond = SIZE_MAX;
      throw std::length_error("planted");
    }
    room[to.address.bytes.back()] = room_;
    return outgoing_.emplace(std::max(due_, now), size)->second;
  }
  void hold_until(Instant due) override { due_ = due; }
  void join_up_to(size_t most) override { room_ = most; }

  [[nodiscard]] Instant next_timer() const {
    return std::min(shard_.next_timer(), outgoing_.empty() ? kNever : outgoing_.begin()->first);
  }

  void answer_length_trial(uint16_t tap, ByteView body) {
    if (!silent.contains(tap) && !is_full &&
        (!narrow.contains(tap) || backplane::kHeaderSize + body.size() <= narrow_way)) {
      send(tap, backplane::Kind::kMeasured, body.first(std::min(body.size(), backplane::kMaxBody)));
    }
  }

  void collect() {
    while (!outgoing_.empty() && outgoing_.begin()->first <= now) {
      const Bytes datagram = std::move(outgoing_.extract(outgoing_.begin()).mapped());
      Sent sent{.body = to_bytes(ByteView(datagram).subspan(backplane::kHeaderSize))};
      std::memcpy(&sent.header, datagram.data(), backplane::kHeaderSize);
      if (sent.header.kind == backplane::Kind::kMeasure && Reader(sent.body).u64() == 0) {
        answer_length_trial(sent.header.to.node, sent.body);
      } else if (sent.header.kind == backplane::Kind::kMeasure &&
                 sent.body.size() == sizeof(backplane::Measure)) {
        if (!silent.contains(sent.header.to.node) && !is_full) {
          send(sent.header.to.node, backplane::Kind::kMeasured, sent.body, datagram.size());
        }
      } else if (sent.header.kind != backplane::Kind::kPing) {
        sent_[sent.header.kind].push_back(sent);
      } else if (const uint16_t tap = sent.header.to.node; !silent.contains(tap)) {
        last_ping[tap] = backplane::Message{sent.header, sent.body}.as<backplane::Ping>().value();
        channels_[tap].learn(last_ping[tap].boot, 0);
        send(tap, backplane::Pong{.boot = boot(tap),
                                  .echo = sent.header.time - pong_delays[tap],
                                  .ready = 1,
                                  .link_is_down = unplugged.contains(tap),
                                  .generation = generations[tap],
                                  .unused_too = {idle.contains(tap)}});
      } else {
        ++unanswered_pings;
      }
    }
  }

  std::multimap<Instant, Bytes> outgoing_;
  size_t room_ = 0;
  Instant due_ = backplane::kAtOnce;
  std::map<backplane::Kind, std::vector<Sent>> sent_;
  std::map<uint16_t, backplane::Channel> channels_;
  std::map<uint16_t, uint64_t> wipes_;
  Bytes profile_;
  crypto::Random random_;
  Shard shard_;
};

}  // namespace refract::relay
