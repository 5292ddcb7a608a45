// A new list of decoys takes nothing away that may be the user's only way to a later one.

#include <fmt/format.h>

#include "client/echo_client.hpp"
#include "client/outcomes.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr const char* kHost = "only.example";

Bytes profile_of(const std::string& host, size_t upload = 8000) {
  return site({.host = host, .upload = upload, .download = 3000, .calls = 20}).profile;
}

Bytes starter_of(ByteView whole) { return cover::starter_profile(cover::Profile::parse(whole)); }

IpAddress address(size_t last) { return *IpAddress::parse(fmt::format("198.19.0.{}", last)); }

Endpoint at(const IpAddress& address, uint16_t port = 443) { return {address, port}; }

// A site that has worked, beside a bundle's `others`, which do not.
class Relisting : public testing::TestWithParam<size_t> {
 protected:
  Relisting() {
    for (size_t index = 0; index < GetParam(); ++index) {
      const std::string host = fmt::format("site{}.example", index);
      bundle_.decoys.push_back(
          {host, {address(index)}, 443, starter_of(site({.host = host}).profile)});
    }
    restart();
  }

  void list(ByteView whole) {
    listing_.profile = cover::Profile::parse(whole).id;
    decoys_->adopt(std::vector{listing_});
    decoys_->review(now_);
  }

  void receive(ByteView profile) {
    decoys_->use_profile(profile);
    decoys_->review(now_);
  }

  void work() {
    ASSERT_TRUE(member());
    decoys_->record(*member(), taken_over(now_));
    decoys_->review(now_);
  }

  void work_at(const IpAddress& address, uint16_t port = 443) {
    decoys_->review(now_);
    ASSERT_TRUE(member());
    member()->addresses().met_station({address, port});
    work();
  }

  void work_from_the_catalogue() {
    list(old_);
    ASSERT_EQ(decoys_->poll_wanted_starter(), kHost);
    receive(starter_of(old_));
    work();
  }

  [[nodiscard]] config::Bundle with_the_site() const {
    config::Bundle bundle = bundle_;
    bundle.decoys.push_back({kHost, listing_.addresses, 443, starter_of(old_)});
    return bundle;
  }

  void work_from_the_bundle() {
    decoys_->adopt(with_the_site());
    decoys_->review(now_);
    work();
  }

  // With a `former` bundle, the user has given the present one by hand.
  void restart(const std::optional<config::Bundle>& former = {}) {
    stored_ = decoys_ ? decoys_->poll_learned().value_or(stored_) : stored_;
    decoys_.emplace(random_);
    decoys_->adopt(bundle_);
    if (former) {
      decoys_->restore(stored_, *former, bundle_);
    } else {
      decoys_->restore(stored_);
    }
    decoys_->review(now_);
  }

  [[nodiscard]] std::shared_ptr<Decoy> member() const {
    const auto found = std::ranges::find(decoys_->decoys(), kHost, &Decoy::name);
    return found == decoys_->decoys().end() ? nullptr : *found;
  }

  // Of the site, if it is visited.
  [[nodiscard]] config::Bundle::Decoy in_use() const {
    return member() ? member()->listing() : config::Bundle::Decoy{};
  }

  // Where the site is dialled, in turn, while nothing answers.
  std::vector<Endpoint> dialled() {
    decoys_->review(now_);
    std::vector<Endpoint> round;
    for (bool goes_on = member() != nullptr; goes_on;) {
      Addresses& addresses = member()->addresses();
      round.push_back(member()->endpoint());
      goes_on = addresses.broke_down(addresses.next_try()) == Addresses::Verdict::kTryAnother;
    }
    return round;
  }

  const Bytes old_ = profile_of(kHost);
  const Bytes new_ = profile_of(kHost, 9000);
  config::Listing listing_{kHost, 443, {address(100)}, 0, 160'000, 60'000, 2000, 20};
  config::Bundle bundle_;
  crypto::Random random_{1};
  Instant now_{};
  Bytes stored_;
  std::optional<WorkingSet> decoys_;
};

INSTANTIATE_TEST_SUITE_P(Others, Relisting, testing::Values(1, 10));

