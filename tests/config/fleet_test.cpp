#include "config/fleet.hpp"

#include <absl/strings/str_replace.h>

#include "config/fleet_text.hpp"
#include "config/refusal.hpp"

namespace refract::config {
namespace {

constexpr std::string_view kFleet = R"(version = 1
[station]
keys = [1]  # café
[[tap]]
name = "tap0"
id = 1
address = "10.0.0.1"
client_interface = "west"
decoy_interface = "east"
backplane_interface = "back"
clients = ["198.18.0.0/16"]

[[relay]]
name = "relay0"
id = 2
address = "10.0.0.2"
shards = 4

# The busiest site.
[[decoy]]
name = "news.example"
addresses = [
  "192.0.2.1",
]
profile = "news.profile"
)";

Fleet parse(std::string_view text) { return parse_fleet(text, "fleet.toml"); }

std::string changed(std::string_view from, std::string_view to) {
  return absl::StrReplaceAll(std::string(kFleet), {{std::string(from), std::string(to)}});
}

TEST(Fleet, ReadsNodesAndSafeDefaults) {
  const Fleet fleet = parse(kFleet);
  EXPECT_EQ(fleet.relay("Relay0").shards, 4);
  EXPECT_EQ(fleet.tap("tap0").metrics.to_string(), "127.0.0.1:9401");
  EXPECT_TRUE(fleet.tap("tap0").carries(*IpAddress::parse("198.18.3.4")));
  EXPECT_FALSE(fleet.tap("tap0").carries(*IpAddress::parse("198.19.3.4")));
  EXPECT_THAT(fleet.egress.closed_ports, testing::ElementsAre(25));
  EXPECT_THAT([&] { std::ignore = fleet.tap("relay0"); }, refuses("no tap named"));
}

std::string with_warden(std::string_view taps) {
  return fmt::format("{}[[warden]]\nname = 'w'\nid = 3\naddress = '10.0.0.3'\ntaps = {}\n", kFleet,
                     taps);
}

TEST(Fleet, GivesATapOneWardenAtMost) {
  const std::string text = with_warden("['Tap0', 'removed']");
  const Fleet fleet = parse(text);
  EXPECT_EQ(fleet.warden_of(fleet.tap("tap0")), &fleet.warden("w"));
  EXPECT_EQ(fleet.role_of(fleet.node("w")), Role::kWarden);
  EXPECT_FALSE(fleet.tap("tap0").second_way);
  EXPECT_THAT([] { parse(with_warden("['tap0']")); }, refuses("must list 2 to 32 taps"));
  const std::string second =
      "[[warden]]\nname = 'v'\nid = 4\naddress = '10.0.0.4'\ntaps = ['tap1', 'tap0']\n";
  EXPECT_THAT([&] { parse(text + second); }, refuses("is tap0, which w has already"));
}

TEST(Fleet, HasNoMoreShardsThanATapCanKnow) {
  const auto with_shards = [](unsigned more) {
    std::string text(kFleet);
    for (unsigned id = 3; more > 0; ++id, more -= std::min(more, kMaxShards)) {
      text +=
          fmt::format("[[relay]]\nname = 'r{0}'\nid = {0}\naddress = '10.0.1.{0}'\nshards = {1}\n",
                      id, std::min(more, kMaxShards));
    }
    return text;
  };
  EXPECT_NO_THROW(parse(with_shards(4091)));
  EXPECT_THAT([&] { parse(with_shards(4092)); }, refuses("has 4097 taps, wardens and shards"));
}

TEST(Fleet, ReadsAnUntidyFileAsACleanOne) {
  for (const std::string& text : {changed("\n", " \r\n\t"), "\xef\xbb\xbf" + std::string(kFleet),
                                  changed("[[tap]]", "[[ Tap ]]"), changed("shards", "SHARDS"),
                                  changed("\"news.example\"", "\" News.Example. \""),
                                  changed("\"10.0.0.1\"", "\" 10.0.0.1\""), changed("[1]", "1")}) {
    EXPECT_EQ(parse(text), parse(kFleet)) << text;
  }
}

TEST(Fleet, NamesTheLineAndTheCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"version = 1", "version = 2", "fleet.toml:1: \"version\" is 2"},
      {"[1]", "[1, 2, 3]", ":3: \"keys\" must list one key"},
      {"[1]", "[256]", ":3: \"keys\" is out of range"},
      {"id = 2", "id = 1", ":15: \"id\" is 1, which tap0 has already"},
      {"id = 2", "", ":13: \"id\" is missing from this [[relay]]"},
      {"relay0", "TAP0", ":14: \"name\" is tap0, which tap0 has already"},
      {"10.0.0.2", "10.0.0.1", ":16: \"address\" is 10.0.0.1:7300"},
      {"10.0.0.2", "10.0.0.256", ":16: \"address\" has \"10.0.0.256\", which is not an address"},
      {"10.0.0.2", "::1", ":16: \"address\" must be IPv4"},
      {"shards = 4", "shard = 4", ":17: \"shard\" is not a setting of this [[relay]], which has:"},
      {"shards = 4", "shards = 0", ":17: \"shards\" must be from 1 to 64"},
      {"shards = 4", "shards = \"4\"", ":17: \"shards\" must be a whole number"},
      {"shards = 4", "shards = ", "fleet.toml:17: "},
      {"\"east\"", "\"west\"", ":9: \"decoy_interface\" must name an interface of its own"},
      {"[[relay]]", "[relay]", ":13: \"relay\" must be written as [[relay]]"},
  };
  for (const auto& test : cases) {
    EXPECT_THAT([&] { parse(changed(test[0], test[1])); }, refuses(test[2]));
  }
}

