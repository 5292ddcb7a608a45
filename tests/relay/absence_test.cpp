// What a relay keeps for a user who is out of touch, and what gives way when room is short.

#include "wire/absence.hpp"

#include <gtest/gtest.h>

#include <ranges>

#include "known_bug.hpp"
#include "relay/host.hpp"
#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

struct AbsenceTest : SessionTest {
  AbsenceTest() { random.fill(upload); }

  // The one before falls silent.
  void next_user() {
    near.detach();
    far.detach();
    session = std::make_shared<Session>(context, session->id() + 1, secret, now);
    client = std::make_shared<tunnel::Tunnel>(Role::kClient, secret, tunnel::Limits{});
    context.sessions.add(session);
    near.attach(client);
    far.attach(session->tunnel());
  }

  FakeEgress::Peer& upload_to_a_hung_server() {
    FakeEgress::Peer& peer = connect();
    peer.room = 0;
    client->write(id, upload);
    client->finish(id);
    exchange();
    return peer;
  }

  FakeEgress::Peer& abandon_an_upload() {
    FakeEgress::Peer& peer = upload_to_a_hung_server();
    client->announce_departure(id);
    exchange();
    return peer;
  }

  void read_on(FakeEgress::Peer& peer, size_t bytes = SIZE_MAX) {
    ASSERT_NE(peer.listener, nullptr);
    peer.room = bytes;
    peer.become(Socket::State::kOpen, now);
    serve();
  }

  void new_user_asks() {
    context.sessions.make_room_for_user(context.admission, *context.settings, newcomer, now);
  }

  void want_places(uint32_t more, uint32_t in_all) {
    client->send_message(tunnel::MessageType::kWantPlaces, Writer().u32(more).u32(in_all).view());
  }

  [[nodiscard]] ptrdiff_t resets() const {
    return std::ranges::count_if(egress.peers, &FakeEgress::Peer::got_reset);
  }

  Bytes upload = Bytes(20'000);
  const IpAddress newcomer = address("198.18.9.9");
};

TEST_F(AbsenceTest, BytesAcknowledgedBeyondAGapArriveAfterTheLongestOutage) {
  const FakeEgress::Peer& peer = connect();
  client->write(id, upload);
  client->finish(id);
  Bytes lost(kRecord);
  near.seal(std::exchange(offset, offset + kRecord), lost, now);
  tunnel::Lane next_near{Role::kClient, tunnel::Secret{8}};
  tunnel::Lane next_far{Role::kRelay, tunnel::Secret{8}};
  ASSERT_TRUE(next_near.attach(client) && next_far.attach(session->tunnel()));
  uint64_t sent = 0;
  const auto send = [&](size_t size) {
    Bytes record(size);
    next_near.seal(sent, record, now);
    next_far.open(std::exchange(sent, sent + size), record, now);
    session->poke(now);
    serve();
  };
  send(3000);
  ASSERT_GT(session->tunnel()->unconsumed(id), 2000);
  near.detach();
  wait(kLongestOutage + kLongestDeafness);
  ASSERT_TRUE(peer.received.empty());
  send(kRecord);
  send(kRecord);
  EXPECT_EQ(peer.received, upload);
  EXPECT_TRUE(peer.got_fin);
}

// The upload keeps the tunnel, and the client's clock has stood.
TEST_F(AbsenceTest, ANewStreamAfterASleepOfAnyLengthIsNotReset) {
  upload_to_a_hung_server();
  for (const Duration sleep : {Duration(70s), kLongestDesertion - 1s, Duration(20min)}) {
    wait(sleep);
    const FakeEgress::Peer& peer = connect();
    wait(5s);
    EXPECT_FALSE(peer.got_reset()) << sleep / 1s;
  }
}

TEST_F(AbsenceTest, AbsentUsersHoldNoPlaceAndKeepTheirStreams) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  context.settings = settings_of(fleet);
  for (int user = 0; user < 5; ++user, next_user()) {
    connect();
    wait(1min);
    EXPECT_EQ(context.admission.check_tunnel(*context.settings), std::nullopt);
  }
  EXPECT_EQ(resets(), 0);
}

