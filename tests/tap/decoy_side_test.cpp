// All that a decoy's side can send about a flow, other than plain segments.

#include "known_bug.hpp"
#include "tap/fragments.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

constexpr int64_t kFar = 50'000'000;

struct Error {
  const char* name;
  // Type and code.
  uint16_t v4;
  uint16_t v6;
};

constexpr std::array kRefusals{
    Error{"no route", 0x0300, 0x0100},        Error{"no host", 0x0301, 0x0103},
    Error{"no protocol", 0x0302, 0x0106},     Error{"no port", 0x0303, 0x0104},
    Error{"host prohibited", 0x030a, 0x0105}, Error{"prohibited", 0x030d, 0x0101},
    Error{"source quench", 0x0400, 0x0102},   Error{"redirect", 0x0501, 0x0107}};
constexpr std::array kPathErrors{
    Error{"too big", 0x0304, 0x0200}, Error{"time exceeded", 0x0b00, 0x0300},
    Error{"never joined", 0x0b01, 0x0301}, Error{"bad parameter", 0x0c00, 0x0400}};

bool is_v4(const Connection& flow) { return flow.id.key.client.address.is_v4(); }

// From the decoy, or from a router on the way to it.
Bytes error_about(const Connection& flow, Error error, ByteView quoted, bool from_router = false) {
  const Bytes model = flow.down(0, 0);
  const size_t size = frame::kIcmpSize + quoted.size();
  Writer out;
  if (is_v4(flow)) {
    out.u16(0x45c0).u16(frame::kIpv4Size + size).u32(0).u8(64).u8(frame::kIcmp).u16(0);
    out.bytes(ByteView(model).subspan(12, 8)).u16(error.v4);
  } else {
    out.u32(6U << 28).u16(size).u8(frame::kIcmpv6).u8(64);
    out.bytes(ByteView(model).subspan(8, 32)).u16(error.v6);
  }
  Bytes packet = out.u16(0).u32(0).bytes(quoted).take();
  packet[is_v4(flow) ? 15 : 23] += from_router ? 1 : 0;
  return packet;
}

// The least that a router must quote.
Bytes shortest_quote(const Connection& flow, Bytes packet) {
  packet.resize(is_v4(flow) ? frame::kIpv4Size + 8 : packet.size());
  return packet;
}

Bytes short_lived(const Bytes& packet) {
  tcp::Segment segment = tcp::parse_segment(packet).value();
  segment.ttl = 3;
  return to_packet(segment);
}

class DecoySide : public Path {
 protected:
  // The RST that the tap sends the decoy.
  Bytes draw_reset(int64_t heard = 600) {
    const Bytes frame =
        from_decoy(flow.packet(Side::kDecoy, tcp::kAck, 1000, heard)).to_decoy.at(0);
    return to_bytes(ByteView(frame).subspan(frame::kEthernetSize));
  }

  // One that the tap sent before it started empty, and so as good as another tap's.
  Bytes reset_of_another_tap() {
    ask(relay, Own{flow.id, 1, 2});
    const Bytes reset = draw_reset();
    std::ranges::fill(path->tables().flow_buckets, Bucket{});
    ++shared().hash_seed;
    return reset;
  }

  bool is_heard(ByteView packet) { return !from_decoy(packet).to_client.empty(); }

  void expect_error(bool heard, std::span<const Error> errors, const Bytes& about) {
    for (const Error& error : errors) {
      for (const Bytes& quote : {about, shortest_quote(flow, about)}) {
        for (const bool from_router : {false, true}) {
          const Bytes packet = error_about(flow, error, quote, from_router);
          EXPECT_TRUE(heard ? passes(Side::kDecoy, packet) : !is_heard(packet))
              << error.name << ", quoting " << quote.size() << " bytes";
        }
      }
    }
  }

  const std::array<Connection, 2> families{Connection(), Connection::ipv6()};
};

