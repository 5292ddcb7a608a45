#include "config/invitation.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>

#include "config/bundle_text.hpp"
#include "config/refusal.hpp"
#include "cover/sample.hpp"
#include "io/system/files.hpp"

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

// A relay finds a link's visits by their ids, among those that it cuts from its own profiles.
TEST(Invitation, OfAReleaseHasVisitsThatRelaysStillCut) {
  const io::Path station = REFRACT_SOURCE_DIR "/tests/operator/released/0.6.0/station";
  std::set<uint32_t> known;
  for (const auto& file : std::filesystem::directory_iterator(station / "profiles")) {
    const auto profile = cover::Profile::parse(as_bytes(io::read_file(file.path())));
    for (const Bytes& stored : cover::samples_of(profile)) {
      known.insert(cover::Profile::parse(stored).id);
    }
  }
  const Bundle link = open_bundle(io::read_file(station / "invitation.txt"));
  ASSERT_EQ(link.decoys.size(), 3);
  // The last site was counted, so the link has its starter.
  for (const Bundle::Decoy& decoy : std::span(link.decoys).first(2)) {
    EXPECT_TRUE(known.contains(cover::Profile::parse(decoy.profile).id)) << decoy.name;
  }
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

std::string wrapped(std::string_view text, size_t width, std::string_view between = "\n") {
  return absl::StrJoin(absl::StrSplit(std::string(text), absl::ByLength(width)),
                       std::string(between));
}

TEST(Invitation, IsFoundWhereverItsLinesAreBroken) {
  const std::string link = sign_invitation(sample(), kSigningKey);
  for (size_t offset = 0; offset < 72; ++offset) {
    for (const char* after : {". See you!", " see you\nMina"}) {
      const std::string message = wrapped(std::string(offset, '.') + link + after, 72, "\r\n> ");
      ASSERT_EQ(bundle_within(message), link + "\n") << message;
    }
  }
  for (size_t width = 1; width < 100; ++width) {
    ASSERT_EQ(bundle_within("Hello " + wrapped(link, width) + ".\nBye"), link + "\n") << width;
  }
}

TEST(Invitation, IsFoundInPartsBelowTheirSendersName) {
  const std::string link = sign_invitation(sample(), kSigningKey);
  for (size_t size = link.size() / 3; size < link.size(); ++size) {
    for (const std::string label : {"Masha\n", "Masha Petrova\nToday at 14:27\n", "Masha: "}) {
      std::string plain, narrow;
      for (size_t at = 0; at < link.size(); at += size) {
        plain += label + link.substr(at, size) + "\n";
        const size_t own_lines = label.rfind('\n') + 1;
        narrow += label.substr(0, own_lines) +
                  wrapped(label.substr(own_lines) + link.substr(at, size), 72) + "\n";
      }
      ASSERT_EQ(bundle_within(plain + "Mina\nthanks"), link + "\n") << plain;
      ASSERT_EQ(bundle_within(narrow + "Mina\nthanks"), link + "\n") << narrow;
    }
  }
}

TEST(Invitation, AHugeMessageThatHoldsNoneIsRefused) {
  const std::string start = sign_bundle(sample(), kSigningKey).substr(0, 60);
  for (const std::string& piece :
       {start + std::string(40, 'a') + " ", start + " a b ", std::string("refract: ")}) {
    std::string message;
    while (message.size() < kMaxMailedBundle / 8) {
      message += piece;
    }
    EXPECT_THROW(open_bundle(bundle_within(message).value_or("")), BundleError);
  }
}

TEST(Invitation, AQuoteOfItsStartIsNoSecondOne) {
  const std::string link = sign_invitation(sample(), kSigningKey);
  const std::string quote = "> " + link.substr(0, 80) + "…\nHere it is again:\n";
  EXPECT_EQ(bundle_within(quote + link), link + "\n");
  EXPECT_EQ(bundle_within(link + "\n" + quote), link + "\n");
  const std::string another = sign_invitation(sample(), crypto::Key{77});
  EXPECT_THAT([&] { bundle_within(link + "\n" + another.substr(0, 80)); },
              refuses("more than one"));
}

TEST(Invitation, ASentenceAfterTheProductsNameIsNoSecondOne) {
  for (const std::string& whole :
       {sign_invitation(sample(), kSigningKey), sign_bundle(sample(), kSigningKey)}) {
    const std::string link = whole.substr(0, whole.find('\n')) + "\n";
    const std::string cut = link.substr(0, 120) + "\n";
    for (char second = 'a'; second <= 'z'; ++second) {
      for (const char* more : {"",
                               "\nand so on for a good many more words than the head of a bundle "
                               "has digits\nwith no mark between any two of them"}) {
        const std::string words = fmt::format(
            "Refract: a{} way to reach the open internet from home{}\n\n", second, more);
        ASSERT_EQ(bundle_within(words + link), link) << words;
        ASSERT_EQ(bundle_within(link + words), link) << words;
        ASSERT_EQ(bundle_within(words + cut), cut) << words;
      }
    }
  }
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
