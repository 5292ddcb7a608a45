// What a user can expect of the routes that they have, and what they cost the station.

#include "client/echo_client.hpp"

namespace refract::client {
namespace {

// Whether a new user's upload of 3 MB arrives within 20 s.
bool uploads_in_time(Route to_upload_site) {
  constexpr size_t kUpload = 3'000'000;
  World world({site({.host = "files.example"}),
               site({.host = "calls.example", .upload = 1000, .download = 3000, .calls = 20}),
               site({.host = "photos.example", .upload = 500'000, .download = 300})});
  world.sites[2].route = to_upload_site;
  size_t arrived = 0;
  world.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    for (size_t size = 0; (size = tunnel->peek(event.stream).size()) > 0; arrived += size) {
      tunnel->consume(event.stream, size);
    }
  };
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  size_t written = 0;
  const bool done = world.run(20s, [&] {
    if (const size_t size = std::min(kUpload - written, world.client().writable(id)); size > 0) {
      world.client().write(id, Bytes(size), world.now());
      written += size;
    }
    return arrived == kUpload;
  });
  EXPECT_GT(arrived, 0);
  return done;
}

TEST(Client, UploadsInTimeThoughItsOnlyUploadSiteLiesOffTheStation) {
  ASSERT_TRUE(uploads_in_time(Route::kTapped));
  EXPECT_TRUE(uploads_in_time(Route::kUntapped));
}

TEST(Client, TakesOneOfTheStationsTunnelsWhenItStarts) {
  const auto tunnels_with = [](Duration round_trip) {
    World world(sites());
    for (Site& each : world.sites) {
      each.round_trip = round_trip;
    }
    world.run(10s);
    return world.tunnels();
  };
  ASSERT_EQ(tunnels_with(20ms), 1);
  EXPECT_EQ(tunnels_with(300ms), 1);
}

TEST(Client, TakesOneTooWhereAHandshakeNeedsAnotherRoundTrip) {
  for (const Duration round_trip : {80ms, 150ms, 300ms}) {
    World world(sites());
    for (Site& each : world.sites) {
      each.round_trip = round_trip;
      each.handshake_delay = round_trip * 3 / 2;
    }
    world.run(10s);
    EXPECT_EQ(world.tunnels(), 1) << round_trip / 1ms;
  }
}

}  // namespace
}  // namespace refract::client
