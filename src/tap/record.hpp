#pragma once

#include <map>

#include "config/fleet.hpp"
#include "wire/time.hpp"

namespace refract::tap {

// The relays and decoys of the flows that may be alive: those that a tap lists, and those that it
// listed lately. A tap that starts empty goes by this, since its fleet file has only the first.
// That there is a record at all tells it that it has run before.
class Record {
 public:
  // Nothing ends the flows of a decoy that is unlisted, so this is longer than any visit.
  static constexpr Duration kDecoyLife = 1h;

  // Throws Error.
  static Record parse(std::string_view text);
  [[nodiscard]] std::string to_text() const;

  void list(const config::Fleet& fleet);
  // Call often. What is no longer listed starts to age at the next call, since no clock outlasts a
  // reboot.
  void age(Instant now);

  [[nodiscard]] std::vector<uint16_t> relays() const;
  [[nodiscard]] std::vector<Endpoint> decoys() const;

 private:
  struct Item {
    bool is_listed = false;
    Instant until = kNever;
  };

  std::map<uint16_t, Item> relays_;
  std::map<Endpoint, Item> decoys_;
};

}  // namespace refract::tap
