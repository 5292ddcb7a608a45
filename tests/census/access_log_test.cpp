#include "census/access_log.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace refract::census {
namespace {

using namespace testing;

AccessLog read(std::string_view text) {
  AccessLog log("decoy.example");
  log.add(text);
  log.end_file();
  return log;
}

// As Debian 12's nginx, Apache (two formats), HAProxy (two versions of HTTP) and Caddy wrote them.
// Caddy's line lacks the answer's fields.
const std::array<std::string, 6> kLines{
    R"(127.0.0.1 - - [10/Jan/2027:05:08:39 +0000] "GET /a.png HTTP/1.1" 200 6 "-" )"
    R"("Mozilla/5.0 \x22x\x22")",
    R"(decoy.example:80 127.0.0.1 - - [10/Jan/2027:05:10:35 +0000] "GET /a.png HTTP/1.1" 200 6 )"
    R"("-" "Mozilla/5.0 \"x\"")",
    R"(127.0.0.1 - - [10/Jan/2027:05:10:35 +0000] "GET /a.png HTTP/1.1" 200 6)",
    R"(<134>Jan 10 05:08:39 localhost haproxy[30234]: 127.0.0.1:55476 [10/Jan/2027:05:08:39.028] )"
    R"(f b/s 0/0/0/0/0 200 204 - - ---- 1/1/0/0/0 0/0 "GET /a.png HTTP/1.1")",
    R"(<134>Jan 10 05:08:39 localhost haproxy[30234]: 127.0.0.1:40108 [10/Jan/2027:05:08:39.046] )"
    R"(f b/s 0/0/0/0/0 200 204 - - ---- 1/1/0/0/0 0/0 "GET http://decoy.example/a.png HTTP/2.0")",
    R"({"level":"info","ts":1799557719.012602,"logger":"http.log.access.log0","msg":"handled )"
    R"(request","request":{"remote_ip":"127.0.0.1","remote_port":"36046","proto":"HTTP/1.1",)"
    R"("method":"GET","host":"decoy.example:8003","uri":"/a.png","headers":{"User-Agent":)"
    R"(["Mozilla/5.0 \"x\""],"Accept":["*/*"]}},"user_id":"","duration":0.00592488,"size":6,)"
    R"("status":200})"};

TEST(AccessLog, ReadsEachServersLines) {
  for (const std::string& line : kLines) {
    EXPECT_THAT(read(fmt::format("{0}\r\n\n{0}", line)).counts(), ElementsAre(Pair("/a.png", 2)))
        << line;
  }
}

TEST(AccessLog, CountsOnlyFilesThatPeopleGotFromThisSite) {
  for (const auto& [from, to] : std::map<std::string, std::string>{{"GET", "POST"},
                                                                   {"200", "304"},
                                                                   {"Mozilla", "Googlebot"},
                                                                   {"decoy.", "other."},
                                                                   {"/a.png", "/a\\\"b"}}) {
    for (std::string line : kLines) {
      if (const size_t at = line.rfind(from); at != std::string::npos) {
        const AccessLog log = read(line.replace(at, from.size(), to));
        EXPECT_THAT(log.counts(), IsEmpty()) << line;
        EXPECT_EQ(log.lines().left_out, 1U) << line;
      }
    }
  }
}

TEST(AccessLog, GoesOnAfterLinesThatItCannotRead) {
  const AccessLog log = read("hello\n{\"status\":200}\n" + kLines[0] +
                             std::string(AccessLog::kLongestLine, 'x') + "\n" + kLines[0]);
  EXPECT_EQ(log.lines().unreadable, 3U);
  EXPECT_EQ(log.lines().counted, 1U);
}

}  // namespace
}  // namespace refract::census