TEST_P(Relisting, ASiteThatIsLearnedAnewKeepsItsStarterUntilTheNewOneHasCome) {
  work_from_the_catalogue();
  for (int run = 0; run < 2; ++run) {
    list(new_);
    EXPECT_TRUE(in_use().profile == starter_of(old_)) << run;
    EXPECT_EQ(decoys_->poll_wanted_starter(), kHost) << run;
    restart();
  }
  list(new_);
  receive(starter_of(new_));
  EXPECT_TRUE(in_use().profile == starter_of(new_));
  restart();
  list(new_);
  EXPECT_TRUE(in_use().profile == starter_of(new_));
  EXPECT_EQ(decoys_->poll_wanted_starter(), std::nullopt);
}

TEST_P(Relisting, SoDoSparesThatAreNotInUse) {
  std::vector<config::Listing> listed(12, listing_);
  for (size_t index = 0; index < listed.size(); ++index) {
    listed[index].name = fmt::format("spare{}.example", index);
  }
  for (int survey = 0; survey < 2; ++survey, now_ += 1h) {
    for (config::Listing& each : listed) {
      ++each.profile;
    }
    decoys_->adopt(listed);
    decoys_->want_spares(now_);
    size_t fetched = 0;
    for (; const auto name = decoys_->poll_wanted_starter(); ++fetched) {
      decoys_->use_profile(starter_of(profile_of(*name)));
    }
    EXPECT_EQ(fetched, listed.size()) << survey;
  }
  decoys_->want_spares(now_);
  EXPECT_EQ(decoys_->poll_wanted_starter(), std::nullopt);
}

TEST_P(Relisting, TheNewStarterWaitsForNoPauseOfTheSearch) {
  for (size_t index = 0; index < 40; ++index) {
    const std::string host = fmt::format("calls{}.example", index);
    bundle_.decoys.push_back({host, {address(20 + index)}, 443, starter_of(profile_of(host))});
  }
  work_from_the_catalogue();
  decoys_->adopt(bundle_);
  // It fails for a while, and so do most others of its kind. One trial is still under way.
  std::string undecided;
  for (int failures = 0; failures < 30; now_ += 1s) {
    ASSERT_LT(now_, Instant{} + 1h);
    decoys_->review(now_);
    for (const auto& decoy : decoys_->decoys()) {
      if (decoy->name().starts_with("calls") && failures > 10 && undecided.empty()) {
        undecided = decoy->name();
      } else if (!decoy->name().starts_with("site") && decoy->name() != undecided) {
        decoys_->record(*decoy, stayed_plain(now_, now_));
        failures += decoy->name() == kHost ? 0 : 1;
      }
    }
  }
  decoys_->review(now_);
  work();
  list(new_);
  receive(starter_of(new_));
  EXPECT_TRUE(in_use().profile == starter_of(new_));
}

TEST_P(Relisting, ASiteThatMovesFromTheBundleToTheCatalogueKeepsItsStarter) {
  work_from_the_bundle();
  decoys_->adopt(bundle_);
  list(old_);
  EXPECT_TRUE(in_use().profile == starter_of(old_));
}

// An opt-out is known by the starter alone.
TEST_P(Relisting, NoWholeProfileIsTakenForTheNewStarter) {
  work_from_the_catalogue();
  list(new_);
  for (const Bytes& whole : {old_, new_}) {
    receive(whole);
    EXPECT_TRUE(in_use().profile == starter_of(old_));
  }
}

TEST_P(Relisting, AnOptOutEndsTheUseOfAnOldStarterAtOnce) {
  work_from_the_catalogue();
  list(new_);
  bundle_.opt_outs = {config::opt_out_of(starter_of(old_))};
  decoys_->adopt(bundle_);
  decoys_->review(now_);
  EXPECT_FALSE(member());
}

TEST_P(Relisting, SoDoesANewStarterThatBearsItsMark) {
  work_from_the_catalogue();
  bundle_.opt_outs = {config::opt_out_of(starter_of(new_))};
  decoys_->adopt(bundle_);
  list(new_);
  receive(starter_of(new_));
  EXPECT_FALSE(member());
}

TEST_P(Relisting, ASiteThatGainsAnAddressIsStillThereAfterARestart) {
  work_from_the_catalogue();
  listing_.addresses.push_back(address(101));
  list(old_);
  restart();
  EXPECT_EQ(in_use().addresses, listing_.addresses);
}

