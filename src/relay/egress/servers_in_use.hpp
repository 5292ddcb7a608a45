#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <memory>
#include <string_view>

#include "wire/address.hpp"

namespace refract::relay {

// The servers to which each tunnel has a name's sockets open. A program behind the whole device has
// one address for a name, and expects one server there, though the name may list several in turn.
// Each of its addresses has its own spelling, so capitals matter. This holds only hashes.
class ServersInUse {
 public:
  // The server counts as in use for as long as this is kept.
  using Use = std::shared_ptr<void>;

  Use use(uint64_t tunnel, std::string_view spelling, const IpAddress& server) {
    const size_t key = absl::HashOf(tunnel, spelling, server);
    ++entries_.try_emplace(key, next_seniority_--).first->second.uses;
    return {this, [key](ServersInUse* self) {
              if (--self->entries_.at(key).uses == 0) {
                self->entries_.erase(key);
              }
            }};
  }

  // Highest for the one that has been in use for longest, and 0 for one that is not in use.
  [[nodiscard]] uint64_t seniority(uint64_t tunnel, std::string_view spelling,
                                   const IpAddress& server) const {
    const auto found = entries_.find(absl::HashOf(tunnel, spelling, server));
    return found == entries_.end() ? 0 : found->second.seniority;
  }

 private:
  struct Entry {
    explicit Entry(uint64_t given) : seniority(given) {}
    uint64_t seniority;
    size_t uses = 0;
  };

  absl::flat_hash_map<size_t, Entry> entries_;
  uint64_t next_seniority_ = UINT64_MAX;
};

}  // namespace refract::relay
