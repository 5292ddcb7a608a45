#include <gmock/gmock.h>

#include "census/tallier.hpp"
#include "crypto/random.hpp"
#include "tap/frames.hpp"
#include "wire/error.hpp"

namespace refract::census {
namespace {

using tap::test::Connection;
using namespace testing;

class Tallying : public Test {
 protected:
  // A certificate, a Finished, and then answers. Segments come in any order, and some twice.
  void visit(size_t times, uint8_t last_flag, bool loses_one = false) {
    Writer sent;
    sent.u8(22).u16(0x0303).prefixed(2, Bytes(90));
    for (const size_t size : {900, 53, 16401, 300, 2000, 300}) {
      sent.u8(23).u16(0x0303).prefixed(2, Bytes(size));
    }
    const ByteView bytes = sent.view();
    for (size_t i = 0; i < times; ++i) {
      ++connection_.id.key.client.port;
      send(connection_.syn_ack());
      std::vector<Bytes> packets;
      for (size_t at = 0, size = 0; at < bytes.size(); at += size) {
        size = std::min<size_t>(1 + random_.below(1400), bytes.size() - at);
        const Bytes packet =
            connection_.packet(Side::kDecoy, tcp::kAck, at, 0, bytes.subspan(at, size));
        for (size_t copies = loses_one && at == 0 ? 0 : 1 + random_.below(2); copies > 0;
             --copies) {
          packets.insert(packets.begin() + random_.below(packets.size() + 1), packet);
        }
      }
      std::ranges::for_each(packets, [&](const Bytes& packet) { send(packet); });
      send(connection_.packet(Side::kDecoy, tcp::kAck | last_flag, bytes.size(), 0));
    }
  }

  void send(const Bytes& packet) {
    const Bytes frame = connection_.frame(Side::kDecoy, packet);
    tallier_.count(frame, frame.size(), now_);
  }

  Connection connection_;
  crypto::Random random_{1};
  Tallier tallier_;
  Tallier::Time now_{1'800'000'000s};
};

TEST_F(Tallying, ReportsOnlySumsOverManyConnections) {
  visit(Tallier::kLeastReported - 1, tcp::kFin);
  EXPECT_THAT(tallier_.tally().servers, IsEmpty());
  visit(1, tcp::kFin);
  EXPECT_EQ(tallier_.open(), 0U);
  EXPECT_EQ(tallier_.tally().to_text(),
            R"({"servers":{"198.18.9.9":{"connections":100,"records":[[305,200],[2005,100]]}},)"
            R"("tally":1})");
  EXPECT_EQ(Tally::parse(tallier_.tally().to_text()), tallier_.tally());
}

TEST_F(Tallying, LeavesOutAndForgetsConnectionsThatDidNotEndWhole) {
  visit(Tallier::kLeastReported, 0);
  visit(Tallier::kLeastReported, tcp::kRst);
  visit(Tallier::kLeastReported, tcp::kFin, true);
  EXPECT_THAT(tallier_.tally().servers, IsEmpty());
  now_ += 1h;
  send(connection_.syn_ack());
  EXPECT_EQ(tallier_.open(), 1U);
}

TEST(Tally, ADamagedFileIsRefused) {
  for (const char* text :
       {"", R"({"tally":2,"servers":{}})", R"({"tally":1,"servers":{"a":{}}})",
        R"({"tally":1,"servers":{"::1":{"connections":1,"records":[[70000,1]]}}})",
        R"({"tally":1,"servers":{"::1":{"connections":1,"records":[[7,-1]]}}})"}) {
    EXPECT_THROW(Tally::parse(text), Error) << text;
  }
}

}  // namespace
}  // namespace refract::census