TEST_P(Relisting, SoIsAWithdrawnOneWithMoreAddressesThanAListingHolds) {
  while (listing_.addresses.size() <= config::kMaxListedAddresses) {
    listing_.addresses.push_back(address(100 + listing_.addresses.size()));
  }
  work_from_the_bundle();
  decoys_->adopt(bundle_);
  restart();
  EXPECT_THAT(in_use().addresses, testing::Not(IsEmpty()));
}

TEST_P(Relisting, AnAddressThatIsTakenAwayIsKeptUntilAListedOneHasWorked) {
  const IpAddress first = listing_.addresses.front();
  const IpAddress second = address(101);
  listing_.addresses = {first, second};
  work_from_the_bundle();
  bundle_.decoys.push_back({kHost, {second}, 443, starter_of(old_)});
  decoys_->adopt(bundle_);
  for (int run = 0; run < 2; ++run) {
    work_at(first);
    EXPECT_THAT(dialled(), UnorderedElementsAre(at(first), at(second))) << run;
    restart();
  }
  work_at(second);
  EXPECT_THAT(dialled(), ElementsAre(at(second)));
  restart();
  EXPECT_THAT(dialled(), ElementsAre(at(second)));
}

TEST_P(Relisting, SoIsOneThatTheCatalogueTakesAway) {
  work_from_the_catalogue();
  const IpAddress first = std::exchange(listing_.addresses.front(), address(101));
  for (int run = 0; run < 2; ++run) {
    list(old_);
    restart();
    EXPECT_THAT(dialled(), UnorderedElementsAre(at(first), at(address(101)))) << run;
  }
  list(old_);
  work_at(address(101));
  EXPECT_THAT(dialled(), ElementsAre(at(address(101))));
}

TEST_P(Relisting, ASiteThatABundleLeftOutBeforeItWasTriedIsKept) {
  decoys_->adopt(with_the_site());
  decoys_->adopt(bundle_);
  restart();
  EXPECT_TRUE(member());
}

TEST_P(Relisting, ASiteThatHasWorkedIsKeptThoughARunBeginsWithABundleThatLacksIt) {
  work_from_the_bundle();
  restart(with_the_site());
  EXPECT_TRUE(member());
  restart();
  EXPECT_TRUE(member());
}

TEST_P(Relisting, SoAreItsAddressAndPort) {
  work_from_the_bundle();
  // The first tunnel brings the catalogue. Only then is it noted which of a few have worked.
  list(old_);
  const config::Bundle former = with_the_site();
  bundle_.decoys.push_back({kHost, {address(101)}, 4433, starter_of(old_)});
  // The first run may be killed before it has stored the bundle.
  for (int run = 0; run < 2; ++run) {
    restart(former);
    EXPECT_THAT(dialled(), ElementsAre(at(address(101), 4433), at(address(100)))) << run;
  }
}

// Among a few decoys, version 0.3.0 noted none as having worked.
TEST_P(Relisting, SoAreTheyIfNothingIsKnownOfTheSite) {
  const config::Bundle former = with_the_site();
  bundle_.decoys.push_back({kHost, {address(101)}, 4433, starter_of(old_)});
  restart(former);
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(dialled(), ElementsAre(at(address(101), 4433), at(address(100)))) << run;
    restart();
  }
  work_at(address(101), 4433);
  restart();
  EXPECT_THAT(dialled(), ElementsAre(at(address(101), 4433)));
}

TEST_P(Relisting, ABundleByHandWithMoreAddressesPushesOutNoneThatIsKept) {
  work_from_the_bundle();
  bundle_.decoys.push_back({kHost, {address(101)}, 443, starter_of(old_)});
  decoys_->adopt(bundle_);
  const config::Bundle former = bundle_;
  bundle_.decoys.back().addresses = {address(102), address(103), address(104), address(105)};
  restart(former);
  EXPECT_THAT(dialled(), Contains(at(address(100))));
}

TEST_P(Relisting, AnUntriedSiteThatIsListedAgainWithAnotherPortKeepsItsOldOne) {
  decoys_->adopt(with_the_site());
  decoys_->adopt(bundle_);
  bundle_.decoys.push_back({kHost, listing_.addresses, 4433, starter_of(old_)});
  decoys_->adopt(bundle_);
  EXPECT_THAT(dialled(), ElementsAre(at(address(100), 4433), at(address(100))));
}

