#include "config/bundle.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "config/bundle_text.hpp"
#include "config/refusal.hpp"

namespace refract::config {
namespace {

constexpr crypto::Key kSigningKey{9};

Bundle sample() {
  return {.publisher = crypto::verifying_key(kSigningKey),
          .serial = 5,
          .issued = WallTime(1'800'000'000s),
          .expires = WallTime(1'810'000'000s),
          .station_key = 2,
          .tag_public = {1},
          .relay_public = {2},
          .persona = "chromium",
          .roots = "roots",
          .decoys = {{"news.example",
                      {*IpAddress::parse("192.0.2.1"), *IpAddress::parse("2001:db8::1")},
                      443,
                      {1, 2, 3}},
                     {"files.example", {*IpAddress::parse("192.0.2.2")}, 8443, {}}}};
}

TEST(Bundle, CarriesOptOutsAsTheProfileOfADecoyWithNoAddress) {
  Bundle bundle = sample();
  bundle.opt_outs = {{1}, {2}};
  const std::string text = sign_bundle(bundle, kSigningKey);
  EXPECT_EQ(open_bundle(text), bundle);

  Bundle spelled_out = sample();
  spelled_out.decoys.push_back(
      {.port = 0, .profile = Writer().bytes(OptOut{1}).bytes(OptOut{2}).take()});
  EXPECT_EQ(text, sign_bundle(spelled_out, kSigningKey));
}

TEST(Bundle, SurvivesWhatMailAndEditorsDoToIt) {
  const std::string text = sign_bundle(sample(), kSigningKey);
  const auto lines = absl::StrSplit(text, absl::ByLength(60));
  for (const std::string& variant :
       {text, "\xef\xbb\xbf" + text + "\r\n", "  \"" + text + "\" \n\n",
        absl::AsciiStrToUpper(text), "> " + absl::StrJoin(lines, "\r\n> "),
        absl::StrJoin(lines, "\xc2\xad")}) {
    EXPECT_EQ(open_bundle(variant), sample()) << variant;
  }
}

TEST(Bundle, IsFoundInACopiedMessage) {
  const std::string text = sign_bundle(sample(), kSigningKey);
  const auto lines = absl::StrSplit(text, absl::ByLength(60));
  for (const std::string& message :
       {text, fmt::format("{0}\n{0}", text), "For Refract: use this\n" + text + ".\n",
        "```text\n" + text + "\n```\nSent from my phone",
        "> " + absl::AsciiStrToUpper(absl::StrJoin(lines, "\n> ")) + "\n-- \nAna",
        absl::StrJoin(lines, "\n\nMina, [09.01.2027 22:10]\n"),
        text.substr(0, 99) + "\n[09.01.27, 22:10] Mina: " + text.substr(99)}) {
    EXPECT_EQ(bundle_within(message), text + "\n") << message;
  }
  EXPECT_EQ(bundle_within("It starts with refract: and is long"), std::nullopt);
  EXPECT_THAT([&] { bundle_within(text + "\n" + sign_bundle({}, kSigningKey)); },
              refuses("more than one"));
  EXPECT_THAT([&] { open_bundle(*bundle_within(text.substr(0, 99))); }, refuses("cut off"));
}

TEST(Bundle, SaysWhenItIsCutOff) {
  const std::string text = sign_bundle(sample(), kSigningKey);
  for (size_t size = 8; size < text.size(); ++size) {
    EXPECT_THAT([&] { open_bundle(text.substr(0, size)); }, refuses("cut off")) << size;
  }
}

TEST(Bundle, SaysWhenItWasAltered) {
  const std::string text = sign_bundle(sample(), kSigningKey);
  for (size_t i = 8; i < text.size(); ++i) {
    std::string altered = text;
    altered[i] = text[i] < 'q' && text[i] >= 'a' ? 'z' : 'a';
    EXPECT_THAT([&] { open_bundle(altered); }, refuses("altered")) << i;
  }
  EXPECT_THAT([&] { open_bundle(text + " enjoy"); }, refuses("other text"));
  EXPECT_THAT([] { open_bundle("version = 1"); }, refuses("not a bundle"));
}

TEST(Bundle, OnlyANewerOneFromTheSamePublisherReplacesIt) {
  const Bundle pinned = sample();
  Bundle offered = sample();
  EXPECT_NO_THROW(check_successor(pinned, offered));
  offered.serial = 4;
  EXPECT_THAT([&] { check_successor(pinned, offered); }, refuses("outdated"));
  offered.serial = 6;
  offered = open_bundle(sign_bundle(offered, crypto::Key{10}));
  EXPECT_THAT([&] { check_successor(pinned, offered); }, refuses(fingerprint(offered.publisher)));
}

TEST(Bundle, AnExpiredOneNamesTheDayAndTheClock) {
  EXPECT_NO_THROW(check_fresh(sample(), sample().expires));
  EXPECT_THAT([] { check_fresh(sample(), sample().expires + 48h); },
              testing::AllOf(refuses("2027-05-11"), refuses("clock")));
}

}  // namespace
}  // namespace refract::config
