// Forged answers to the hello. The expected reactions are those of curl 7.88 and Chromium 156.

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>

#include "io/survey/stock_server.hpp"
#include "tls/support.hpp"

namespace refract::tls {
namespace {

std::string times(int count, const std::string& records) {
  return count == 0 ? "" : records + times(count - 1, records);
}

std::string record(uint8_t type, const std::string& content) {
  return to_hex(Writer().u8(type).u16(kTls12).prefixed(2, hex(content)).view());
}

std::string alert(const std::string& content) { return record(21, content); }

std::string hello(const std::string& extensions, ByteView random, uint16_t version = kTls12,
                  uint8_t session = 0, uint16_t suite = 0x1301) {
  Writer body;
  body.u16(version).bytes(random).prefixed(1, Bytes(32, session)).u16(suite).u8(0);
  body.prefixed(2, hex(extensions));
  return record(22, to_hex(Writer().u8(2).prefixed(3, body.view()).view()));
}

const std::string kOtherGroup = "002b00020304 003300020017";
const std::string kOldHello = hello("ff01000100 00170000", Bytes(32), kTls12, 1, 0xc02f);

std::string retry_with_cookie(const std::string& cookie) {
  return hello(kOtherGroup + to_hex(Writer().u16(44).prefixed(2, hex(cookie)).view()),
               kRetryRandom);
}

struct Forger {
  explicit Forger(const char* persona)
      : client(*builtin_persona(persona), roots, {kHost, {}, {}, {}, kToday}, random, kStart) {}

  // Picks TLS 1.3, and sends the client's last share back.
  [[nodiscard]] std::string new_hello() const {
    const auto [group, key] = hello_in(first).key_shares().back();
    Writer share;
    share.u16(51).nested(2, [&] { share.u16(static_cast<uint16_t>(group)).prefixed(2, key); });
    return hello("002b00020304" + to_hex(share.view()), Bytes(32));
  }

  // The client's last word, or whether it goes on without one.
  std::string reaction(const std::string& forged) {
    feed(client, hex(forged));
    sent = records_in(client.poll_output());
    if (client.state() == Client::State::kHandshaking) {
      return "waits";
    }
    const uint8_t type = sent.empty() ? 0 : sent.back()[0];
    return type == 21 ? std::to_string(sent.back().back()) : type == 23 ? "sealed" : "ends";
  }

