// Visits that are drawn from a site's counted files.

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "cover/draw.hpp"
#include "cover/gallery.hpp"
#include "cover/learn/measurer.hpp"
#include "cover/learn/public_targets.hpp"
#include "cover/learn/tallied.hpp"
#include "cover/samples.hpp"
#include "cover/share.hpp"

namespace refract::cover {
namespace {

using namespace testing;

constexpr uint32_t kPage = 12'000;
constexpr uint32_t kPages = 20;
// No recording has these.
constexpr uint32_t kNew = 10'500;
constexpr uint32_t kNewObjects = 50;

Item item(uint32_t body, uint32_t count) {
  return {fmt::format("/{}", body), body < kPage ? "image/png" : "text/html", {kHead, body}, count};
}

// Real visitors ask for the first new object in three visits of five, and for no recorded one.
Profile counted(const Gallery& gallery) {
  Profile profile = gallery.learn();
  Inventory inventory;
  for (const auto& [target, count] : recorded_targets(profile)) {
    if (const uint32_t body = std::stoi(target.substr(1)); body < kPage) {
      inventory.push_back(item(body, 0));
    }
  }
  for (uint32_t i = 0; i < kNewObjects; ++i) {
    inventory.push_back(item(kNew + 10 * i, i == 0 ? 60'000 : 540'000 / (kNewObjects - 1)));
  }
  for (uint32_t i = 0; i < kPages; ++i) {
    inventory.push_back(item(kPage + i, i + 1 == kPages ? 50'000 : 50'000 / (kPages - 1)));
  }
  stock_up(profile, inventory);
  return profile;
}

// In how many of 2,000 visits each body comes. Every request must get its own answer.
std::map<size_t, size_t> bodies_drawn(const Profile& profile) {
  std::map<size_t, size_t> counts;
  crypto::Random random(1);
  for (size_t count = 0; count < 2000; ++count) {
    const Visit visit = draw(profile, Seed::fresh(profile, false, random));
    std::set<size_t> bodies;
    uint64_t bytes = 0;
    for (const Part& part : visit.parts) {
      const size_t body = std::stoi(profile.texts[part.text].substr(5));
      EXPECT_TRUE(bodies.insert(body).second);
      ++counts[body];
      bytes += kHead + body;
    }
    const size_t records = visit.ending.server;
    EXPECT_EQ(visit.offset(Side::kServer, records) - records * kRecordFrame, bytes);
  }
  return counts;
}

TEST(Stock, EveryKindOfProfileAsksForFilesAsOftenAsTheyWereCounted) {
  const Profile whole = counted({});
  Profile batch = Gallery().learn();
  stock_up(batch, inventory_of(whole));
  for (const Bytes& stored :
       {whole.store(), starter_profile(whole), shares_of_batch(batch).at(0).stored}) {
    auto counts = bodies_drawn(Profile::parse(stored));
    EXPECT_NEAR(counts[kNew], 1200, 90);
    EXPECT_NEAR(counts[kNew + 10], 220, 50);
    EXPECT_NEAR(counts[kPage + kPages - 1], 1000, 80);
    EXPECT_LT(counts[50], 5U);
  }
}

TEST(Stock, AStarterHasAFairShareOfLongVisits) {
  Profile profile = counted({});
  // The last half of the visits read a second page.
  for (Recording& recording : std::span(profile.recordings).last(20)) {
    recording.scenes.client.push_back(recording.scenes.client.front());
    recording.pauses.client.emplace_back();
  }
  const Profile starter = Profile::parse(starter_profile(Profile::parse(profile.store())));
  EXPECT_EQ(std::ranges::count(starter.recordings, 2U,
                               [](const Recording& each) { return each.length(Side::kClient); }),
            kStarterRecordings / 2);
}

TEST(Stock, APageKeepsItsOwnObjects) {
  EXPECT_THAT(counted({.has_own_objects = true, .pages = 4}).stock.turns, IsEmpty());
}

TEST(Stock, ObjectsThatTheServerWritesOtherwiseThanTheModelStayAsRecorded) {
  const Profile profile = counted({.flushes_heads = true});
  auto counts = bodies_drawn(profile);
  EXPECT_EQ(counts[50], 2000U);
  // The model does know a lone answer whose head leaves first.
  EXPECT_NEAR(counts[kPage + kPages - 1], 1000, 80);
  const Visit visit = draw(profile, {});
  EXPECT_EQ(visit.steps.server[0].size, kRecordFrame + kHead);
  EXPECT_EQ(visit.steps.server[0].milestones, 1);
  EXPECT_EQ(visit.steps.server[1].milestones, 1);
}

TEST(Stock, CountingAgainLeavesNoPathOfTheLastCount) {
  Profile profile = counted({});
  EXPECT_THAT(targets_of(profile), Contains(item(kNew, 0).target));
  stock_up(profile, {});
  EXPECT_EQ(profile.store(), Gallery().learn().store());
}

TEST(Stock, ATallyOfRecordsShowsWhichFilesArePopular) {
  Profile profile = counted({});
  Inventory inventory = inventory_of(profile);
  std::map<uint16_t, uint64_t> records;
  // Merged records, of any size.
  for (uint16_t size = 100; size < kMaxRecordSize; ++size) {
    records[size] = 3;
  }
  for (Item& each : inventory) {
    const uint32_t body = each.answer.body;
    // Their Date is a byte longer by now.
    records[kRecordFrame + kHead + body + 1] += body < kNew || body >= kPage ? 0 : each.count;
    each.count = 0;
  }
  stock_up(profile, inventory);
  add_tallied(profile, records);
  auto counts = bodies_drawn(profile);
  EXPECT_NEAR(counts[kNew], 1200, 90);
  EXPECT_NEAR(counts[kNew + 10], 220, 50);
}

RC_GTEST_PROP(Stock, IsRefusedOrPlayableHoweverDamaged, (uint64_t bits)) {
  static const Profile sound = Profile::parse(starter_profile(counted({})));
  Profile profile = sound;
  profile.recordings.resize(1);
  crypto::Random random(bits);
  const auto damage = [&](auto&... fields) {
    ((fields = random.below(12) > 0 ? fields : random.u64() >> (random.below(2) == 0 ? 61 : 32)),
     ...);
  };
  Scene& scene = profile.recordings[0].scenes.client[0];
  Turn& turn = scene.turns.at(random.below(2));
  Turn::Slot& slot = turn.slots[random.below(turn.slots.size())];
  Object& object = profile.stock.shelves[1].objects.back();
  damage(turn.before, turn.records, turn.date, turn.head_leaves_first, turn.congestion.room,
         turn.congestion.refill, slot.part, slot.shelf, slot.target, object.text, object.target,
         object.answer.head, object.answer.body, object.weight, profile.stock.framing.portion,
         scene.beats[random.below(scene.beats.size())].after_peer);
  try {
    profile = Profile::parse(profile.store());
  } catch (const Error&) {
    return;
  }
  const Visit visit = draw(profile, Seed::fresh(profile, false, random));
  for (const Side side : kSides) {
    for (const Step& step : visit.steps[side]) {
      RC_ASSERT(step.size <= kMaxRecordSize);
      RC_ASSERT((step.after_peer == 0 ||
                 visit.steps[other(side)].at(step.after_peer - 1).nominal < step.nominal));
    }
  }
}

TEST(Measurer, NotesWhereAServerFlushesABodyOfUnknownLength) {
  const Profile profile = sample_profile({.protocol = Protocol::kHttp1});
  Measurer measurer(profile);
  EXPECT_THAT(std::string(as_text(measurer.ask("/a"))), StartsWith("GET /a HTTP/1.1\r\n"));
  const std::string head =
      "HTTP/1.1 200 OK\r\nContent-Type: text/HTML; x\r\nTransfer-Encoding: chunked\r\n\r\n";
  measurer.handle(as_bytes(head + "3\r\nabc\r\n"));
  EXPECT_EQ(measurer.item(), std::nullopt);
  measurer.handle(as_bytes(std::string("1\r\nd\r\n0\r\n\r\n")));
  EXPECT_EQ(measurer.item().value().type, "text/html");
  EXPECT_EQ(measurer.item().value().answer,
            (Answer{static_cast<uint16_t>(head.size()), 19, {8, 11}}));

  measurer.ask("/b");
  measurer.handle(as_bytes(std::string("HTTP/1.1 404 No\r\nContent-Length: 0\r\n\r\n")));
  EXPECT_TRUE(measurer.is_answered() && !measurer.item());
}

}  // namespace
}  // namespace refract::cover