TEST_P(Relisting, AnUntriedSiteThatIsLeftOutIsTriedAgainThoughItFails) {
  // Of the others' kind, so that they can take its place.
  config::Bundle first = bundle_;
  first.decoys.push_back(
      {kHost, listing_.addresses, 443, starter_of(site({.host = kHost}).profile)});
  decoys_->adopt(first);
  decoys_->adopt(bundle_);
  bool is_tried_late = false;
  for (const Instant began = now_; now_ < began + 4h; now_ += 5s) {
    decoys_->review(now_);
    is_tried_late |= member() && now_ > began + 1h;
    for (const auto& each : decoys_->decoys()) {
      decoys_->record(*each, stayed_plain(now_, now_));
    }
  }
  EXPECT_TRUE(is_tried_late);
}

TEST_P(Relisting, ButNotIfThatBundleMarksItAsOptedOut) {
  work_from_the_bundle();
  const config::Bundle former = with_the_site();
  bundle_.opt_outs = {config::opt_out_of(starter_of(old_))};
  restart(former);
  EXPECT_FALSE(member());
}

// That version signs no mark, so its bundle is the same as one that only unlists the site.
TEST_P(Relisting, NorIfItOptedOutUnderVersion030) {
  work_from_the_bundle();
  restart(with_the_site());
  KNOWN_BUG(420, { EXPECT_FALSE(member()); });
}

TEST_P(Relisting, AMarkThatComesOnlyWithTheNextBundleStillEndsTheVisits) {
  work_from_the_bundle();
  restart(with_the_site());
  const config::Bundle unmarked = bundle_;
  bundle_.opt_outs = {config::opt_out_of(starter_of(old_))};
  restart(unmarked);
  EXPECT_FALSE(member());
}

TEST_P(Relisting, NoWithdrawnSiteOutlivesItsPersona) {
  bundle_.persona = "libcurl";
  work_from_the_bundle();
  const config::Bundle former = with_the_site();
  bundle_.persona = "chromium";
  restart(former);
  EXPECT_FALSE(member());
}

TEST_P(Relisting, ACataloguesStarterIsFetchedAgainForAnotherPersona) {
  bundle_.persona = "libcurl";
  restart();
  work_from_the_catalogue();
  bundle_.persona = "chromium";
  decoys_->adopt(bundle_);
  decoys_->review(now_ += 1h);
  EXPECT_FALSE(member());
  EXPECT_EQ(decoys_->poll_wanted_starter(), kHost);
}

Bytes as_a_browsers(ByteView stored) {
  cover::Profile profile = cover::Profile::parse(stored);
  for (std::string& text : profile.texts) {
    text += text.starts_with("GET ") || text.starts_with("POST ") ? "" : "\nSec-Fetch-Mode: cors";
  }
  return profile.store();
}

void change_to_chromium(config::Bundle& bundle) {
  bundle.persona = "chromium";
  for (config::Bundle::Decoy& decoy : bundle.decoys) {
    decoy.profile = as_a_browsers(decoy.profile);
  }
}

TEST_P(Relisting, ACataloguesStarterKeepsItsPersonaUntilItIsFetchedAgain) {
  bundle_.persona = "libcurl";
  restart();
  work_from_the_catalogue();
  const config::Bundle former = bundle_;
  change_to_chromium(bundle_);
  for (const auto& before : {std::optional(former), std::optional<config::Bundle>()}) {
    restart(before);
    ASSERT_TRUE(member());
    EXPECT_EQ(member()->persona, tls::builtin_persona("libcurl"));
  }
  const Bytes newer = as_a_browsers(old_);
  list(newer);
  EXPECT_EQ(decoys_->use_profile(newer), nullptr);
  EXPECT_EQ(decoys_->poll_wanted_starter(), kHost);
  receive(starter_of(newer));
  ASSERT_TRUE(member());
  EXPECT_EQ(member()->persona, nullptr);
}

TEST_P(Relisting, ItKeepsItAlsoIfTheBundleComesThroughTheTunnel) {
  bundle_.persona = "libcurl";
  restart();
  work_from_the_catalogue();
  change_to_chromium(bundle_);
  decoys_->adopt(bundle_);
  decoys_->review(now_);
  ASSERT_TRUE(member());
  EXPECT_EQ(member()->persona, tls::builtin_persona("libcurl"));
}