  crypto::Random random{1};
  const TrustStore roots{io::Authority("Root", kToday).pem()};
  Client client;
  Bytes first = client.poll_output();
  std::vector<Bytes> sent;
};

struct Case {
  std::string forged;
  const char* chromium;
  const char* libcurl;
};

// As the first answer, after a retry, after a hello of TLS 1.3, and after one of TLS 1.2.
std::string at_each_stage(const char* persona, const std::string& forged) {
  std::string words;
  for (const std::string& before :
       {std::string(), hello(kOtherGroup, kRetryRandom), Forger(persona).new_hello(), kOldHello}) {
    words += " " + Forger(persona).reaction(before + forged);
  }
  return words.substr(1);
}

TEST(ClearRecords, GetThePersonasReaction) {
  const std::string canceled = alert("015a");
  const std::string empty = record(22, "");
  const std::string change = record(20, "01");
  for (const auto& [forged, chromium, libcurl] : std::vector<Case>{
           {times(4, alert("0170")), "waits 50 sealed waits", "waits waits 10 waits"},
           {times(5, alert("0170")), "10 50 sealed 10", "10 10 10 10"},
           {times(4, canceled), "waits waits sealed waits", "waits waits 10 waits"},
           {times(2, times(3, canceled) + empty), "10 10 sealed 10", "10 10 10 10"},
           {alert("025a"), "ends ends sealed ends", "ends ends 10 ends"},
           {alert("0100"), "ends ends sealed ends", "ends ends 10 ends"},
           {alert("0328"), "47 47 sealed 47", "47 47 10 47"},
           {alert("0164"), "waits 50 sealed waits", "40 40 10 40"},
           {alert(""), "50 50 sealed 50", "10 10 10 10"},
           {alert("01700170"), "50 50 sealed 50", "10 10 10 10"},
           {times(32, empty), "waits waits sealed waits", "waits waits 10 waits"},
           {times(33, empty), "10 10 sealed 10", "10 10 10 10"},
           {times(20, empty) + canceled + times(20, empty), "10 10 sealed 10",
            "waits waits 10 waits"},
           {change, "10 waits waits 10", "10 waits waits 10"},
           {times(32, change), "10 waits waits 10", "10 waits waits 10"},
           {times(33, change), "10 10 sealed 10", "10 10 10 10"},
           {record(20, ""), "10 10 sealed 10", "waits 47 47 waits"},
           {record(20, "02"), "10 10 sealed 10", "10 47 47 10"},
           {record(23, ""), "10 10 sealed 10", "10 10 20 10"},
           {record(24, ""), "10 10 sealed 10", "10 10 10 10"},
           {record(22, "00000000"), "10 10 sealed 10", "waits waits 10 waits"},
           {record(22, "02") + canceled, "waits waits sealed waits", "waits waits 10 waits"},
       }) {
    EXPECT_EQ(at_each_stage("chromium", forged), chromium) << forged;
    EXPECT_EQ(at_each_stage("libcurl", forged), libcurl) << forged;
  }
}

TEST(ClearRecords, WithAnOddHelloGetThePersonasReaction) {
  for (const auto& [forged, chromium, libcurl] : std::vector<Case>{
           {retry_with_cookie("1388" + to_hex(Bytes(5000))), "2 waits", "2 waits"},
           {retry_with_cookie("000978"), "2 50", "1 50"},
           {retry_with_cookie(""), "2 50", "1 50"},
           {retry_with_cookie("0000"), "2 50", "2 waits"},
           {hello(kOtherGroup, kRetryRandom, 0x0301), "1 70", "1 47"},
           {hello(kOtherGroup, kRetryRandom, kTls12, 1), "2 50", "1 47"},
           {hello("002b00020304 003300020063", kRetryRandom), "2 47", "1 47"},
           {record(22, "0b000100"), "0 waits", "1 10"},
           {record(22, "02010047"), "0 waits", "0 waits"},
           {record(22, "02010048"), "0 waits", "1 47"},
           {record(22, "02019001"), "1 47", "1 47"},
           {to_hex(as_bytes("HTTP/1.1 403 Forbidden\r\n")), "1 70", "0 ends"},
       }) {
    for (const auto& [persona, records_and_word] :
         {std::pair{"chromium", chromium}, {"libcurl", libcurl}}) {
      Forger forger(persona);
      const std::string word = forger.reaction(forged);
      EXPECT_EQ(std::to_string(forger.sent.size()) + " " + word, records_and_word)
          << persona << " " << forged.substr(0, 240);
    }
  }
}

// forge_hellos.py has the format.
TEST(ClearRecords, GeneratedHellosGetTheRealProgramsReactions) {
  std::ifstream recorded(REFRACT_SOURCE_DIR "/tests/tls/forged_hellos.txt");
  std::string legend;
  std::getline(recorded, legend);
  std::map<std::string, std::string> shorthand = absl::StrSplit(legend, absl::ByAnyChar(" ="));
  shorthand["I"] = to_hex(Bytes(32));
  const auto reaction = [&](const char* persona, const std::string& answer) {
    Forger forger(persona);
    const bool waits = forger.reaction(absl::StrReplaceAll(answer, shorthand)) == "waits";
    std::string words;
    for (const Bytes& sent : forger.sent) {
      words += fmt::format("{}.{}{},", sent[0], sent[2],
                           sent[0] == 21 ? fmt::format(":{}", sent.back()) : "");
    }
    return words + (waits ? "waits" : "ends");
  };
  size_t count = 0;
  for (std::string answer, chromium, curl; recorded >> answer >> chromium >> curl; ++count) {
    for (const auto& [persona, real] : {std::pair{"chromium", chromium}, {"libcurl", curl}}) {
      const std::string ours = reaction(persona, answer);
      EXPECT_TRUE(ours == real) << persona << " " << answer << ": " << ours << ", not " << real;
    }
  }
  EXPECT_GT(count, 1000);
}

}  // namespace
}  // namespace refract::tls
