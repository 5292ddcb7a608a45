#include <absl/strings/str_replace.h>

#include <map>
#include <set>

#include "io/survey/persona_capture.hpp"
#include "rehearsal/tls_server/tls_server.hpp"
#include "tls/support.hpp"
#include "wire/error.hpp"

namespace refract::tls {
namespace {

using enum ExtensionType;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Bytes> hellos(const Persona& persona, size_t count, const std::string& host = kHost) {
  const TrustStore roots(sim::Credentials::make(kHost, kToday).root);
  crypto::Random random(1);
  std::vector<Bytes> records(count);
  for (Bytes& record : records) {
    record = Client(persona, roots, {.server_name = host}, random, kStart).poll_output();
  }
  return records;
}

TEST(Persona, OfLibcurlRepeatsTheCapturedHello) {
  const Persona& persona = *builtin_persona("libcurl");
  Bytes record = hellos(persona, 1, "localhost")[0];
  for (const auto& [group, key] : hello_in(record).key_shares()) {
    std::fill_n(&record[key.data() - record.data()], key.size(), 0);
  }
  EXPECT_EQ(to_hex(record), "1603010200010001fc" + to_hex(persona.hello));
  EXPECT_EQ(hellos(persona, 1, std::string(60, 'a'))[0].size(), 517);
}

TEST(Persona, HasItsSocketHabitsUnderAnyNameAndFromAFileWithoutThem) {
  for (const char* name : {"chromium", "libcurl"}) {
    Persona renamed = *builtin_persona(name);
    renamed.name = "mine";
    const std::string older = absl::StrReplaceAll(
        renamed.to_json(), {{"read_buffer", "unknown"}, {"upload_records", "unheard_of"}});
    EXPECT_EQ(Persona::from_json(older), renamed);
    renamed.read_buffer = 4096;
    EXPECT_EQ(Persona::from_json(renamed.to_json()), renamed);
  }
  EXPECT_EQ(builtin_persona("chromium")->read_buffer, 17408);
}

TEST(Persona, OfChromiumDrawsGreaseAsChromiumDoes) {
  std::set<std::pair<uint16_t, uint16_t>> pairs;
  std::map<size_t, size_t> lengths;
  std::set<size_t> places;
  for (const Bytes& record : hellos(*builtin_persona("chromium"), 3000)) {
    const ClientHello hello = hello_in(record);
    const auto& list = hello.extensions.list;
    const auto first = static_cast<uint16_t>(list.front().type);
    const auto last = static_cast<uint16_t>(list.back().type);
    ASSERT_TRUE(is_grease(first) && is_grease(last) && first != last);
    ASSERT_TRUE(list.front().body.empty() && list.back().body.size() == 1);
    ASSERT_EQ(hello.values(kSupportedGroups)[0],
              static_cast<uint16_t>(hello.key_shares()[0].first));
    pairs.emplace(hello.cipher_suites[0], hello.values(kSupportedVersions)[0]);
    places.insert(std::ranges::find(list, kServerName, &Extension::type) - list.begin());
    ++lengths[record.size()];
  }
  EXPECT_EQ(pairs.size(), 16 * 16);
  EXPECT_EQ(places.size(), 17);
  EXPECT_EQ(lengths.size(), 4);
  for (const auto& [length, count] : lengths) {
    EXPECT_NEAR(count, 750, 100);
  }
}

TEST(Persona, OfChromiumSendsAWellFormedMlKemKey) {
  for (const Bytes& record : hellos(*builtin_persona("chromium"), 20)) {
    const ByteView key = hello_in(record).key_shares()[1].second;
    ASSERT_EQ(key.size(), 1216);
    for (size_t i = 0; i < 1152; i += 3) {
      ASSERT_LT(key[i] | (key[i + 1] & 15) << 8, 3329);
      ASSERT_LT(key[i + 1] >> 4 | key[i + 2] << 4, 3329);
    }
  }
}

TEST(Persona, ReadsWhatItWroteWithAnyLineEndsAndAByteOrderMark) {
  const Persona& persona = *builtin_persona("chromium");
  const std::string text = absl::StrReplaceAll(persona.to_json(), {{"\n", " \r\n"}});
  EXPECT_EQ(Persona::from_json("\xef\xbb\xbf" + text), persona);
  EXPECT_EQ(load_persona(text), persona);
  EXPECT_EQ(load_persona(" Chromium\r\n"), persona);
}

TEST(Persona, NamesWhatIsWrongWithIt) {
  const std::string good = builtin_persona("chromium")->to_json();
  for (const auto& [from, to, cause] :
       std::vector<std::array<const char*, 3>>{{"}", "", "not a JSON object"},
                                               {"\"version\": 1", "\"version\": 2", "version 2"},
                                               {"pads_hello", "pads", "\"pads_hello\" is missing"},
                                               {"\"0303", "\"zz03", "not hexadecimal"},
                                               {"\"0303", "\"03", "malformed"},
                                               {"03040303", "03030303", "does not offer TLS 1.3"},
                                               {"11ec04c0", "639904c0", "0x6399"},
                                               {"[144,176,208,240]", "[]", "ech_lengths"}}) {
    const std::string text = absl::StrReplaceAll(good, {{from, to}});
    EXPECT_THAT([&] { load_persona(text); }, ThrowsMessage<Error>(HasSubstr(cause)));
  }
  EXPECT_THAT([] { load_persona("firefox"); }, ThrowsMessage<Error>(HasSubstr("no persona")));
  EXPECT_THAT([] { TrustStore(""); }, ThrowsMessage<Error>(HasSubstr("no certificate")));
}

TEST(PersonaCapture, LearnsCurlsHabits) {
  const Persona persona =
      io::capture_persona("curl", {"curl", "-qL", "--noproxy", "*", "--cacert", "{ca}", "{url}"});
  EXPECT_FALSE(persona.shuffles_extensions);
  EXPECT_EQ(persona.unknown_issuer_alert, Alert::kUnknownCa);
  EXPECT_EQ(persona.wrong_name_alert, std::nullopt);
  EXPECT_TRUE(persona.sends_close_notify);
  EXPECT_EQ(persona.http2_settings.at(3), 4);
}

TEST(PersonaCapture, NamesWhatIsWrongWithTheProgram) {
  for (const auto& [command, cause] : std::vector<std::pair<std::vector<std::string>, const char*>>{
           {{"/nonexistent"}, "cannot run /nonexistent"},
           {{"true"}, "did not connect"},
           {{"curl", "-qLk", "--noproxy", "*", "{url}"}, "accepted a certificate"}}) {
    EXPECT_THAT([&] { io::capture_persona("bad", command); },
                ThrowsMessage<Error>(HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace refract::tls
