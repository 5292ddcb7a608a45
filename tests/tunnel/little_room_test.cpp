#include <gtest/gtest.h>

#include "tunnel/pair.hpp"

namespace refract::tunnel {
namespace {

TEST(LittleRoom, FlowsThatStayedPlainSetNoHorizon) {
  Pair pair;
  pair.client->open(kSomewhere);
  for (int refused = 0; refused < 3; ++refused) {
    pair.flow()->up.seal(200);
  }
  pair.flow()->up.carry(200);
  EXPECT_EQ(pair.relay->stream_count(), 1);
}

TEST(LittleRoom, AShortMessageThatHasWaitedLongGoesWhole) {
  Pair pair;
  const auto flow = pair.flow();
  const StreamId upload = pair.client->open(kSomewhere).value();
  const StreamId chat = pair.client->open(kSomewhere).value();
  const Instant start{1h};
  flow->up.carry(200, start);
  flow->down.carry(200, start);
  pair.client->write(upload, Bytes(20'000));
  pair.flow()->up.seal(10'000, start);
  pair.client->write(chat, as_bytes("hello"));
  pair.client->expire(start);
  flow->up.carry(200, start + 25s);
  EXPECT_EQ(as_text(pair.relay->peek(chat)), "hello");
}

TEST(LittleRoom, ARequestOvertakesABrowsersHellos) {
  Pair pair;
  const auto flow = pair.flow();
  const StreamId spare = pair.client->open(kSomewhere).value();
  const StreamId asking = pair.client->open(kSomewhere).value();
  flow->up.carry(200);
  pair.client->write(spare, Bytes(1900));
  pair.client->write(asking, Bytes(600));
  flow->up.carry(700);
  EXPECT_EQ(pair.relay->peek(asking).size(), 600);
}

}  // namespace
}  // namespace refract::tunnel
