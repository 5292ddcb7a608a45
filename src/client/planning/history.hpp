#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <string>

#include "wire/time.hpp"

namespace refract::client {

// How many bytes have lately followed when a program spoke to each host after a pause. That tells a
// chat from a site of heavy pages. It is never stored.
class History {
 public:
  // One small burst among large ones says little, and a large one is believed at once.
  void note(const std::string& host, float bytes, Instant now) {
    if (hosts_.size() == kMostHosts && !hosts_.contains(host)) {
      hosts_.erase(std::ranges::min_element(hosts_, {},
                                            [](const auto& entry) { return entry.second.noted; }));
    }
    Entry& entry = hosts_.try_emplace(host, bytes).first->second;
    entry = {std::max(bytes, std::sqrt(bytes * entry.bytes)), now};
  }

  [[nodiscard]] std::optional<float> bytes_of(const std::string& host) const {
    const auto found = hosts_.find(host);
    return found == hosts_.end() ? std::nullopt : std::optional(found->second.bytes);
  }

  // New streams will need as much room upward as the latest ones' hellos did.
  void note_hello(float bytes) { hello_ = std::lerp(hello_, std::min(bytes, kLargestHello), 0.5F); }
  [[nodiscard]] float usual_hello() const { return hello_; }

 private:
  static constexpr float kLargestHello = 2500;
  static constexpr size_t kMostHosts = 256;

  struct Entry {
    float bytes = 0;
    Instant noted{};
  };

  std::map<std::string, Entry> hosts_;
  float hello_ = 1000;
};

}  // namespace refract::client
