#include "replay/scripts.hpp"

#include <map>

#include "io/capture/capture_file.hpp"
#include "tap/path/handshakes.hpp"
#include "tcp/segment.hpp"
#include "wire/error.hpp"

namespace refract::replay {
namespace {

constexpr size_t kMtu = 1500;

struct Packet {
  Side from{};
  Bytes bytes;
};

// Plain Ethernet for most flows, and VLAN, QinQ or MPLS for a tenth each.
Bytes link_header(bool v4, uint64_t draw) {
  const uint16_t type = v4 ? frame::kIpv4Type : frame::kIpv6Type;
  Writer out;
  out.bytes(*from_hex("020000000002 020000000001"));
  switch (draw % 10) {
    case 1:
      return out.u32(0x8100'0007).u16(type).take();
    case 2:
      return out.u32(0x88a8'0007).u32(0x8100'0008).u16(type).take();
    case 3:
      return out.u16(0x8847).u32(0x1040).u32(0x2140).take();
    default:
      return out.u16(type).take();
  }
}

Frame frame_of(const Packet& packet, Bytes link) {
  Frame frame{packet.from, std::move(link)};
  append(frame.bytes, packet.bytes);
  Layout layout;
  if (locate_frame(Head::of(frame.bytes), frame.from, layout) && !layout.is_icmp) {
    frame.layout = layout;
  }
  return frame;
}

// The number of frames up to the end of a candidate hello, whose first it marks, or 0.
size_t mark_opening(std::vector<Frame>& frames) {
  if (!frames[0].layout || frames[0].from != Side::kClient || !frames[0].layout->has(tcp::kSyn)) {
    return 0;
  }
  const uint32_t start = frames[0].layout->seq + 1;
  uint32_t size = 0;
  for (size_t i = 1; i < frames.size(); ++i) {
    const Layout& layout = *frames[i].layout;
    if (frames[i].from != Side::kClient || layout.payload_size() == 0) {
      continue;
    }
    if (size == 0) {
      size = layout.seq == start ? tap::candidate_size(Head::of(frames[i].bytes), layout) : 1;
      if (size == 1) {
        return 0;
      }
      frames[i].starts_hello = true;
    }
    if (layout.seq_end() - start >= size) {
      return i + 1;
    }
  }
  return 0;
}

void readdress(Frame& frame, const Endpoint& decoy) {
  const Layout& layout = *frame.layout;
  const ByteView address = decoy.address.raw();
  const size_t source = layout.ip + (address.size() == 4 ? 12 : 8);
  const bool is_source = frame.from == Side::kDecoy;
  std::ranges::copy(address, &frame.bytes[source + (is_source ? 0 : address.size())]);
  raw::store_be16(&frame.bytes[layout.transport + (is_source ? 0 : 2)], decoy.port);
}

// So many packets behind the hello are part of the opening too.
Script script_of(const std::vector<Packet>& packets, const Decoys& decoys, uint64_t link_draw,
                 size_t flight = 0) {
  const bool v4 = packets[0].bytes[0] >> 4 == 4;
  std::vector<Frame> frames;
  frames.reserve(packets.size());
  for (const Packet& packet : packets) {
    frames.push_back(frame_of(packet, link_header(v4, link_draw)));
  }
  const size_t opening = mark_opening(frames) + flight;
  const Endpoint& decoy = v4 ? decoys.v4 : decoys.v6;
  Script script{decoy.address};
  for (size_t i = 0; i < frames.size(); ++i) {
    if (opening > 0) {
      readdress(frames[i], decoy);
    }
    if (i < opening) {
      script.opening.push_back(frames[i]);
    } else if (!frames[i].layout || !frames[i].layout->has(tcp::kSyn)) {
      script.body.push_back(frames[i]);
    }
  }
  if (script.body.empty()) {
    script.body.push_back(frames.back());
    script.body.back().starts_hello = false;
  }
  return script;
}

// Writes the packets of one made-up flow.
class Composer {
 public:
  Composer(bool v4, bool timestamps, crypto::Random& random)
      : client_(*Endpoint::parse(v4 ? "198.18.0.1:1" : "[2001:db8:1::1]:1")),
        timestamps_(timestamps),
        random_(random) {}

  [[nodiscard]] size_t full_payload() const { return client_.address.is_v4() ? 1448 : 1428; }

  void add(Side from, uint8_t flags, ByteView payload = {}) {
    const bool up = from == Side::kClient;
    tcp::Segment segment;
    segment.source = segment.destination = client_;
    segment.seq = sent_[up];
    segment.ack = sent_[!up];
    segment.flags = flags;
    segment.timestamps = timestamps_ ? std::optional(tcp::Timestamps{1, 1}) : std::nullopt;
    segment.payload = payload;
    sent_[up] = segment.end();
    packets.push_back({from, tcp::to_packet(segment)});
  }

  void add_data(Side from, size_t size) { add(from, tcp::kAck, noise(size)); }

  void add_hello(size_t size) {
    Bytes hello = noise(size);
    SpanWriter(hello).u8(22).u16(0x0301).u16(size - 5).u8(1).u24(size - 9).u16(0x0303);
    hello[tap::kHelloSessionId - 1] = 32;
    for (Reader rest(hello); !rest.empty();) {
      add(Side::kClient, tcp::kAck, rest.bytes(std::min(rest.remaining(), full_payload())));
    }
  }

  std::vector<Packet> packets;

 private:
  Bytes noise(size_t size) {
    Bytes bytes(size);
    random_.fill(bytes);
    return bytes;
  }

  Endpoint client_;
  bool timestamps_;
  crypto::Random& random_;
  std::array<tcp::Seq, 2> sent_{};
};

}  // namespace

std::vector<Script> standard_scripts(const Decoys& decoys, crypto::Random& random, size_t flight) {
  std::vector<Script> scripts;
  for (uint64_t i = 0; i < 20; ++i) {
    Composer flow(i % 4 != 0, true, random);
    flow.add(Side::kClient, tcp::kSyn);
    flow.add(Side::kDecoy, tcp::kSyn | tcp::kAck);
    flow.add(Side::kClient, tcp::kAck);
    flow.add_hello(i < 10 ? 517 : 1900 + random.below(110));
    for (size_t packet = 0; packet < flight; ++packet) {
      flow.add_data(Side::kDecoy, flow.full_payload());
    }
    for (int round = 0; round < 2; ++round) {
      flow.add_data(Side::kClient, 40 + random.below(700));
      for (int pair = 0; pair < 3; ++pair) {
        flow.add_data(Side::kDecoy, flow.full_payload());
        flow.add_data(pair == round ? Side::kClient : Side::kDecoy, flow.full_payload());
        flow.add(Side::kClient, tcp::kAck);
      }
      flow.add(Side::kDecoy, tcp::kAck);
    }
    scripts.push_back(script_of(flow.packets, decoys, i, flight));
  }
  return scripts;
}

std::vector<Script> smallest_scripts(const Decoys& decoys, crypto::Random& random) {
  Composer flow(true, false, random);
  flow.add(Side::kClient, tcp::kSyn);
  flow.add_hello(517);
  flow.add_data(Side::kClient, 10);
  flow.add_data(Side::kDecoy, 10);
  return {script_of(flow.packets, decoys, 0)};
}

std::vector<Script> unlisted_scripts(crypto::Random& random) {
  std::vector<Script> scripts;
  Endpoint server = *Endpoint::parse("198.19.128.0:443");
  for (uint16_t i = 0; i < 1024; ++i) {
    raw::store_be16(&server.address.bytes[14], 0x8000 + i);
    scripts.push_back(smallest_scripts({server}, random)[0]);
  }
  return scripts;
}

std::vector<Script> flood_scripts(const Decoys& decoys, crypto::Random& random) {
  Composer flow(true, false, random);
  flow.add(Side::kClient, tcp::kSyn);
  flow.add_hello(tap::kHelloTagEnd);
  flow.add(Side::kDecoy, tcp::kAck);
  return {script_of(flow.packets, decoys, 0)};
}

std::vector<Script> captured_scripts(const std::filesystem::path& path, const Decoys& decoys,
                                     crypto::Random& random) {
  constexpr size_t kMostPackets = 200'000;
  std::map<FlowKey, std::vector<Packet>> flows;
  std::vector<Script> scripts;
  size_t count = 0;
  io::read_capture(path, [&](ByteView packet, Instant) {
    if (packet.size() > kMtu || ++count > kMostPackets) {
      return;
    }
    const std::optional<FlowKey> key = flow_of_packet(packet, Side::kDecoy);
    if (!key) {
      scripts.push_back(script_of({{Side::kClient, to_bytes(packet)}}, decoys, random.u64()));
    } else if (key->decoy.port < key->client.port) {
      flows[*key].push_back({Side::kDecoy, to_bytes(packet)});
    } else {
      flows[{key->decoy, key->client}].push_back({Side::kClient, to_bytes(packet)});
    }
  });
  for (const auto& [key, packets] : flows) {
    scripts.push_back(script_of(packets, decoys, random.u64()));
  }
  if (scripts.empty()) {
    throw Error("{} has no IP packet of {} bytes or fewer", path.string(), kMtu);
  }
  return scripts;
}

}  // namespace refract::replay