TEST_F(AbsenceTest, OnlyATunnelThatHasServedAndIsInTouchCountsAsAUser) {
  FakeEgress::Peer& peer = upload_to_a_hung_server();
  EXPECT_EQ(context.stats.users, 0);
  read_on(peer);
  EXPECT_EQ(context.stats.users, 1);
  wait(2min);
  EXPECT_EQ(context.stats.users, 0);
  EXPECT_EQ(context.stats.tunnels, 1);
}

TEST_F(AbsenceTest, AnIdleUserSoonLeavesItsPlaceToANewOne) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_tunnels = 1;
  context.settings = settings_of(fleet);
  connect();
  client->close(id, Ending::kReset);
  exchange();
  far.detach();
  wait(10s);
  ASSERT_EQ(context.stats.streams + session->tunnel()->flow_count(), 0);
  KNOWN_BUG(2003, { EXPECT_EQ(context.admission.check_tunnel(*context.settings), std::nullopt); });
}

TEST_F(AbsenceTest, AUserWhoHasGoneLeavesTheMemoryToOneWhoIsThere) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 4;
  context.settings = settings_of(fleet);
  for (int count = 0; count < 45; ++count) {
    connect();
  }
  wait(2min);
  EXPECT_EQ(resets(), 0);
  next_user();
  for (int count = 0; count < 45; ++count) {
    connect();
    exchange();
    ASSERT_EQ(client->ending(id), std::nullopt);
  }
  EXPECT_EQ(resets(), 45);
  EXPECT_TRUE(std::ranges::none_of(egress.peers, &FakeEgress::Peer::got_fin));
  EXPECT_EQ(context.admission.absent_tunnels() + context.admission.placeless_tunnels(), 0);
}

TEST_F(AbsenceTest, OneWhoHasLeftUploadsBehindKeepsOnlyTheMemoryOfTheirBytes) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 5;
  context.settings = settings_of(fleet);
  for (int count = 0; count < 45; ++count) {
    upload_to_a_hung_server();
  }
  client->leave();
  exchange();
  wait(2min);
  EXPECT_GT(context.stats.reserved(), 45 * upload.size());
  next_user();
  for (int count = 0; count < 45; ++count) {
    connect();
    exchange();
    ASSERT_EQ(client->ending(id), std::nullopt);
  }
  for (FakeEgress::Peer& peer : egress.peers | std::views::take(45)) {
    read_on(peer);
    EXPECT_TRUE(peer.received == upload && peer.got_fin);
  }
}

TEST_F(AbsenceTest, BytesThatCameSinceTheLastReviewDoNotGiveWay) {
  FakeEgress::Peer& peer = connect();
  peer.room = 0;
  wait(2min);
  client->write(id, as_bytes("late"));
  hear_record();
  context.admission.set_descriptors(1);
  new_user_asks();
  read_on(peer);
  EXPECT_EQ(as_text(peer.received), "late");
}

TEST_F(AbsenceTest, TheLongestAbsentGoFirstAndThoseWithUndeliveredBytesNever) {
  FakeEgress::Peer& hung = upload_to_a_hung_server();
  next_user();
  const FakeEgress::Peer& earlier = connect();
  wait(1s);
  next_user();
  const FakeEgress::Peer& later = connect();
  wait(2min);
  ptrdiff_t gone = 0;
  for (const FakeEgress::Peer* next : {&earlier, &later}) {
    context.admission.set_descriptors(3 - gone);
    wait(1s);
    EXPECT_EQ(resets(), gone) << "nobody has asked";
    new_user_asks();
    EXPECT_TRUE(next->got_reset());
    EXPECT_EQ(resets(), ++gone);
  }
  context.admission.set_descriptors(1);
  new_user_asks();
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), Outcome::kDescriptorLimit);
  read_on(hung);
  EXPECT_TRUE(hung.received == upload);
}

TEST_F(AbsenceTest, ASlowReaderGetsAllOfAnAbsentUsersUploadThoughRoomIsShort) {
  FakeEgress::Peer& peer = upload_to_a_hung_server();
  context.admission.set_descriptors(1);
  for (int sip = 0; sip < 20; ++sip) {
    wait(20s);
    new_user_asks();
    read_on(peer, 1000);
  }
  EXPECT_EQ(peer.received, upload);
  EXPECT_TRUE(peer.got_fin);
}