TEST(FleetText, ChangesOneValueAndKeepsTheRest) {
  FleetText text(kFleet, "fleet.toml");
  text.set("station", {"keys", "[1, 2]"});
  EXPECT_EQ(text.text(), changed("[1]", "[1, 2]"));
  text.set("station", {"keys", "[1]"});
  text.set("News.example", {"addresses", quoted_list({"192.0.2.9"})});
  EXPECT_EQ(text.text(), changed("[\n  \"192.0.2.1\",\n]", "[\"192.0.2.9\"]"));
}

TEST(FleetText, AddsSettingsTablesAndEntries) {
  FleetText text(changed("[[relay]]", "[[Relay]]"), "fleet.toml");
  text.set("tap0", {"draining", typed_value("True")});
  text.set("limits", {"streams_per_tunnel", typed_value("9")});
  text.set("news.example", {"opted_out", "true"});
  text.set("station", {"roots", typed_value("a \"b\"\\c.pem")});
  text.add("relay",
           {{"name", typed_value("relay1")}, {"id", "3"}, {"address", typed_value("10.0.0.3")}});
  const Fleet fleet = parse(text.text());
  EXPECT_TRUE(fleet.taps[0].draining);
  EXPECT_EQ(fleet.limits.streams_per_tunnel, 9);
  EXPECT_EQ(fleet.roots, "a \"b\"\\c.pem");
  EXPECT_THAT(fleet.decoys, testing::IsEmpty());
  EXPECT_EQ(fleet.relays.size(), 2);
}

TEST(FleetText, AddsASettingToAnInlineOrDottedTable) {
  for (const char* station : {"station = { keys = [1] }", "station.keys = [1]"}) {
    FleetText text(fmt::format("version = 1\n{}\nlimits = {{}}\n", station), "fleet.toml");
    text.set("station", {"handoffs", "true"});
    text.set("station", {"handoffs", "false"});
    text.set("limits", {"streams_per_tunnel", "9"});
    EXPECT_FALSE(parse(text.text()).handoffs);
    EXPECT_EQ(parse(text.text()).limits.streams_per_tunnel, 9);
  }
}

TEST(FleetText, RemovesAnEntryButNotTheNextOnesComment) {
  FleetText text(kFleet, "fleet.toml");
  text.remove("relay", "relay0");
  EXPECT_THAT(parse(text.text()).relays, testing::IsEmpty());
  EXPECT_THAT(text.text(), testing::HasSubstr("16\"]\n\n# The busiest site.\n"));
  EXPECT_THAT([&] { text.remove("relay", "tap0"); }, refuses("no relay named"));
}

}  // namespace
}  // namespace refract::config
