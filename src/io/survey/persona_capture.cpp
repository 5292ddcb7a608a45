#include "io/survey/persona_capture.hpp"

#include <absl/strings/str_replace.h>

#include <set>

#include "io/station/descriptor.hpp"
#include "io/survey/observer.hpp"
#include "io/system/clock.hpp"
#include "io/system/files.hpp"
#include "tls/messages.hpp"
#include "tls/record.hpp"

namespace refract::io {
namespace {

using tls::ExtensionType;
using Observations = std::vector<Observation>;

// Of four equally likely lengths, this many hellos miss one about once in a million captures.
constexpr size_t kHellos = 56;
// A GREASE encrypted_client_hello up to its payload: type, cipher, id, key and two lengths.
constexpr size_t kEchFrame = 1 + 4 + 1 + 2 + 32 + 2;

class TemporaryFolder {
 public:
  TemporaryFolder() : path_(std::filesystem::temp_directory_path() / "refract-XXXXXX") {
    checked(mkdtemp(path_.data()) != nullptr ? 0 : -1, "make a temporary folder");
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] Path operator/(const char* name) const { return Path(path_) / name; }

 private:
  std::string path_;
};

ByteView hello_body(const Observation& seen) {
  const auto message = tls::Message::parse(ByteView(seen.hello).subspan(tls::kHeaderSize));
  if (!message || !tls::ClientHello::parse(message->body)) {
    throw Error("the program's first record is not a whole TLS hello");
  }
  return message->body;
}

// The body with its random, session id, key shares and ECH fields zeroed.
Bytes blank_hello(const Observation& seen) {
  Bytes body = to_bytes(hello_body(seen));
  const auto hello = *tls::ClientHello::parse(body);
  const auto blank = [&](ByteView field) {
    std::fill_n(body.begin() + (field.data() - body.data()), field.size(), 0);
  };
  blank(ByteView(body).subspan(2, hello.random.size()));
  blank(hello.session_id);
  for (const auto& [group, key] : hello.key_shares()) {
    blank(key);
  }
  if (const auto ech = hello.extensions.find(ExtensionType::kEncryptedClientHello)) {
    blank(ech->subspan(std::min<size_t>(5, ech->size())));
  }
  return body;
}

void learn_hello(const Observations& all, tls::Persona& persona) {
  std::set<std::vector<ExtensionType>> orders;
  std::set<uint16_t> ech_lengths;
  for (const Observation& seen : all) {
    const auto hello = *tls::ClientHello::parse(hello_body(seen));
    std::vector<ExtensionType> order;
    for (const auto& [type, body] : hello.extensions.list) {
      if (type == ExtensionType::kPadding) {
        persona.pads_hello = true;
      } else if (!tls::is_grease(static_cast<uint16_t>(type))) {
        order.push_back(type);
      }
      if (type == ExtensionType::kEncryptedClientHello && body.size() > kEchFrame) {
        ech_lengths.insert(static_cast<uint16_t>(body.size() - kEchFrame));
      }
    }
    orders.insert(order);
  }
  persona.hello = blank_hello(all.front());
  persona.hello_record_version = tls::RecordHeader::parse(all.front().hello)->version;
  persona.shuffles_extensions = orders.size() > 1;
  persona.ech_lengths.assign(ech_lengths.begin(), ech_lengths.end());
}

class Capture {
 public:
  explicit Capture(std::vector<std::string> command) : command_(std::move(command)) {}

  // Connections on which the program sent a request.
  Observations requests(const Identity& identity, const std::string& protocol) {
    Observations all = run(identity, protocol);
    std::erase_if(all, [](const Observation& seen) { return !seen.answered; });
    if (all.empty()) {
      throw Error("{} sent no request: does it trust the root in {{ca}}?", command_[0]);
    }
    return all;
  }

  // The alert with which the program refuses `identity`.
  std::optional<tls::Alert> refusal(const Identity& identity, std::string_view flaw,
                                    tls::Persona& persona) {
    const Observations all = run(identity, "http/1.1");
    if (std::ranges::any_of(all, [](const Observation& seen) { return !seen.request.empty(); })) {
      throw Error("{} accepted a certificate {}; run it with its checks on", command_[0], flaw);
    }
    for (const Observation& seen : all) {
      if (seen.alert && !seen.established) {
        persona.encrypts_early_alerts = !seen.sent_clear_alert;
        return seen.alert;
      }
    }
    return std::nullopt;
  }

 private:
  Observations run(const Identity& identity, const std::string& protocol) {
    // With no tickets, every hello is a first one.
    StockServer server(identity, {.protocol = protocol, .tickets = 0});
    Observations all = observe(server, command_);
    if (all.empty()) {
      throw Error("{} did not connect to {{url}} with TLS", command_[0]);
    }
    return all;
  }

  std::vector<std::string> command_;
};

}  // namespace

tls::Persona capture_persona(const std::string& name, std::vector<std::string> command) {
  const WallTime today = wall_now();
  const Authority authority("Persona capture", today);
  const TemporaryFolder folder;
  write_file(folder / "ca.pem", authority.pem());
  for (std::string& word : command) {
    absl::StrReplaceAll({{"{ca}", (folder / "ca.pem").string()}}, &word);
  }
  Capture capture(std::move(command));

  const Identity good = authority.issue("localhost", today);
  Observations all;
  while (all.size() < kHellos) {
    std::ranges::move(capture.requests(good, "http/1.1"), std::back_inserter(all));
  }
  tls::Persona persona{.name = name};
  learn_hello(all, persona);
  persona.infer_socket_habits();
  const size_t polite = std::ranges::count(all, tls::Alert::kCloseNotify, &Observation::alert);
  persona.sends_close_notify = 2 * polite > all.size();
  const Observation second = capture.requests(good, "h2").front();
  persona.http2_settings = to_bytes(http2_opening(second.request).value_or(ByteView()));

  persona.unknown_issuer_alert = capture.refusal(
      Authority("Stranger", today).issue("localhost", today), "of an unknown issuer", persona);
  persona.outdated_alert = capture.refusal(
      authority.issue("localhost", today - std::chrono::days(30)), "that has expired", persona);
  persona.wrong_name_alert =
      capture.refusal(authority.issue("other.example", today), "for another name", persona);
  // Reading it back checks that the client can play it.
  return tls::Persona::from_json(persona.to_json());
}

}  // namespace refract::io