TEST_F(AbsenceTest, NobodyIsShedWhileNobodyWouldBeRefused) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 4;
  context.settings = settings_of(fleet);
  while (context.admission.spare_memory(*context.settings) > 0) {
    connect();
  }
  connect();
  wait(5min);
  new_user_asks();
  EXPECT_EQ(resets(), 0);
}

TEST_F(AbsenceTest, NorForANewcomerWhoIsRefusedForAnotherCause) {
  connect();
  wait(2min);
  context.admission.set_descriptors(1);
  Host host(context.admission.lag());
  host.run(10s, 5ms);
  new_user_asks();
  EXPECT_EQ(resets(), 0) << "the shard is late";
  host.run(10s);
  context.admission.set_queue(1s);
  new_user_asks();
  EXPECT_EQ(resets(), 0) << "the backplane is full";
  context.admission.set_queue(0s);
  while (!context.admission.charge_source(*context.settings, newcomer, now)) {
  }
  new_user_asks();
  EXPECT_EQ(resets(), 0) << "its source is over its limit";
  wait(1min);
  new_user_asks();
  EXPECT_EQ(resets(), 1);
}

TEST_F(AbsenceTest, NorIfThoseWhoAreThereLeaveNoRoomForTheNewcomer) {
  connect();
  wait(2min);
  next_user();
  for (int count = 0; count < 17; ++count) {
    connect();
  }
  context.admission.set_descriptors(21);
  new_user_asks();
  EXPECT_EQ(resets(), 0);
  context.admission.set_descriptors(22);
  new_user_asks();
  EXPECT_EQ(resets(), 1);
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), std::nullopt);
}

TEST_F(AbsenceTest, NorIfTheyLeaveNoneForAHeavyUsersStream) {
  connect();
  wait(2min);
  next_user();
  for (int count = 0; count < 14; ++count) {
    connect();
  }
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 1;
  context.settings = settings_of(fleet);
  connect();
  EXPECT_EQ(client->ending(id), Ending::kOverLimit);
  EXPECT_EQ(resets(), 0);
}

TEST_F(AbsenceTest, NoUploadGivesWayToItsOwnUserInAFullShard) {
  for (int count = 0; count < 16; ++count) {
    abandon_an_upload();
  }
  go_on(1min);
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 1;
  context.settings = settings_of(fleet);
  connect();
  EXPECT_EQ(client->ending(id), Ending::kOverLimit);
  EXPECT_EQ(resets(), 0);
}

// The client resets the program at kHorizon, unless that has closed.
TEST_F(AbsenceTest, NoByteGoesOutOnceAnAbsentClientMayHaveResetItsProgram) {
  FakeEgress::Peer& request = connect();
  request.room = 0;
  client->write(id, upload);
  exchange();
  const FakeEgress::Peer& half_closed = upload_to_a_hung_server();
  client->announce_wait(id);
  const FakeEgress::Peer& closed_later = upload_to_a_hung_server();
  client->announce_wait(id);
  client->announce_departure(id);
  const FakeEgress::Peer& unseen = upload_to_a_hung_server();
  wait(kLongestOutage);
  EXPECT_FALSE(request.got_reset() || half_closed.got_reset());
  wait(kHorizon - kLongestOutage - 30s);
  EXPECT_TRUE(request.got_reset());
  EXPECT_TRUE(half_closed.got_reset());
  EXPECT_FALSE(closed_later.got_reset());
  KNOWN_BUG(3300, { EXPECT_TRUE(unseen.got_reset()) << "if its program only half-closed"; });
}

