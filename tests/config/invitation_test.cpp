#include "config/invitation.hpp"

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
          .serial = 4,
          .issued = WallTime(1'800'000'000s),
          .expires = WallTime(1'810'000'000s),
          .tag_public = {1},
          .relay_public = {2},
          .persona = "chromium",
          .decoys = {{"news.example", {*IpAddress::parse("192.0.2.1")}, 443, {1, 2, 3}}},
          .is_invitation = true};
}

std::optional<Flaw> flaw_of(const std::string& text) try {
  open_bundle(text);
  return std::nullopt;
} catch (const BundleError& error) {
  return error.flaw;
}

TEST(Invitation, IsFoundInACopiedMessage) {
  const std::string link = sign_invitation(sample(), kSigningKey);
  EXPECT_EQ(open_bundle(link), sample());
  for (const std::string& message :
       {link + "/", absl::AsciiStrToUpper(link), "سلام! " + link + " see you", "<" + link + ">.",
        fmt::format("[{0}]({0})", link),
        "> " + absl::StrJoin(absl::StrSplit(link, absl::ByLength(60)), "\r\n> ") + "\n-- \nAna"}) {
    EXPECT_EQ(bundle_within(message), link + "\n") << message;
  }
  EXPECT_THAT([&] { bundle_within(link + " " + sign_bundle(sample(), kSigningKey)); },
              refuses("more than one"));
}

TEST(Invitation, SaysWhetherItIsCutOffOrAltered) {
  const std::string link = sign_invitation(sample(), kSigningKey);
  for (size_t i = kLinkScheme.size(); i < link.size(); ++i) {
    EXPECT_EQ(flaw_of(link.substr(0, i)), Flaw::kCutOff) << i;
    std::string altered = link;
    altered[i] = link[i] < 'q' && link[i] >= 'a' ? 'z' : 'a';
    EXPECT_THAT([&] { open_bundle(altered); }, refuses("altered")) << i;
  }
  EXPECT_EQ(flaw_of(link + " enjoy"), Flaw::kAltered);
  EXPECT_EQ(flaw_of(link + std::string(kMaxInvitationText, 'a')), Flaw::kTooLong);
}

TEST(Invitation, OneThatSwellsIsRefused) {
  Bundle swelling = sample();
  swelling.roots = std::string(1 << 20, 'a');
  EXPECT_THAT([&] { open_bundle(sign_invitation(swelling, kSigningKey)); },
              refuses("does not unpack"));
}

}  // namespace
}  // namespace refract::config
