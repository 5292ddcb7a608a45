#include "config/fleet_releases.hpp"

#include <array>
#include <cstring>

#include "config/section.hpp"

namespace refract::config {
namespace {

struct NewKey {
  const char* release;
  std::string_view table, key;
};

// Every key that 0.5.0 did not read. A new kind of table is known by a key that it must have.
constexpr auto kNewKeys = std::to_array<NewKey>({{"0.6.0", "station", "profile_version"},
                                                 {"0.6.0", "tap", "second_way"},
                                                 {"0.6.0", "relay", "nat64_prefixes"},
                                                 {"0.6.0", "warden", "taps"},
                                                 {"0.6.1", "decoy", "recorded"}});

}  // namespace

std::set<std::string> keys_unknown_to(const std::string& version, std::string_view text) {
  const toml::table file = parse_toml(text, "the fleet file");
  std::set<std::string> unknown;
  for (const auto& [release, table, key] : kNewKeys) {
    Section top(file, "the fleet file");
    const std::vector<Section> sections =
        table == "station" ? std::vector{top.table(table)} : top.tables(table);
    if (strverscmp(version.c_str(), release) < 0 &&
        std::ranges::any_of(sections, [&](const Section& each) { return each.has(key); })) {
      unknown.insert(fmt::format("{}.{}", table, key));
    }
  }
  return unknown;
}

}  // namespace refract::config
