#include <cstdlib>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

// An authentic message about the flow, whatever else it says.
void send_anything(Rig& rig, const Conversation& talk, Reader& input) {
  const auto tap = static_cast<uint16_t>(1 + input.u8() % 3);
  const auto kind = static_cast<Kind>(input.u8() % 38);
  const uint8_t number = input.u8();
  Bytes body = carries_packet(kind) ? Bytes() : to_bytes(backplane::bytes_of(talk.flow));
  append(body, input.prefixed(1));
  body.resize(carries_packet(kind) ? body.size() : sizeof(backplane::ClaimReply));
  rig.send(tap, kind, body, number);
}

// Another relay takes the flow on, from the last packet that the first has sent.
void succeed(Rig& rig, Conversation& talk, Reader& input) {
  const auto claims = rig.take<backplane::Claim>();
  rig.wait(11ms);
  const std::vector<Bytes> heard = talk.hear(rig);
  if (claims.empty() || heard.empty()) {
    return;
  }
  const Bytes& last = heard.at(input.u8() % heard.size());
  rig.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 2}});
  rig.send(Conversation::kGate,
           backplane::ClaimReply{.flow = talk.flow,
                                 .fin_sent = static_cast<uint8_t>(input.u8() % 8 == 7),
                                 .epoch = 3,
                                 .next_seq = tcp::parse_segment(last)->end().value,
                                 .last = talk.passed(last),
                                 .will = claims.front().will});
  talk.acknowledge(Kind::kOwnReply, 3);
}

// What a tap reports of the client, near where that really is.
void report(Rig& rig, Conversation& talk, Reader& input) {
  const tcp::Header next = tcp::parse_segment(talk.client_packet(tcp::kAck)).value();
  const auto near = [&](tcp::Seq seq) { return (seq + (input.u8() ^ 128) * 64 - 8192).value; };
  rig.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = input.u8()},
                                                     {.advanced = rig.now - input.u8() * 1ms,
                                                      .seq_end = near(next.seq),
                                                      .ack = near(next.ack),
                                                      .known = static_cast<uint8_t>(input.u8() % 3),
                                                      .fin = static_cast<uint8_t>(input.u8() % 2),
                                                      .window = input.u16()}});
}

// Other flows find the way longer, and a tap says why.
void read_queues(Rig& rig, const Conversation& talk, Reader& input) {
  Conversation other(rig, 1 + input.u8(), Conversation::kDecoyTrip + 100us * input.u8());
  other.acknowledges_hello = true;
  other.offer_in_time();
  const auto tap = static_cast<uint16_t>(1 + input.u8() % 2);
  for (int left = input.u8() % 16; left > 0; --left) {
    rig.send(tap, backplane::QueueReading{talk.flow.key.decoy.address, input.u16(), input.u16()},
             Kind::kQueues);
    rig.wait(input.u8() * 100us);
  }
}

void step(Rig& rig, Conversation& talk, Reader& input) {
  switch (input.u8() % 15) {
    case 14:
      read_queues(rig, talk, input);
      break;
    case 10:
      // Taps' stamps may be late, or early, by microseconds or by hours.
      rig.queued_for = (input.u8() % 4 == 0 ? -1us : 1us) * (int64_t{1} << input.u8() % 34);
      talk.from_client({}, input.u8(), Kind::kDiverted);
      rig.queued_for = {};
      break;
    case 11:
      succeed(rig, talk, input);
      break;
    case 12:
      report(rig, talk, input);
      break;
    case 13:
      talk.from_client({}, tcp::kRst, Kind::kDiverted);
      break;
    case 0:
      rig.wait(input.u8() * 1ms);
      break;
    case 1:
      talk.from_client(input.prefixed(1));
      break;
    case 2:
      talk.from_client({}, input.u8());
      break;
    case 3:
      talk.from_decoy(input.prefixed(1));
      break;
    case 4:
      talk.answer_claim(static_cast<backplane::Status>(input.u8() % 6));
      break;
    case 5:
      rig.send(Conversation::kGate, Kind::kSilenced, talk.decoy_packet(input.prefixed(1)));
      break;
    case 6:
      rig.wipe(1 + input.u8() % 3);
      break;
    case 7:
      rig.now += input.u8() * 10ms;
      break;
    case 8:
      talk.hear(rig);
      break;
    default:
      send_anything(rig, talk, input);
  }
}

}  // namespace
}  // namespace refract::relay

// The input is a will, and also what happens to one flow from some point of its handoff on.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  using namespace refract::relay;
  Reader will({data, size});
  Will::read(will);

  Rig rig;
  Conversation talk(rig);
  Reader input({data, size});
  const uint8_t stage = input.u8() % 4;
  talk.mss = input.u8() % 2 == 0 ? talk.mss : input.u16();
  talk.full_segment = input.u8() % 2 == 0 ? 0 : input.u8() * 3;
  if (stage < 2) {
    talk.hello();
  } else {
    talk.offer_in_time();
  }
  if (stage == 1) {
    talk.answer_watch(Conversation::kGate, true);
  } else if (stage == 3) {
    talk.answer_claim(backplane::Status::kOk);
  }
  while (!input.empty()) {
    step(rig, talk, input);
    for (const Rig::Sent& sent : rig.peek(Kind::kEmit)) {
      if (sent.body.size() > backplane::kMaxPacket) {
        std::abort();
      }
    }
  }
  // Whatever happened, nothing may stay.
  for (const Instant limit = rig.now + 1h; rig.stats().entries + rig.stats().tunnels != 0;) {
    rig.now += 1min;
    rig.wait(1ms);
    if (rig.now > limit) {
      std::abort();
    }
  }
  return 0;
}
