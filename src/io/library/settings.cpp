#include "io/library/settings.hpp"

#include <absl/strings/str_split.h>

#include <cstring>

#include "config/bundle.hpp"
#include "io/client/status_text.hpp"

namespace refract::io {
namespace {

using client::Status;

int32_t state_of(Status status) {
  switch (status) {
    case Status::kConnecting:
      return REFRACT_CONNECTING;
    case Status::kConnected:
      return REFRACT_CONNECTED;
    case Status::kPagesWait:
      return REFRACT_PAGES_WAIT;
    case Status::kLittleRoom:
      return REFRACT_LITTLE_ROOM;
    case Status::kNoRoom:
      return REFRACT_NO_ROOM;
    case Status::kNoDecoy:
      return REFRACT_NO_DECOY;
    case Status::kStationBusy:
      return REFRACT_STATION_BUSY;
    case Status::kNoStation:
      return REFRACT_NO_STATION;
    case Status::kSlowNetwork:
      return REFRACT_SLOW_NETWORK;
    case Status::kIntercepted:
      return REFRACT_INTERCEPTED;
    case Status::kHandshakesFail:
      return REFRACT_HANDSHAKES_FAIL;
    case Status::kNoNetwork:
      return REFRACT_NO_NETWORK;
    case Status::kClockWrong:
      return REFRACT_CLOCK_WRONG;
  }
  return REFRACT_CONNECTING;
}

// An older program's structure is shorter, and a newer one's is longer.
refract_settings of_this_version(const refract_settings* given) {
  constexpr size_t kFirstSize = offsetof(refract_settings, ports) + sizeof(uint64_t);
  constexpr size_t kLargestSize = 4096;
  if (given == nullptr || given->size < kFirstSize || given->size > kLargestSize) {
    throw Error("the settings' size must be sizeof(refract_settings)");
  }
  refract_settings known{};
  const size_t size = std::min(given->size, sizeof known);
  std::memcpy(&known, given, size);
  const ByteView rest =
      ByteView(reinterpret_cast<const uint8_t*>(given), given->size).subspan(size);
  if (std::ranges::any_of(rest, std::identity())) {
    throw Error("a setting needs a newer librefract than " REFRACT_VERSION);
  }
  return known;
}

std::optional<std::string> text_of(const char* text) {
  return text == nullptr ? std::nullopt : std::optional<std::string>(text);
}

// 0 stands for the default.
bool is_set(std::string_view name, double value, Limits limits) {
  if (value != 0 && !(value >= limits.least && value <= limits.most)) {
    throw Error("{} must be from {} to {}, not {}", name, limits.least, limits.most, value);
  }
  return value != 0;
}

client::Scheduler scheduler_of(const refract_settings& given) {
  client::Scheduler scheduler;
  if (is_set("thrift", given.thrift, kThriftLimits)) {
    scheduler.thrift = given.thrift;
  }
  if (is_set("most_busy", given.most_busy, kMostBusyLimits)) {
    scheduler.most_busy = given.most_busy;
  }
  if (is_set("idle_budget", given.idle_budget, kIdleBudgetLimits)) {
    scheduler.idle_budget = given.idle_budget;
  }
  if (is_set("spacing_ms", given.spacing_ms, kSpacingLimits)) {
    scheduler.spacing = std::chrono::milliseconds(given.spacing_ms);
  }
  if (is_set("ports", given.ports, kPortsLimits)) {
    scheduler.ports = given.ports;
  }
  return scheduler;
}

void read_callbacks(const refract_settings& given, ClientSettings& settings) {
  void* context = given.context;
  if (const auto confirm = given.confirm_publisher) {
    settings.confirm_publisher = [=](const std::string& fingerprint) {
      return confirm(context, fingerprint.c_str());
    };
  }
  if (const auto on_status = given.on_status) {
    settings.report = [=](const ClientReport& report) {
      const std::string description(report.status ? describe(*report.status) : "stopped");
      const refract_status status{
          .state = report.status ? state_of(*report.status) : REFRACT_STOPPED,
          .wait_seconds = static_cast<uint32_t>(report.wait / 1s),
          .description = description.c_str(),
          .spent_today = report.spent_today,
          .daily_cap = report.daily_cap.value_or(0)};
      on_status(context, &status);
    };
  }
  if (const auto on_log = given.on_log) {
    settings.log = [=](LogLevel level, const std::string& line) {
      on_log(context, level == LogLevel::kInfo ? REFRACT_LOG_INFO : REFRACT_LOG_WARNING,
             line.c_str());
    };
  }
  if (given.protect != nullptr) {
    settings.protect = std::bind_front(given.protect, context);
  }
}

void read_entrances(const refract_settings& given, ClientSettings& settings) {
  const bool has_password = given.password != nullptr;
  settings.password = text_of(given.password).value_or("");
  if (const size_t size = settings.password.size();
      has_password && (size < kShortestPassword || size > kLongestPassword)) {
    throw Error("the password must have {} to {} bytes", kShortestPassword, kLongestPassword);
  }
  if (given.listen != nullptr) {
    settings.listen = listen_endpoint(given.listen, has_password);
  }
  if (given.direct_listen != nullptr) {
    settings.direct_listen = listen_endpoint(given.direct_listen, has_password);
  }
  settings.direct.add_lines(text_of(given.direct_rules).value_or(""));
  if (given.tun != nullptr) {
    settings.tun = *given.tun;
  }
}

}  // namespace

Endpoint listen_endpoint(std::string_view text, bool has_password) {
  const auto endpoint = Endpoint::parse(text);
  if (!endpoint) {
    throw Error("--listen takes an address and a port, such as 127.0.0.1:1080, not \"{}\"", text);
  }
  if (!has_password && !Prefix::parse("127.0.0.0/8")->contains(endpoint->address) &&
      endpoint->address != IpAddress::parse("::1")) {
    throw Error("to listen beyond loopback, give the proxy a password with --password-file");
  }
  return *endpoint;
}

ClientSettings read_settings(const refract_settings* given) {
  const refract_settings known = of_this_version(given);
  ClientSettings settings{
      .state = text_of(known.state_folder).value_or(""),
      .bundle = text_of(known.bundle),
      .publisher = text_of(known.publisher),
      .scheduler = scheduler_of(known),
      .daily_cap = known.daily_cap == 0 ? std::nullopt : std::optional(known.daily_cap),
      .flow_log = text_of(known.flow_log).value_or("")};
  if (settings.state.empty()) {
    throw Error("the settings name no state_folder");
  }
  if (settings.bundle && settings.bundle->size() > config::kMaxMailedBundle) {
    throw Error("the bundle's text is longer than {} bytes", config::kMaxMailedBundle);
  }
  const std::vector<std::string> sources =
      absl::StrSplit(text_of(known.sources).value_or(""), ',', absl::SkipEmpty());
  for (const std::string& source : sources) {
    const auto address = IpAddress::parse(source);
    if (!address) {
      throw Error("the source \"{}\" is no address", source);
    }
    settings.sources.push_back(*address);
  }
  read_callbacks(known, settings);
  read_entrances(known, settings);
  return settings;
}

}  // namespace refract::io
