#pragma once

#include <cstring>
#include <vector>

#include "wire/frame.hpp"
#include "wire/prefetch.hpp"

namespace refract::relay {

// A shortcut from a client's packet to its flow. Each flow has one place, given by the client's
// address and port, and the last to use a place keeps it. Flows that share one are still found in
// the table, so the hash need not be secret.
template <typename Flow>
class RecentFlows {
 public:
  void add(Flow& flow) { places_[place_of(flow.key().client)] = &flow; }
  void remove(const Flow& flow) {
    if (Flow*& place = places_[place_of(flow.key().client)]; place == &flow) {
      place = nullptr;
    }
  }

  // Starts to fetch the first lines of what is probably the packet's flow.
  void prefetch(ByteView packet) const {
    const size_t size = address_size(packet);
    if (const Flow* flow = size > 0 ? places_[place_of(packet, size)] : nullptr) {
      refract::prefetch<Flow::kHotSize>(flow);
    }
  }

  // Null if it is not here.
  [[nodiscard]] Flow* find(ByteView packet) const {
    const size_t size = address_size(packet);
    Flow* flow = size > 0 ? places_[place_of(packet, size)] : nullptr;
    const bool fits = flow != nullptr &&
                      (size == 4 ? is_of<4>(flow->key(), packet) : is_of<16>(flow->key(), packet));
    return fits ? flow : nullptr;
  }

 private:
  static constexpr int kBits = 13;

  // Zero unless TCP's header follows the addresses directly.
  static size_t address_size(ByteView packet) {
    if (packet.size() >= frame::kIpv4Size + frame::kTcpSize && packet[0] == 0x45) {
      return packet[9] == frame::kTcp && (raw::load_be16(&packet[6]) & 0x3fff) == 0 ? 4 : 0;
    }
    return packet.size() >= frame::kIpv6Size + frame::kTcpSize && packet[0] >> 4 == 6 &&
                   packet[6] == frame::kTcp
               ? 16
               : 0;
  }
  static const uint8_t* ports_of(ByteView packet, size_t address_size) {
    return &packet[address_size == 4 ? frame::kIpv4Size : frame::kIpv6Size];
  }

  static size_t hash(ByteView address, uint16_t port) {
    constexpr uint64_t kMixer = 0x9e3779b97f4a7c15;
    const uint64_t folded = address.size() == 4 ? raw::load<uint32_t>(address.data())
                                                : raw::load<uint64_t>(address.data()) +
                                                      kMixer * raw::load<uint64_t>(&address[8]);
    return ((folded ^ folded >> 32) << 16 | port) * kMixer >> (64 - kBits);
  }
  static size_t place_of(const Endpoint& client) { return hash(client.address.raw(), client.port); }
  static size_t place_of(ByteView packet, size_t address_size) {
    const uint8_t* ports = ports_of(packet, address_size);
    return hash({ports - 2 * address_size, address_size}, raw::load_be16(ports));
  }

  template <size_t Size>
  static bool is_of(const FlowKey& key, ByteView packet) {
    const auto is = [](const Endpoint& end, const uint8_t* address, const uint8_t* port) {
      return end.port == raw::load_be16(port) && end.address.is_v4() == (Size == 4) &&
             std::memcmp(ByteView(end.address.bytes).last(Size).data(), address, Size) == 0;
    };
    const uint8_t* ports = ports_of(packet, Size);
    return is(key.client, ports - 2 * Size, ports) && is(key.decoy, ports - Size, ports + 2);
  }

  std::vector<Flow*> places_ = std::vector<Flow*>(1 << kBits);
};

}  // namespace refract::relay
