#include "apps/refract-client/managed_transport.hpp"

#include <absl/strings/str_split.h>

#include <cstdio>
#include <cstdlib>

#include "wire/address.hpp"
#include "wire/error.hpp"

namespace refract {
namespace {

constexpr const char* kName = "refract";
constexpr const char* kVersions = "TOR_PT_MANAGED_TRANSPORT_VER";

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::vector<std::string> list(const char* name) {
  return absl::StrSplit(variable(name), ',', absl::SkipEmpty());
}

void say(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

[[noreturn]] void give_up(std::string_view line) {
  say(line);
  throw Error("cannot serve Tor: {}", line);
}

}  // namespace

bool ManagedTransport::is_asked_for() { return !list(kVersions).empty(); }

std::optional<ManagedTransport> ManagedTransport::from_environment() {
  const std::vector<std::string> versions = list(kVersions);
  if (versions.empty()) {
    return std::nullopt;
  }
  if (std::ranges::count(versions, "1") == 0) {
    give_up("VERSION-ERROR no-version");
  }
  say("VERSION 1");
  const std::vector<std::string> transports = list("TOR_PT_CLIENT_TRANSPORTS");
  const std::string state = variable("TOR_PT_STATE_LOCATION");
  if (transports.empty() || state.empty()) {
    give_up("ENV-ERROR a client needs TOR_PT_CLIENT_TRANSPORTS and TOR_PT_STATE_LOCATION");
  }
  if (!variable("TOR_PT_PROXY").empty()) {
    give_up("PROXY-ERROR flows must go straight to the decoys");
  }
  // The specification has a proxy ignore the names that it does not know.
  if (std::ranges::count(transports, kName) + std::ranges::count(transports, "*") == 0) {
    say("CMETHODS DONE");
    throw Error("Tor did not ask for the transport \"{}\"", kName);
  }
  ManagedTransport transport;
  transport.state_ = io::Path(state) / kName;
  transport.exit_with_stdin_ = variable("TOR_PT_EXIT_ON_STDIN_CLOSE") == "1";
  for (const char* name : {"TOR_PT_OUTBOUND_BIND_ADDRESS_V4", "TOR_PT_OUTBOUND_BIND_ADDRESS_V6"}) {
    std::string text = variable(name);
    std::erase_if(text, [](char letter) { return letter == '[' || letter == ']'; });
    if (IpAddress::parse(text)) {
      transport.sources_.push_back(text);
    } else if (!text.empty()) {
      give_up(fmt::format("ENV-ERROR {} is no address", name));
    }
  }
  return transport;
}

void ManagedTransport::refuse_without_proxy() {
  give_up("ENV-ERROR Tor needs the proxy, so a TUN device needs --listen too");
}

void ManagedTransport::report_proxy(std::string_view address) {
  say(fmt::format("CMETHOD {} socks5 {}\nCMETHODS DONE", kName, address));
}

void ManagedTransport::report_failure(std::string_view why) {
  say(fmt::format("CMETHOD-ERROR {} {}\nCMETHODS DONE", kName, why));
}

}  // namespace refract
