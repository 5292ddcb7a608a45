#pragma once

#include <gtest/gtest.h>

#include "relay/fake_egress.hpp"
#include "relay/rig.hpp"
#include "relay/station.hpp"
#include "relay/tunnels/session.hpp"
#include "tunnel/lane.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {

using tunnel::Role;

// A client's tunnel, joined to a session by one flow that never fails.
struct SessionTest : testing::Test, backplane::Sink {
  static constexpr size_t kRecord = 16'000;

  SessionTest() {
    context.sessions.add(session);
    near.attach(client);
    far.attach(session->tunnel());
  }

  MutableBytes datagram(const Endpoint& /*to*/, size_t /*size*/) override { return {}; }

  void serve() {
    context.timers.run(now);
    while (context.sessions.waiting_since() != kNever) {
      context.sessions.serve_one(now);
    }
  }

  // The client's next record, to which none answers.
  void hear_record(size_t size = kRecord) {
    Bytes record(size);
    near.seal(offset, record, now);
    far.open(offset, record, now);
    session->poke(now);
    serve();
  }

  // One record each way, in no time.
  void swap_records(size_t size) {
    hear_record(size);
    Bytes record(size);
    far.seal(offset, record, now);
    near.open(offset, record, now);
    offset += size;
    far.delivered(offset, now);
  }

  void exchange(int records = 3) {
    for (; records > 0; --records, now += 1ms) {
      swap_records(kRecord);
    }
  }

  // With no word from the client.
  void wait(Duration span) {
    for (const Instant end = now + span; now < end; now += 10ms) {
      serve();
    }
  }

  FakeEgress::Peer& connect() {
    id = client->open({"198.18.0.1", 443}).value();
    exchange();
    egress.peers.back().become(Socket::State::kOpen, now);
    return egress.peers.back();
  }

  // With the client in touch.
  void go_on(Duration span) {
    for (const Instant end = now + span; now < end; now += 10ms) {
      exchange(1);
    }
  }

  // The open connections to the one decoy.
  std::vector<FakeEgress::Peer*> probes() {
    std::vector<FakeEgress::Peer*> found;
    for (FakeEgress::Peer& peer : egress.peers) {
      if (peer.listener != nullptr && peer.endpoint.address == address("198.18.4.1")) {
        found.push_back(&peer);
      }
    }
    return found;
  }

  void dial_in_vain(const std::string& host = "198.18.0.1") {
    id = client->open({host, 443}).value();
    exchange();
    egress.peers.back().become(Socket::State::kUnreachable, now);
    exchange();
  }

  // As a client does that was sent away, and has found no better relay.
  void come_back() {
    session = std::make_shared<Session>(context, session->id() + 1, secret, now);
    context.sessions.add(session);
    client = std::make_shared<tunnel::Tunnel>(Role::kClient, secret, tunnel::Limits{});
    std::destroy_at(&near);
    std::construct_at(&near, Role::kClient, secret)->attach(client);
    std::destroy_at(&far);
    std::construct_at(&far, Role::kRelay, secret)->attach(session->tunnel());
    offset = 0;
  }

  bool takes_new_users() {
    context.stats.outage = context.uplink.outage();
    return context.admission.is_accepting(*context.settings);
  }

  uint32_t misses() {
    context.stats.outage = context.uplink.outage();
    context.admission.review(*context.settings, now);
    return backplane::Load::unpack(context.admission.rank(*context.settings)).misses;
  }

  Bytes read() {
    Bytes all;
    for (ByteView more; !(more = client->peek(id)).empty(); client->consume(id, more.size())) {
      append(all, more);
    }
    return all;
  }

  Bytes noise(size_t size) {
    Bytes bytes(size);
    random.fill(bytes);
    return bytes;
  }

  Instant now{1s};
  crypto::Random random{1};
  FakeEgress egress;
  Context context{.settings = settings_of(small_fleet()),
                  .random = random,
                  .egress = egress,
                  .port = {{}, key_of, *this}};
  const tunnel::Secret secret{7};
  std::shared_ptr<Session> session = std::make_shared<Session>(context, 1, secret, now);
  std::shared_ptr<tunnel::Tunnel> client =
      std::make_shared<tunnel::Tunnel>(Role::kClient, secret, tunnel::Limits{});
  tunnel::Lane near{Role::kClient, secret};
  tunnel::Lane far{Role::kRelay, secret};
  uint64_t offset = 0;
  tunnel::StreamId id = 0;
};

}  // namespace refract::relay
