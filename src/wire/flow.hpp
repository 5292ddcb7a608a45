#pragma once

#include "wire/address.hpp"

namespace refract {

// The addresses and ports of a connection, the same for both of its directions.
struct FlowKey {
  Endpoint client;
  Endpoint decoy;

  auto operator<=>(const FlowKey&) const = default;

  template <typename H>
  friend H AbslHashValue(H hash, const FlowKey& key) {
    static_assert(std::has_unique_object_representations_v<FlowKey>);
    return H::combine_contiguous(std::move(hash), reinterpret_cast<const char*>(&key), sizeof key);
  }
};

// One connection. The client's initial sequence number tells it from others on the same ports.
struct alignas(8) FlowId {
  FlowKey key;
  uint32_t client_isn = 0;

  auto operator<=>(const FlowId&) const = default;
};

static_assert(sizeof(FlowKey) == 36 && sizeof(FlowId) == 40);

}  // namespace refract
