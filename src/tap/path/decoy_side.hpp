#pragma once

// What a decoy's side sends about a flow besides plain segments: ICMP errors, fragments, and
// segments behind long chains of extension headers. None of them may outlast the handoff (P1).

#include "tap/path/client_side.hpp"
#include "tap/path/notes.hpp"
#include "tap/path/unlocated.hpp"

namespace refract::tap {

// Whether the entry's old socket could acknowledge that. A gate sees how far the owner has
// acknowledged an upload, and the decoy can be only a flight ahead, which grows by no more than has
// been acknowledged.
inline bool may_have_heard(const Entry& entry, uint32_t number) {
  constexpr uint32_t kMostAhead = 512 << 10;
  const uint32_t first = entry.flow.client_isn;
  return Remnant::of(entry).may_have_heard(number) ||
         (entry.acknowledged != 0 && !is_past_end(entry, number) &&
          number - first <= (entry.acknowledged - first) * (entry.reused ? 1 : 2) + kMostAhead);
}

// Whether an ICMP error is one that the packet drew on its way, whatever the decoy's sockets: it
// was too big, too old or malformed. Any other tells that it was refused.
inline bool is_about_path(uint8_t protocol, const ByteArray<frame::kIcmpSize>& icmp) {
  constexpr uint8_t kUnreachable = 3, kNeedsFragments = 4, kTimeExceeded = 11, kUnreachableV6 = 1;
  return protocol == frame::kIcmp
             ? icmp[0] >= kTimeExceeded || (icmp[0] == kUnreachable && icmp[1] == kNeedsFragments)
             : icmp[0] != kUnreachableV6;
}

// Fills scratch.layout from the client's segment that is quoted between these offsets in the frame.
inline bool locate_quote(Host& host, uint32_t start, uint32_t end) {
  Layout& layout = host.scratch.layout;
  FlowKey& key = layout.flow.key;
  if (end <= start || !load_head(host, start, end - start)) {
    return false;
  }
  layout.ip = 0;
  layout.forget_kind();
  layout.protocol = frame::kNoProtocol;
  frame::read_ip(host.scratch.head, 0, key.client, key.decoy, layout);
  return find_transport(host, start) && layout.protocol == frame::kTcp &&
         read_tcp_start(host, key.client, key.decoy, end);
}

// Whether the quote in scratch is of a tap's RST. RFC 792 lets it end before the flags.
inline bool quotes_our_reset(const Host& host) {
  const Layout& quote = host.scratch.layout;
  const uint8_t* ip = host.scratch.head.bytes.data();
  return (quote.flags & ~Layout::kRst) == 0 &&
         raw::load_be16(ip + (ip[0] >> 4 == 4 ? 4 : 2)) == reset_mark(host, quote.seq);
}

// Whether an error about the segment in scratch says what the decoy's RST would. A refusal does,
// whatever numbers it quotes, and so is silenced for as long: until a new connection has the ports.
inline bool betrays(const Entry& entry, const Layout& quote, bool about_path) {
  return !about_path && !entry.superseded && !quote.has(Layout::kSyn);
}

enum class IcmpError : uint8_t {
  kNone,  // It is no error about a TCP segment, or does not go to that segment's sender.
  kHarmless,
  kBetrays,
  kOfOurReset,
};

inline bool is_silenced(IcmpError error) { return error >= IcmpError::kBetrays; }

// For the ICMP message in scratch, whose layout becomes that of its quote. It changes no entry.
inline IcmpError classify_error(Host& host) {
  const Layout& layout = host.scratch.layout;
  ByteArray<frame::kIcmpSize> icmp{};
  if (!host.load<frame::kIcmpSize>(layout.transport, &icmp, frame::kIcmpSize) ||
      !frame::is_error(layout.protocol, icmp[0])) {
    return IcmpError::kNone;
  }
  const bool about_path = is_about_path(layout.protocol, icmp);
  // A censor could address one to a host of its own, and see whether it arrives.
  const IpAddress& client = layout.flow.key.client.address;
  const std::array receiver{raw::word(&client, 0), raw::word(&client, 1)};
  if (!locate_quote(host, layout.transport + frame::kIcmpSize, std::min(layout.end, host.size())) ||
      raw::word(&client, 0) != receiver[0] || raw::word(&client, 1) != receiver[1]) {
    return IcmpError::kNone;
  }
  const Hash hash = hash_of(host, layout.flow);
  const Entry* entry = find_entry(host, layout.flow, hash);
  if (quotes_our_reset(host) && ((entry != nullptr && entry->state().phase != Phase::kReleased) ||
                                 has_remnant(host, hash, [](const Remnant&) { return true; }))) {
    return IcmpError::kOfOurReset;
  }
  if (entry == nullptr || !entry->is_live(host.now())) {
    return IcmpError::kHarmless;
  }
  // Only the gate knows that no claim has won.
  const Phase phase = entry->state().phase;
  const bool is_plain = phase == Phase::kReleased ||
                        (phase == Phase::kWatched && entry->gate == host.shared.self.id.node);
  return is_plain || !betrays(*entry, layout, about_path) ? IcmpError::kHarmless
                                                          : IcmpError::kBetrays;
}

REFRACT_VERIFIED_ONCE uint32_t judge_error(Context context) {
  return static_cast<uint32_t>(with_host(context, classify_error));
}

inline Verdict forward_error(Host& host) {
  const Layout& quote = host.scratch.layout;
  const auto error = static_cast<IcmpError>(judge_error(host));
  if (!is_silenced(error)) {
    return error == IcmpError::kHarmless && holds_back(host, true) ? Verdict::kDrop
                                                                   : Verdict::kToClient;
  }
  Entry* entry = find_entry(host, quote.flow, hash_of(host, quote.flow));
  if (error == IcmpError::kBetrays && entry != nullptr && entry->state().silences() &&
      quote.flags != Layout::kRst) {
    // The client still sends by another link.
    entry->expires = std::max(entry->expires, host.now() + backplane::kLongestBackoff);
  }
  host.scratch.counters.add(Count::kSilenced);
  return Verdict::kDrop;
}

inline uint64_t hash_of_hosts(Host& host, const FlowKey& key, uint32_t ip_id = 0) {
  FlowKey hosts = key;
  hosts.client.port = ip_id >> 16;
  hosts.decoy.port = ip_id;
  return Hash::of(hosts, host.shared.hash_seed).value;
}

// Whether this decoy's packets have lately come to this client in fragments. A relay's would not,
// and a fragment that overtook the first would be heard.
inline bool gets_fragments(Host& host, const FlowKey& key, Instant now) {
  return host.shared.fragmented_paths.has(hash_of_hosts(host, key), now);
}

// Only the first fragment names its flow, so the others go the way that it went.
class Fragment {
 public:
  // Of the packet in scratch, which need not be one.
  explicit Fragment(Host& host) : host_(host) {
    constexpr Duration kPathMemory = 1h;
    const Layout& layout = host.scratch.layout;
    if (!layout.is_fragment) {
      return;
    }
    packet_ = hash_of_hosts(host, layout.flow.key, layout.ip_id);
    const Endpoint sender{layout.flow.key.decoy.address, DecoyFilter::kAnyPort};
    if (layout.protocol == frame::kTcp && host.shared.decoys.contains(sender)) {
      host.shared.fragmented_paths.keep(hash_of_hosts(host, layout.flow.key),
                                        host.now() + kPathMemory);
    }
  }

  [[nodiscard]] Verdict follow_first() const {
    if (!host_.shared.silenced_packets.has(packet_, host_.now())) {
      return Verdict::kToClient;
    }
    host_.scratch.counters.add(Count::kSilenced);
    return Verdict::kDrop;
  }

  void lead(Verdict verdict) const {
    constexpr Duration kLongestLag = 2s;
    if (packet_ == 0) {
      return;
    }
    if (verdict == Verdict::kToClient || verdict == Verdict::kToClientAndBackplane) {
      host_.shared.silenced_packets.forget(packet_);
    } else {
      host_.shared.silenced_packets.keep(packet_, host_.now() + kLongestLag);
    }
  }

 private:
  Host& host_;
  uint64_t packet_ = 0;
};

}  // namespace refract::tap
