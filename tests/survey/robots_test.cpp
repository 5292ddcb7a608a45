#include "io/survey/robots.hpp"

#include <gtest/gtest.h>

namespace refract::io {
namespace {

struct Case {
  std::string text;
  std::vector<std::string> open;
  std::vector<std::string> closed;
};

void check(const std::vector<Case>& cases) {
  for (const auto& [text, open, closed] : cases) {
    const Robots robots(text, "libcurl");
    for (const std::string& target : open) {
      EXPECT_TRUE(robots.allows(target)) << target << " under\n" << text;
    }
    for (const std::string& target : closed) {
      EXPECT_FALSE(robots.allows(target)) << target << " under\n" << text;
    }
  }
}

std::string for_all(const std::string& rules) { return "User-agent: *\n" + rules; }

TEST(Robots, TheLongestMatchDecidesAndAllowWinsATie) {
  check({
      {for_all("Disallow: /\nAllow: /"), {"/"}, {}},
      {for_all("Allow: /\nDisallow: /"), {"/page"}, {}},
      {for_all("Allow: /\nDisallow: /*"), {}, {"/"}},
      {for_all("Allow: /a/b\nDisallow: /a\nDisallow: /a/b/c\nAllow: /"),
       {"/a/b/d", "/A", "/x/a"},
       {"/ab", "/a/b/c"}},
      {for_all("Disallow:"), {"/"}, {}},
      {for_all("Disallow: /\nAllow:"), {}, {"/"}},
  });
}

TEST(Robots, OnlyAStarAndALastDollarAreSpecial) {
  check({
      {for_all("Disallow: /\nAllow: /$"), {"/"}, {"/page"}},
      {for_all("Disallow: *.gif$"), {"/a.gif?b"}, {"/a.gif/b.gif"}},
      {for_all("Disallow: /a$"), {"/a$b"}, {}},
      {for_all("Disallow: /a*b*c"), {"/a/c/b"}, {"/a/c/b/c/d"}},
      {for_all("Disallow: /*?"), {"/a"}, {}},
      {for_all("Disallow: /a$b[c]\\d?"), {}, {"/a$b[c]\\d?e"}},
  });
}

TEST(Robots, APathIsTheSameHoweverItIsEscaped) {
  check({
      {for_all("Disallow: /\xe3\x83\x84"), {}, {"/%e3%83%84"}},
      {for_all("Disallow: /%62%61%7A"), {}, {"/baz"}},
      {for_all("Disallow: /~a"), {}, {"/%7Ea"}},
      {for_all("Disallow: /a%2A%24"), {}, {"/a*$"}},
      {for_all("Disallow: /a%2A"), {"/ab"}, {}},
      {for_all("Disallow: /a%2Fb"), {"/a/b"}, {}},
      {for_all("Disallow: /%  %zz%4"), {}, {"/%  %zz%4"}},
  });
}

TEST(Robots, OurOwnGroupsTakeThePlaceOfThoseForAll) {
  check({
      {"Disallow: /\nUser-agent: other\nDisallow: /", {"/"}, {}},
      {for_all("Disallow:\nUser-agent: other\nDisallow: /"), {"/"}, {}},
      {for_all("Sitemap: /map\n\nUser-agent: other\nDisallow: /"), {}, {"/"}},
      {for_all("Disallow: /a\nUser-agent: *\nDisallow: /b"), {}, {"/a", "/b"}},
      {for_all("Allow: /\nUser-agent: LibCurl/7\nDisallow: /"), {}, {"/"}},
      {for_all("Disallow: /\nUser-agent: libcurl"), {"/"}, {}},
      {for_all("Disallow: /\nUser-agent: libcurl-agent\nAllow: /"), {}, {"/"}},
  });
}

TEST(Robots, TheFormOfTheFileDoesNotMatter) {
  check({
      {"\xef\xbb\xbfUSER-AGENT : * # all\r\n\tdisallow:/ #\rALLOW: /a#b\r\n", {"/a"}, {"/"}},
      {for_all("# Disallow: /\nX-Disallow: /"), {"/"}, {}},
      {"User agent: *\nDisallow: /", {}, {"/"}},
  });
}

TEST(Robots, UnseenCharactersBeforeANameHideNoRule) {
  check({
      {"User-agent: a\nDisallow: /a\n\xef\xbb\xbfUser-agent: *\nDisallow: /", {}, {"/"}},
      {for_all("\xc2\xa0 Disallow: /"), {}, {"/"}},
      {for_all("\xa0 Disallow: /"), {}, {"/"}},
      {for_all("\xe3\x80\x80 Disallow: /"), {}, {"/"}},
      {"\xe2\x80\x8bUser-agent: *\nDisallow: /", {}, {"/"}},
      {"<pre>User-agent: *\nDisallow: /", {}, {"/"}},
      {"<body><pre>User-agent: *\n<br>Disallow: /", {}, {"/"}},
  });
}

TEST(Robots, AFieldWithALongerNameIsNoRule) {
  check({
      {for_all("DisallowAITraining: /\nDisallow: /a\nDissallow: /ab\n"), {"/"}, {"/ab"}},
      {for_all("Disallow: /a\n// Disallow: /"), {"/"}, {"/a"}},
      {for_all("Disallow: /a\n;Disallow: /\n;Allow: /a"), {"/"}, {"/a"}},
      {for_all("Disallow: /a\n\xef\xbc\x83 Disallow: /"), {"/"}, {"/a"}},
      {for_all("Disallow: /a\n<!-- Disallow: / -->"), {"/"}, {"/a"}},
  });
}

TEST(Robots, AFieldWithALongerNameNamesNoAgent) {
  check({
      {for_all("Disallow: /a\nUser-agent-AI: *\nDisallow: /"), {"/"}, {"/a"}},
      {for_all("Disallow: /a\nLLM-User-agent: *\nDisallow: /"), {"/"}, {"/a"}},
      {for_all("Disallow: /a\n// User-agent: libcurl\n// Disallow: /"), {"/"}, {"/a"}},
  });
}

TEST(Robots, OurOwnAgentsLineThatIsSwitchedOffPartsNoGroup) {
  check({
      {for_all("Disallow: /\n// User-agent: *\nAllow: /"), {"/"}, {}},
      {for_all("Disallow: /a\n// User-agent: *\nDisallow: /"), {}, {"/"}},
  });
}

TEST(Robots, ASlipDoesNotMakeAnotherRobotsRulesOurs) {
  check({
      {for_all("Allow /\nUser-agent: other\nDisallow: /"), {"/"}, {}},
      {for_all("Disallow: /a\nUser-agents: other\nDisallow: /"), {"/"}, {}},
      {for_all("Disallow: /a\n\xe2\x80\x8bUser-agent: other\nDisallow: /"), {"/"}, {}},
  });
}

}  // namespace
}  // namespace refract::io
