#include "relay/catalogue.hpp"

#include <gtest/gtest.h>

#include <set>

#include "cover/sample.hpp"
#include "relay/rig.hpp"

namespace refract::relay {
namespace {

Catalogue catalogue_of(uint32_t count, const Catalogue* earlier = nullptr) {
  Catalogue catalogue;
  for (uint32_t i = 0; i < count; ++i) {
    const IpAddress own = IpAddress::from_bytes(Writer().u32(0xc6130000 + i).view());
    catalogue.add_decoy({.name = std::to_string(i), .addresses = {own}}, Rig::stored_profile(),
                        earlier);
  }
  return catalogue;
}

std::set<std::string> names_at(const Catalogue& catalogue, uint64_t place) {
  std::set<std::string> names;
  const auto listings = config::read_listings(catalogue.part(place)).value();
  for (const config::Listing& listing : listings) {
    EXPECT_EQ(catalogue.at({listing.addresses.at(0), listing.port}), catalogue.named(listing.name));
    EXPECT_TRUE(catalogue.profile(listing.profile));
    EXPECT_EQ(listing.down, catalogue.named(listing.name)->script->summary.bytes.server);
    names.insert(listing.name);
  }
  return names;
}

TEST(Catalogue, PartsAreBoundedAndTogetherHoldAllButTheStarters) {
  const Catalogue catalogue = catalogue_of(2000);
  std::set<std::string> all;
  for (uint64_t sixteenth = 0; sixteenth < 16; ++sixteenth) {
    std::set<std::string> part = names_at(catalogue, sixteenth << 60);
    EXPECT_EQ(part.size(), config::kMaxListings);
    all.merge(part);
  }
  EXPECT_EQ(all.size(), 2000 - config::kMaxStarters);
  EXPECT_FALSE(all.contains("0"));
  EXPECT_TRUE(catalogue_of(config::kMaxStarters).part(0).empty());
}

TEST(Catalogue, PlaysTheSamplesOfABundledSitesEarlierProfileToo) {
  cover::Profile earlier = cover::Profile::parse(Rig::stored_profile());
  Catalogue catalogue;
  catalogue.add_decoy({.name = earlier.host}, Rig::stored_profile());
  ++earlier.yardstick_ns;
  catalogue.add_profile(earlier.store());
  for (const Bytes& stored : {Rig::stored_profile(), earlier.store()}) {
    const Bytes sample = cover::samples_of(cover::Profile::parse(stored)).at(0);
    EXPECT_TRUE(catalogue.profile(cover::Profile::parse(sample).id));
  }
}

TEST(Catalogue, ItListsTheFirstDecoysThatABundleHasNoRoomFor) {
  crypto::Random random(1);
  cover::Profile large = cover::Profile::parse(Rig::stored_profile());
  for (std::string& text : large.texts) {
    Bytes noise(400'000 / large.texts.size());
    random.fill(noise);
    text += to_hex(noise);
  }
  const Bytes stored = large.store();
  Catalogue catalogue;
  for (uint32_t i = 0; i < config::kMaxStarters; ++i) {
    const IpAddress own = IpAddress::from_bytes(Writer().u32(0xc6130000 + i).view());
    catalogue.add_decoy({.name = std::to_string(i), .addresses = {own}},
                        i < 47 ? stored : Rig::stored_profile(), nullptr);
  }
  const std::set<std::string> names = names_at(catalogue, 0);
  EXPECT_TRUE(names.contains("46"));
  EXPECT_FALSE(names.contains("0") || names.contains("47"));
}

TEST(Catalogue, OneSiteMoreChangesOneListingAtMostAndParsesNothingAgain) {
  const Catalogue before = catalogue_of(600);
  const Catalogue after = catalogue_of(601, &before);
  std::set<std::string> both = names_at(before, UINT64_MAX);
  both.merge(names_at(after, UINT64_MAX));
  EXPECT_LE(both.size(), config::kMaxListings + 1);
  EXPECT_EQ(before.named("7")->script, after.named("7")->script);
}

TEST(Catalogue, AnEarlierProfileIsPlayedWithItsSitesPresentControl) {
  const cover::Profile earlier = cover::Profile::parse(Rig::stored_profile());
  cover::Profile newer = earlier;
  newer.habits.control = tcp::Control::kBbr;
  Catalogue catalogue;
  EXPECT_EQ(catalogue.habits_for(earlier), earlier.habits);
  catalogue.add_decoy({.name = earlier.host}, newer.store());
  EXPECT_EQ(catalogue.habits_for(earlier), newer.habits);
}

TEST(Catalogue, ListingsThatAreCutOrTooManyAreRefused) {
  const Bytes part = catalogue_of(600).part(0);
  EXPECT_FALSE(config::read_listings(ByteView(part).first(part.size() - 1)));
  EXPECT_FALSE(config::read_listings(Writer().bytes(part).bytes(part).view()));
}

}  // namespace
}  // namespace refract::relay
