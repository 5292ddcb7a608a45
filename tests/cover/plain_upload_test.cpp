#include <gmock/gmock.h>

#include "cover/draw.hpp"
#include "cover/staged_capture.hpp"
#include "cover/visitor.hpp"
#include "known_bug.hpp"

namespace refract::cover {
namespace {

using namespace testing;

// The body of a plain visit that repeats an upload of 5,000 bytes, whose last record has `last`.
// What the visitor offers to the tunnel is overwritten with 'n'.
std::string plain_body(std::string_view type, size_t last) {
  StagedCapture capture;
  capture.connect();
  capture.wait(1ms).send(
      Side::kClient, fmt::format("POST / HTTP/1.1\r\nHost: decoy.example\r\nContent-Type: {}\r\n"
                                 "Content-Length: 5000\r\nAccept: {}\r\n\r\n",
                                 type, std::string(200, 'a')));
  capture.send(Side::kClient, std::string(5000 - last, 'b'));
  capture.send(Side::kClient, std::string(last, 'b')).wait(StagedCapture::kOneWay + 1ms);
  capture.send(Side::kServer, "HTTP/1.1 204 OK\r\n\r\n").wait(30ms).close();
  const Profile profile = Profile::parse(capture.learn().profile);
  crypto::Random random(1);
  Visitor visitor(profile, draw(profile, {}), random, {});
  std::string sent;
  while (const auto write = visitor.poll(kNever)) {
    for (const Step& step :
         write->action() == Action::kRecord ? write->steps : std::span<const Step>()) {
      Visitor::Content content = visitor.content(step);
      EXPECT_EQ(content.bytes.size() + kRecordFrame, step.size);
      std::ranges::fill(MutableBytes(content.bytes).last(content.noise), 'n');
      sent += as_text(content.bytes);
    }
  }
  const std::string body = sent.substr(sent.find("\r\n\r\n") + 4);
  EXPECT_THAT(sent, HasSubstr(fmt::format("Content-Length: {}\r\n", body.size())));
  return body;
}

TEST(PlainUpload, AFormEndsAsOneHoweverItsRecordsAreCut) {
  for (const size_t last : {30, 1000}) {
    EXPECT_THAT(plain_body("multipart/form-data; boundary=--B7", last),
                EndsWith("\r\n----B7\r\nContent-Disposition: form-data; name=\"a\"\r\n\r\n"
                         "\r\n----B7--\r\n"));
  }
}

TEST(PlainUpload, AFormHoldsAFile) {
  const bool has_file =
      plain_body("multipart/form-data; boundary=B", 1000).find("filename=") != std::string::npos;
  KNOWN_BUG(3861, { EXPECT_TRUE(has_file); });
}

TEST(PlainUpload, AnyOtherBodyIsAllTheTunnels) {
  EXPECT_THAT(plain_body("image/jpeg", 1000), Each('n'));
}

}  // namespace
}  // namespace refract::cover