// A censor passes the client's records, and of the relay's none or only the first bytes.
TEST_F(AbsenceTest, NorOnceOneThatIsHeardButHearsNothingMayHave) {
  for (const size_t passes : {size_t{0}, kRecord / 2}) {
    come_back();
    FakeEgress::Peer& request = connect();
    request.room = 0;
    client->write(id, upload);
    exchange();
    const Instant heard = now;
    for (uint8_t flow = 0; now < heard + kHorizon - 30s; wait(kLongestDeafness), ++flow) {
      EXPECT_EQ(request.got_reset(), now > heard + kLongestDesertion) << (now - heard) / 1s;
      tunnel::Lane next_near{Role::kClient, tunnel::Secret{8, flow}};
      tunnel::Lane next_far{Role::kRelay, tunnel::Secret{8, flow}};
      ASSERT_TRUE(next_near.attach(client) && next_far.attach(session->tunnel()));
      if (flow == 6) {
        client->open({"198.18.0.1", 443});
      }
      Bytes record(kRecord);
      next_near.seal(0, record, now);
      next_far.open(0, record, now);
      next_far.seal(0, record, now);
      next_far.delivered(passes, now);
      session->poke(now);
    }
    wait(1s);
    EXPECT_TRUE(request.got_reset()) << passes;
  }
}

TEST_F(AbsenceTest, ANewStreamIsNotResetThoughItsDestinationAnswersBeforeItsClientHears) {
  upload_to_a_hung_server();
  wait(20min);
  id = client->open({"198.18.0.1", 443}).value();
  hear_record();
  ASSERT_EQ(egress.peers.size(), 2);
  egress.peers.back().become(Socket::State::kOpen, now);
  wait(5s);
  EXPECT_FALSE(egress.peers.back().got_reset());
}

TEST_F(AbsenceTest, ADestinationThatReadsOnlyOnceItHasWrittenGetsAStoppedClientsUpload) {
  FakeEgress::Peer& peer = upload_to_a_hung_server();
  client->leave();
  client->close(id, Ending::kTunnelLost);
  exchange();
  peer.unread = Bytes(1 << 20);
  read_on(peer, 0);
  go_on(1min);
  ASSERT_TRUE(peer.unread.empty());
  read_on(peer);
  EXPECT_TRUE(peer.received == upload);
}

TEST_F(AbsenceTest, AfterTheShardsOwnOutageUsersHaveTimeToComeBack) {
  context.sessions.absentees().note_arrival(now);
  connect();
  context.admission.set_descriptors(1);
  wait(2min);
  new_user_asks();
  for (const int gone : {0, 0, 1}) {
    context.sessions.absentees().note_arrival(now);
    new_user_asks();
    EXPECT_EQ(resets(), gone);
    wait(2 * kLongestDeafness);
  }
}

TEST_F(AbsenceTest, OutagesThatRecurSpareNobodyWhoHadLeftBefore) {
  connect();
  context.admission.set_descriptors(1);
  for (int outage = 0; outage < 6; ++outage) {
    wait(20s);
    context.sessions.absentees().note_arrival(now);
  }
  EXPECT_EQ(resets(), 0);
  new_user_asks();
  EXPECT_EQ(resets(), 1);
}

TEST_F(AbsenceTest, ANewcomerGetsTheRoomOfTheOnlyUserAtOnceIfThatHasLongGone) {
  context.sessions.absentees().note_arrival(now);
  connect();
  context.admission.set_descriptors(1);
  wait(2min);
  context.sessions.absentees().note_arrival(now);
  new_user_asks();
  KNOWN_BUG(1900, { EXPECT_EQ(resets(), 1); });
}

TEST_F(AbsenceTest, AStoppedClientsUploadsArriveHoweverFullItsTunnelAndItsShardAre) {
  client->send_message(tunnel::MessageType::kPlaces, Writer().u32(16).view());
  for (int count = 0; count < 16; ++count) {
    upload_to_a_hung_server();
    client->close(id, Ending::kReset);
  }
  client->leave();
  exchange();
  context.admission.set_descriptors(16);
  wait(5min);
  for (FakeEgress::Peer& peer : egress.peers) {
    read_on(peer);
    EXPECT_TRUE(peer.received == upload);
  }
}

// A program's reset, a cut and the daily cap.
TEST_F(AbsenceTest, FailedUploadsOfAUserWhoIsInTouchDoNotGiveWay) {
  for (const Ending ending : {Ending::kReset, Ending::kTunnelLost, Ending::kOverLimit}) {
    for (int count = 0; count < 6; ++count) {
      upload_to_a_hung_server();
      client->close(id, ending);
    }
  }
  context.admission.set_descriptors(19);
  go_on(2min);
  EXPECT_EQ(resets(), 0);
  next_user();
  connect();
  connect();
  go_on(5s);
  EXPECT_EQ(client->ending(id), Ending::kOverLimit);
  EXPECT_EQ(resets(), 0);
}

