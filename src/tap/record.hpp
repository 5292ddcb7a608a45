#pragma once

#include <array>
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

  struct Port {
    std::string name;
    // Its card's, which stays when a reboot deals out the names anew.
    std::string address;
  };
  // Toward the clients, and toward the decoys.
  using Sides = std::array<Port, 2>;

  // Throws Error.
  static Record parse(std::string_view text);
  [[nodiscard]] std::string to_text() const;

  void list(const config::Fleet& fleet);
  // Throws Error if a name that is unchanged has gone to the other side's card, or if the sides
  // were to change cards and have not.
  void set_sides(const Sides& sides);
  // The fleet file now has these names for the same cards.
  void rename_sides(std::string clients, std::string decoys);
  // The fleet file has these names, and the cards in use do not bear them.
  void note_wanted_sides(std::string_view clients, std::string_view decoys);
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

  std::vector<Port> sides_;
  // The fleet file gives each side the other's name.
  bool is_to_be_exchanged_ = false;
  std::map<uint16_t, Item> relays_;
  std::map<Endpoint, Item> decoys_;
};

}  // namespace refract::tap
