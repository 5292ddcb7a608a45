#include "tap/record.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "wire/backplane/durations.hpp"
#include "wire/error.hpp"

namespace refract::tap {
namespace {

constexpr std::string_view kHeading = "refract tap record 1";
constexpr std::string_view kExchange = "port exchange";

void age_items(auto& items, Duration life, Instant now) {
  for (auto& [key, item] : items) {
    item.until = item.is_listed ? kNever : std::min(item.until, now + life);
  }
  std::erase_if(items, [&](const auto& each) { return each.second.until <= now; });
}

template <typename Key>
std::vector<Key> keys_of(const auto& items) {
  std::vector<Key> keys;
  keys.reserve(items.size());
  for (const auto& [key, item] : items) {
    keys.push_back(key);
  }
  return keys;
}

}  // namespace

Record Record::parse(std::string_view text) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n', absl::SkipEmpty());
  if (lines.empty() || lines[0] != kHeading) {
    throw Error("its first line is not \"{}\"", kHeading);
  }
  Record record;
  for (const std::string& line : std::span(lines).subspan(1)) {
    const std::pair<std::string, std::string> words = absl::StrSplit(line, absl::MaxSplits(' ', 1));
    const std::optional<Endpoint> decoy = Endpoint::parse(words.second);
    unsigned id = 0;
    const bool is_node = absl::SimpleAtoi(words.second, &id) && id > 0 && id <= config::kMaxNodeId;
    if (words.first == "decoy" && decoy) {
      record.decoys_[*decoy] = {};
    } else if (words.first == "relay" && is_node) {
      record.relays_[id] = {};
    } else if (words.first == "series" && is_node) {
      // 0.5.0 wrote these.
    } else if (line == kExchange) {
      record.is_to_be_exchanged_ = true;
    } else if (words.first == "port") {
      const std::pair<std::string, std::string> port = absl::StrSplit(words.second, ' ');
      record.sides_.push_back({port.first, port.second});
    } else {
      throw Error("it has a line that names no port, relay or decoy");
    }
  }
  return record;
}

std::string Record::to_text() const {
  std::string text = fmt::format("{}\n", kHeading);
  for (const Port& port : sides_) {
    text += fmt::format("port {} {}\n", port.name, port.address);
  }
  if (is_to_be_exchanged_) {
    text += fmt::format("{}\n", kExchange);
  }
  for (const auto& [id, item] : relays_) {
    text += fmt::format("relay {}\n", id);
  }
  for (const auto& [decoy, item] : decoys_) {
    text += fmt::format("decoy {}\n", decoy.to_string());
  }
  return text;
}

void Record::list(const config::Fleet& fleet) {
  for (auto& [id, item] : relays_) {
    item.is_listed = false;
  }
  for (auto& [decoy, item] : decoys_) {
    item.is_listed = false;
  }
  for (const config::Relay& relay : fleet.relays) {
    relays_[relay.id] = {.is_listed = true};
  }
  for (const config::Decoy& decoy : fleet.decoys) {
    for (const IpAddress& address : decoy.addresses) {
      decoys_[{address, decoy.port}] = {.is_listed = true};
    }
  }
}

void Record::set_sides(const Sides& sides) {
  for (size_t side = 0; sides_.size() == sides.size() && side < sides.size(); ++side) {
    const Port& port = sides[side];
    if (port.name == sides_[side].name && port.address != sides_[side].address &&
        port.address == sides_[1 - side].address) {
      throw Error(
          "{} was the other link port, {}, when this tap last ran; correct the fleet file, or if "
          "the cables have moved too, delete the \"port\" lines of this tap's record",
          port.name, sides_[1 - side].name);
    }
    if (is_to_be_exchanged_ && port.name == sides_[1 - side].name &&
        port.address == sides_[side].address && port.address != sides_[1 - side].address) {
      throw Error(
          "{} was the other link port, {}, when the fleet file exchanged them, so each side would "
          "keep its card; if the cables have moved, exchange them in the file again and delete the "
          "\"port\" lines of this tap's record, and if not, only delete those",
          port.name, sides_[side].name);
    }
  }
  sides_.assign(sides.begin(), sides.end());
  is_to_be_exchanged_ = false;
}

void Record::rename_sides(std::string clients, std::string decoys) {
  sides_.at(0).name = std::move(clients);
  sides_.at(1).name = std::move(decoys);
  is_to_be_exchanged_ = false;
}

void Record::note_wanted_sides(std::string_view clients, std::string_view decoys) {
  is_to_be_exchanged_ = clients == sides_.at(1).name && decoys == sides_.at(0).name;
}

void Record::age(Instant now) {
  age_items(relays_, backplane::kLongLinger, now);
  age_items(decoys_, kDecoyLife, now);
}

std::vector<uint16_t> Record::relays() const { return keys_of<uint16_t>(relays_); }

std::vector<Endpoint> Record::decoys() const { return keys_of<Endpoint>(decoys_); }

}  // namespace refract::tap