TEST_F(AbsenceTest, AUserInLineForWantOfMemoryGetsThatOfAnAbsentOne) {
  for (int count = 0; count < 30; ++count) {
    connect();
  }
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 2;
  context.settings = settings_of(fleet);
  wait(2min);
  next_user();
  for (; !context.seats.rations(); wait(10ms)) {
    std::ignore = context.seats.review(1.2, now, Seats::Scarce::kRoom);
  }
  context.sessions.reseat(context.seats, now);
  EXPECT_EQ(session->admit_flow(false, now), std::nullopt);
  EXPECT_EQ(resets(), 0);
  context.seats.ask(*session, now);
  EXPECT_EQ(session->admit_flow(false, now), std::nullopt);
  EXPECT_EQ(resets(), 30);
}

TEST_F(AbsenceTest, ABusyServerThatReportsProgressGetsAllOfAStoppedClientsUpload) {
  FakeEgress::Peer& peer = upload_to_a_hung_server();
  client->leave();
  client->close(id, Ending::kReset);
  exchange();
  for (int line = 0; line < 20; ++line, wait(5s)) {
    append(peer.unread, Bytes(40));
    read_on(peer, 0);
  }
  read_on(peer);
  EXPECT_TRUE(peer.received == upload);
}

TEST_F(AbsenceTest, SoDoesASlowOneWhoseClientTookTheRelayForDead) {
  FakeEgress::Peer& peer = upload_to_a_hung_server();
  client->close(id, Ending::kTunnelLost);
  exchange();
  for (int line = 0; line < 10; ++line, go_on(5s)) {
    append(peer.unread, Bytes(40));
    read_on(peer, 0);
  }
  for (int sip = 0; sip < 20; ++sip, go_on(1min)) {
    read_on(peer, 1000);
  }
  EXPECT_EQ(peer.received.size(), upload.size());
}

TEST_F(AbsenceTest, SoDoesOneWhoseClientDiscardedTheRest) {
  FakeEgress::Peer& peer = connect();
  peer.room = 0;
  client->write(id, upload);
  exchange();
  client->write(id, as_bytes("the rest"));
  client->discard(id);
  client->leave();
  client->close(id, Ending::kTunnelLost);
  exchange();
  for (int line = 0; line < 10; ++line, go_on(5s)) {
    append(peer.unread, Bytes(40));
    read_on(peer, 0);
  }
  read_on(peer);
  EXPECT_EQ(peer.received.size(), upload.size());
}

TEST_F(AbsenceTest, AUserWhoIsBackIsNotShed) {
  connect();
  wait(5min);
  exchange();
  far.delivered(offset, now);
  exchange();
  context.admission.set_descriptors(1);
  go_on(1s);
  new_user_asks();
  EXPECT_EQ(resets(), 0);
}

TEST_F(AbsenceTest, ResetUploadsToAHungServerLeaveAQuarterOfTheirTunnelFree) {
  config::Fleet fleet = small_fleet();
  fleet.limits.streams_per_tunnel = 16;
  context.settings = settings_of(fleet);
  FakeEgress::Peer& awaited = upload_to_a_hung_server();
  for (int count = 1; count < 16; ++count) {
    upload_to_a_hung_server();
    client->close(id, Ending::kReset);
  }
  want_places(4, 4);
  go_on(tunnel::StreamEnd::kPatience - 1s);
  EXPECT_EQ(resets(), 0);
  go_on(3s);
  EXPECT_EQ(resets(), 4);
  EXPECT_EQ(client->stream_count(), 12);
  read_on(awaited);
  EXPECT_EQ(awaited.received, upload);
}