INSTANTIATE_TEST_SUITE_P(Both, DecoySide, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(DecoySide, NoErrorAboutATapsResetIsHeard) {
  for (const Connection& each : families) {
    flow = each;
    own_at_gate();
    const Bytes reset = draw_reset();
    const auto expect_silence = [&] {
      expect_error(false, kRefusals, reset);
      expect_error(false, kPathErrors, reset);
    };
    expect_silence();
    ask(relay, Release{flow.id, 1});
    expect_silence();
    from_client(flow.packet(Side::kClient, tcp::kSyn, kFar, 0));
    expect_silence();
  }
}

TEST_P(DecoySide, NorIsOneAboutTheResetOfADecoyThatHasHeardAnUpload) {
  own_at_gate();
  expect_error(false, kPathErrors, draw_reset(500'000));
}

// A censor can send one to a host of its own, and see whether it arrives.
TEST_P(DecoySide, ARefusalToAnotherHostFaresAlikeOnEveryFlow) {
  for (const Connection& each : families) {
    flow = each;
    const auto expect_passage = [&] {
      for (const size_t byte : {is_v4(flow) ? 12 : 0, 15}) {
        Connection censors = flow;
        ++censors.id.key.client.address.bytes[byte];
        const Bytes refusal = error_about(censors, kRefusals[5], flow.up(600, {}));
        EXPECT_TRUE(passes(Side::kClient, refusal));
        EXPECT_TRUE(passes(Side::kDecoy, refusal));
      }
    };
    expect_passage();
    ask(relay, Own{flow.id, 1, 2});
    expect_passage();
  }
}

TEST_P(DecoySide, NoRefusalIsHeardAtATapWhoseSidesAreSwapped) {
  for (const Connection& each : families) {
    flow = each;
    const Bytes refusal = error_about(flow, kRefusals[5], flow.up(600, {}), true);
    ask<WatchReply>(relay, Watch{flow.id});
    ask(relay, Own{flow.id, 1, 2});
    EXPECT_FALSE(passes(Side::kClient, refusal));
    EXPECT_FALSE(passes(Side::kClient, error_about(flow, kPathErrors[1], draw_reset())));
    EXPECT_TRUE(passes(Side::kClient, error_about(flow, kPathErrors[1], flow.up(600, {}))));
    ask(relay, Release{flow.id, 1});
    EXPECT_FALSE(passes(Side::kClient, refusal));
    age(2 * kLinger);
    shared().ready = false;
    EXPECT_TRUE(passes(Side::kClient, refusal)) << "it prolongs no entry, and is not held back";
    shared().ready = true;
  }
}

TEST_P(DecoySide, ATapThatHasOnlyTheWatchSilencesThoseErrorsToo) {
  for (const Connection& each : families) {
    flow = each;
    const Bytes reset = reset_of_another_tap();
    ASSERT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kOk);
    expect_error(false, kRefusals, reset);
    expect_error(false, kPathErrors, reset);
    expect_error(false, kRefusals, flow.up(600, Bytes(10)));
    expect_error(true, kPathErrors, flow.up(600, Bytes(10)));
  }
}

TEST_P(DecoySide, AFirewallThatRefusesTheClientsSegmentsIsNotHeard) {
  for (const Connection& each : families) {
    flow = each;
    ask(relay, Own{flow.id, 1, 2});
    expect_error(false, kRefusals, flow.up(600, Bytes(10)));
    ask(relay, Release{flow.id, 1});
    for (int tries = 0; tries < 4; ++tries) {
      expect_error(false, kRefusals, flow.up(600, Bytes(10)));
      age(120s);
    }
  }
}

TEST_P(DecoySide, ErrorsAboutWhatWasForwardedOnPurposePass) {
  for (const Connection& each : families) {
    flow = each;
    ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
    const Bytes data = flow.up(600, Bytes(100));
    for (const Bytes& packet : {short_lived(data), fragment_of(data, 0, 48)}) {
      ASSERT_TRUE(passes(Side::kClient, packet));
      expect_error(true, kPathErrors, packet);
    }
    const Bytes of_another = flow.packet(Side::kClient, tcp::kAck, kFar, kFar);
    ASSERT_TRUE(passes(Side::kClient, of_another));
    expect_error(true, kPathErrors, of_another);
  }
}

TEST_P(DecoySide, AForgedResetWithALowTtlDrawsItsErrorAsOnAnOrdinaryFlow) {
  for (const Connection& each : families) {
    flow = each;
    ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
    const Bytes reset = short_lived(flow.packet(Side::kClient, tcp::kRst, 600, 0));
    ASSERT_TRUE(passes(Side::kClient, reset));
    expect_error(true, kPathErrors, reset);
    expect_error(false, kRefusals, reset);
  }
}

TEST_P(DecoySide, SoDoesAForgedSyn) {
  ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
  const Effects effects = from_client(short_lived(flow.packet(Side::kClient, tcp::kSyn, kFar, 0)));
  KNOWN_BUG(1384, { EXPECT_EQ(effects.to_decoy.size(), 1); });
}

TEST_P(DecoySide, NoRefusalIsHeardHoweverFarOffTheSegmentsNumbers) {
  for (const Connection& each : families) {
    flow = each;
    const Bytes probe = flow.packet(Side::kClient, tcp::kAck, kFar, kFar);
    const auto expect_silence = [&] {
      ASSERT_TRUE(passes(Side::kClient, probe));
      expect_error(false, kRefusals, probe);
    };
    ask<WatchReply>(relay, Watch{flow.id});
    expect_silence();
    ask(relay, Own{flow.id, 1, 2});
    expect_silence();
    ask(relay, Release{flow.id, 1});
    expect_silence();
  }
}

TEST_P(DecoySide, ALaterConnectionOnTheSamePortsGetsItsRefusals) {
  for (const Connection& each : families) {
    flow = each;
    own_at_gate();
    ask(relay, Release{flow.id, 1});
    const Bytes syn = flow.packet(Side::kClient, tcp::kSyn, kFar, 0);
    EXPECT_TRUE(passes(Side::kDecoy, error_about(flow, kRefusals[0], syn))) << "by another link";
    ASSERT_TRUE(passes(Side::kClient, syn));
    expect_error(true, kRefusals, syn);
    expect_error(true, kRefusals, flow.packet(Side::kClient, tcp::kAck, kFar + 1, kFar));
  }
}

// The segment may be a censor's probe, or a later connection's whose handshake took another link.
TEST_P(DecoySide, AFarOffSegmentDrawsTheSameRefusalOnOrdinaryAndOwnedFlows) {
  const Bytes segment = flow.packet(Side::kClient, tcp::kAck, kFar, kFar);
  const auto is_refused = [&] {
    return passes(Side::kClient, segment) &&
           passes(Side::kDecoy, error_about(flow, kRefusals[5], segment));
  };
  ASSERT_TRUE(is_refused());
  own_at_gate();
  KNOWN_BUG(167, { EXPECT_TRUE(is_refused()); });
}

// Any host may send one from its own address.
TEST_P(DecoySide, AStrangersRefusalFaresAlikeOnOrdinaryAndOwnedFlows) {
  Bytes refusal = error_about(flow, kRefusals[5], flow.up(600, {}));
  raw::store_be32(&refusal[12], 0xc0000201);
  ASSERT_TRUE(passes(Side::kDecoy, refusal));
  own_at_gate();
  KNOWN_BUG(1385, { EXPECT_TRUE(passes(Side::kDecoy, refusal)); });
}

TEST_P(DecoySide, PlainFlowsGetEveryError) {
  for (const Connection& each : families) {
    flow = each;
    const auto expect_all = [&] {
      for (const Bytes& packet :
           {flow.up(0, Bytes(10)), flow.packet(Side::kClient, tcp::kRst, 0, 0)}) {
        expect_error(true, kRefusals, packet);
        expect_error(true, kPathErrors, packet);
      }
    };
    own_at_gate();
    ++flow.id.key.client.port;
    expect_all();
    watch_at_gate();
    expect_all();
    ask(relay, Release{flow.id});
    expect_all();
  }
}

TEST_P(DecoySide, WhatIsNoErrorPassesWhateverItHolds) {
  for (const Connection& each : families) {
    flow = each;
    own_at_gate();
    expect_error(true, std::array{Error{"echo reply", 0, 0x8100}}, draw_reset());
    const Bytes cut = to_bytes(ByteView(draw_reset()).first(is_v4(flow) ? 27 : 47));
    EXPECT_TRUE(passes(Side::kDecoy, error_about(flow, kRefusals[0], cut)));
  }
}

TEST_P(DecoySide, ATapThatIsNotReadyHoldsBackErrorsOnlyAboutListedDecoys) {
  shared().ready = false;
  expect_error(false, kRefusals, flow.up(0, {}));
  flow.id.key.decoy = endpoint("198.18.9.10:443");
  expect_error(true, kRefusals, flow.up(0, {}));
}

TEST_P(DecoySide, NoChainOfExtensionsHidesASegmentOrAnError) {
  flow = Connection::ipv6();
  const auto chains = [](const Bytes& packet) {
    return std::vector{behind_extensions(packet, 1), behind_extensions(packet, 5),
                       behind_extensions(packet, 140), behind_extensions(packet, 1, 120),
                       behind_extensions(packet, 2, 256)};
  };
  std::vector<Bytes> packets = chains(flow.down(1000, 100));
  const Bytes segment = flow.up(600, Bytes(10));
  std::ranges::copy(chains(error_about(flow, kRefusals[0], segment)), std::back_inserter(packets));
  for (const Bytes& quote : chains(segment)) {
    packets.push_back(error_about(flow, kRefusals[0], quote));
  }
  for (const bool owned : {false, true}) {
    if (owned) {
      own_at_gate();
    }
    for (const Bytes& packet : packets) {
      EXPECT_TRUE(owned ? !is_heard(packet) : passes(Side::kDecoy, packet)) << packet.size();
    }
  }
}

TEST_P(DecoySide, NoClaimWinsOnceASegmentHasPassedBehindALongChain) {
  flow = Connection::ipv6();
  watch_at_gate();
  EXPECT_TRUE(passes(Side::kDecoy, behind_extensions(flow.down(0, 100), 5)));
  EXPECT_EQ(claim(relay, 0), Status::kMoved);
}

TEST_P(DecoySide, EveryFragmentGoesTheWayOfTheFirst) {
  for (const Connection& each : families) {
    flow = each;
    own_at_gate();
    Connection untagged = flow;
    ++untagged.id.key.client.port;
    std::vector<std::function<Bytes(const Connection&)>> kinds{
        [](const Connection& of) { return of.down(1000, 1200); },
        [](const Connection& of) { return error_about(of, kRefusals[0], of.up(0, Bytes(500))); }};
    if (!is_v4(flow)) {
      kinds.emplace_back(
          [](const Connection& of) { return behind_extensions(of.down(0, 900), 6); });
    }
    uint8_t id = 0;
    for (const auto& make : kinds) {
      const Bytes silenced = make(flow);
      const Bytes other = make(untagged);
      id += 2;
      for (const size_t from : {0, 200, 400}) {
        EXPECT_FALSE(is_heard(fragment_of(silenced, from, from < 400 ? from + 200 : 2000, id)));
        EXPECT_TRUE(passes(Side::kDecoy, fragment_of(other, from, from + 200, id + 1)));
      }
      for (const size_t from : {0, 200}) {
        EXPECT_TRUE(passes(Side::kDecoy, fragment_of(other, from, from + 200, id))) << "same ID";
      }
    }
    for (const size_t from : {0, 8}) {
      EXPECT_FALSE(is_heard(fragment_of(flow.down(1000, 40), from, 8 + 100 * from, 99)));
    }
  }
}

// Relays take no flow without DF, so it takes a new hop that ignores that bit.
TEST_P(DecoySide, AFragmentThatOvertakesTheFirstIsNotHeard) {
  own_at_gate();
  KNOWN_BUG(77, { EXPECT_FALSE(is_heard(fragment_of(flow.down(1000, 1200), 600, 2000))); });
}

TEST_P(DecoySide, AFirstFragmentStillDrawsTheReset) {
  own_at_gate();
  EXPECT_EQ(from_decoy(fragment_of(flow.down(1000, 1200), 0, 600)).to_decoy.size(), 1);
}

TEST_P(DecoySide, AClientThatGetsADecoysPacketsInFragmentsStaysPlainThere) {
  for (const Connection& each : families) {
    flow = each;
    EXPECT_TRUE(passes(Side::kDecoy, fragment_of(flow.down(0, 1200), 600, 2000)));
    ++flow.id.key.client.port;
    EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kUnknown);
    ++flow.id.key.client.address.bytes.back();
    EXPECT_EQ(ask<WatchReply>(relay, Watch{flow.id}).status, Status::kOk);
  }
}

TEST(Recent, ForgetsAHashWhenItsTimeIsUp) {
  Recent<4> set;
  set.keep(7, Instant(2s));
  EXPECT_TRUE(set.has(7, Instant(1s)));
  EXPECT_FALSE(set.has(8, Instant(1s)));
  EXPECT_FALSE(set.has(7, Instant(2s)));
}

}  // namespace
}  // namespace refract::tap::test