TEST_P(Relisting, ItKeepsACapturedPersonaToo) {
  constexpr size_t kEndOfFirstSetting = 14;
  tls::Persona captured = *tls::builtin_persona("libcurl");
  ++captured.http2_settings.at(kEndOfFirstSetting);
  bundle_.persona = captured.to_json();
  restart();
  cover::Profile visits = cover::Profile::parse(old_);
  visits.protocol = cover::Protocol::kHttp2;
  for (std::string& text : visits.texts) {
    text += as_text(captured.http2_settings);
  }
  list(visits.store());
  ASSERT_EQ(decoys_->poll_wanted_starter(), kHost);
  receive(starter_of(visits.store()));
  work();
  change_to_chromium(bundle_);
  decoys_->adopt(bundle_);
  decoys_->review(now_);
  KNOWN_BUG(1743, { EXPECT_TRUE(member()); });
}

TEST_P(Relisting, VisitsThatOvertakeTheirPersonasBundleAreNotPlayed) {
  bundle_.persona = "libcurl";
  work_from_the_bundle();
  EXPECT_EQ(decoys_->use_profile(as_a_browsers(old_)), nullptr);
  EXPECT_EQ(decoys_->use_share(as_a_browsers(old_), cover::ShareKind::kLasting, now_), nullptr);
  EXPECT_NE(decoys_->use_share(old_, cover::ShareKind::kLasting, now_), nullptr);
}

TEST_P(Relisting, AFormerBundleThatCannotBeUsedIsPassedOver) {
  work_from_the_catalogue();
  list(old_);
  restart(config::Bundle{});
  EXPECT_TRUE(member());
}

TEST_P(Relisting, APortThatIsTakenAwayIsKeptUntilTheListedOneHasWorked) {
  const IpAddress site = listing_.addresses.front();
  work_from_the_bundle();
  bundle_.decoys.push_back({kHost, {site}, 4433, starter_of(old_)});
  decoys_->adopt(bundle_);
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(dialled(), ElementsAre(at(site, 4433), at(site))) << run;
    work_at(site);
    restart();
  }
  work_at(site, 4433);
  EXPECT_THAT(dialled(), ElementsAre(at(site, 4433)));
  restart();
  EXPECT_THAT(dialled(), ElementsAre(at(site, 4433)));
}

TEST_P(Relisting, TheOneThatHasServedOutlastsAnyRunOfWrongPorts) {
  const IpAddress site = listing_.addresses.front();
  work_from_the_bundle();
  work_at(site);
  bundle_.decoys.push_back({kHost, {site}, 4430, starter_of(old_)});
  for (int mistake = 0; mistake < 12; ++mistake) {
    ++bundle_.decoys.back().port;
    decoys_->adopt(bundle_);
    if (mistake == 5) {
      restart();
    }
    EXPECT_THAT(dialled(), Contains(at(site))) << mistake;
  }
}

TEST_P(Relisting, SoAreThoseThatTheCatalogueTakesAwayEachWithItsOwnAddress) {
  const std::vector moves{at(address(102), 8443), at(address(101), 4433), at(address(100))};
  work_from_the_catalogue();
  for (const Endpoint& next : {moves[1], moves[0]}) {
    listing_.addresses = {next.address};
    listing_.port = next.port;
    list(old_);
  }
  for (int run = 0; run < 2; ++run) {
    restart();
    EXPECT_EQ(dialled(), moves) << run;
    list(old_);
  }
  work_at(address(102), 8443);
  EXPECT_THAT(dialled(), ElementsAre(moves[0]));
}

TEST_P(Relisting, OnlyTheLastThreeAreKeptBesideTheOneThatHasServed) {
  work_from_the_catalogue();
  while (++listing_.port < 460) {
    list(old_);
  }
  restart();
  const IpAddress site = listing_.addresses.front();
  EXPECT_THAT(dialled(), ElementsAre(at(site, 459), at(site, 458), at(site, 457), at(site, 456),
                                     at(site, 443)));
}

TEST_P(Relisting, AnOptOutEndsTheVisitsToEveryPort) {
  work_from_the_catalogue();
  listing_.port = 4433;
  list(old_);
  bundle_.opt_outs = {config::opt_out_of(starter_of(old_))};
  restart();
  EXPECT_THAT(dialled(), IsEmpty());
}

}  // namespace
}  // namespace refract::client