TEST_F(AbsenceTest, TheOldestAbandonedUploadsGiveWayAtEitherEndsLimit) {
  const FakeEgress::Peer& awaited = upload_to_a_hung_server();
  FakeEgress::Peer& slow = abandon_an_upload();
  for (int count = 2; count < 20; ++count) {
    abandon_an_upload();
  }
  const auto resets_in_a_minute = [&] {
    for (int sip = 0; sip < 6; ++sip, go_on(10s)) {
      read_on(slow, 10);
    }
    return resets();
  };
  EXPECT_EQ(resets_in_a_minute(), 0);
  client->send_message(tunnel::MessageType::kPlaces, Writer().u32(20).view());
  want_places(5, 5);
  EXPECT_EQ(resets_in_a_minute(), 5);
  config::Fleet fleet = small_fleet();
  fleet.limits.streams_per_tunnel = 13;
  context.settings = settings_of(fleet);
  want_places(1, 1);
  EXPECT_EQ(resets_in_a_minute(), 8);
  EXPECT_FALSE(awaited.got_reset() || slow.got_reset());
  EXPECT_TRUE(std::all_of(egress.peers.begin() + 2, egress.peers.begin() + 10,
                          [](const auto& peer) { return peer.got_reset() && !peer.got_fin; }));
}

TEST_F(AbsenceTest, ButNotForAnotherUserWhoIsBeingRefused) {
  for (int count = 0; count < 20; ++count) {
    abandon_an_upload();
  }
  context.admission.set_descriptors(24);
  go_on(1min);
  EXPECT_EQ(resets(), 0);
  context.admission.set_descriptors(20);
  go_on(5s);
  EXPECT_EQ(resets(), 0);
  new_user_asks();
  EXPECT_EQ(resets(), 0);
  EXPECT_EQ(context.admission.check_tunnel(*context.settings), Outcome::kDescriptorLimit);
}

TEST_F(AbsenceTest, StreamsThatOpenAsThoseThatGaveWayLeaveAreCounted) {
  for (int count = 0; count < 20; ++count) {
    abandon_an_upload();
  }
  go_on(1min);
  client->send_message(tunnel::MessageType::kPlaces, Writer().u32(20).view());
  want_places(4, 4);
  exchange(1);
  connect();
  ASSERT_EQ(resets(), 4);
  EXPECT_EQ(context.stats.streams, 17);
}

TEST_F(AbsenceTest, ThoseThatGaveWayDoNotCountAgainWhenAnotherEnds) {
  for (int count = 0; count < 19; ++count) {
    abandon_an_upload();
  }
  connect();
  go_on(1min);
  client->send_message(tunnel::MessageType::kPlaces, Writer().u32(20).view());
  want_places(4, 4);
  exchange(1);
  client->close(id, Ending::kReset);
  exchange(1);
  ASSERT_EQ(resets(), 5);
  EXPECT_EQ(context.stats.streams, 15);
}

TEST_F(AbsenceTest, RefusedStreamsKeepNoOtherOut) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 1;
  context.settings = settings_of(fleet);
  for (int count = 0; count < 50; ++count) {
    id = client->open({"198.18.0.1", 443}).value();
  }
  exchange(1);
  ASSERT_EQ(client->ending(id), Ending::kOverLimit);
  EXPECT_GT(context.stats.reserved(), 50 << 10) << "what they do hold still counts";
  next_user();
  id = client->open({"198.18.0.1", 443}).value();
  exchange();
  EXPECT_EQ(client->ending(id), std::nullopt);
}

TEST_F(AbsenceTest, NoneGivesWayInANearlyFullTunnelWhoseUserWantsNoFurtherStream) {
  client->send_message(tunnel::MessageType::kPlaces, Writer().u32(20).view());
  for (int count = 0; count < 16; ++count) {
    abandon_an_upload();
  }
  go_on(1min);
  EXPECT_EQ(resets(), 0);
}

TEST_F(AbsenceTest, InAFullOneAnUploadGivesWayForEachStreamThatStillWaits) {
  client->send_message(tunnel::MessageType::kPlaces, Writer().u32(20).view());
  for (int count = 0; count < 20; ++count) {
    abandon_an_upload();
  }
  want_places(3, 3);
  go_on(10s);
  want_places(0, 1);
  go_on(1min);
  EXPECT_EQ(resets(), 1);
  want_places(1, 2);
  exchange();
  EXPECT_EQ(resets(), 2);
}

}  // namespace
}  // namespace refract::relay
