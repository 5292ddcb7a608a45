#include "apps/refract-client/page/controls.hpp"

#include <spdlog/spdlog.h>

#include "apps/refract-client/console.hpp"
#include "apps/refract-client/page/desktop.hpp"
#include "config/bundle_text.hpp"
#include "io/client/publisher.hpp"
#include "io/client/spending.hpp"
#include "io/client/state_folder.hpp"
#include "io/system/clock.hpp"

namespace refract::page {
namespace {

// As words.json calls the library's states, and config::Flaw.
constexpr std::array kStates{"connecting",   "connected",   "pages_wait",      "little_room",
                             "no_room",      "no_decoy",    "station_busy",    "no_station",
                             "slow_network", "intercepted", "handshakes_fail", "no_network",
                             "clock_wrong",  "stopped"};
static_assert(kStates.size() == REFRACT_STOPPED + 1);
constexpr std::array kFlaws{"no_bundle",      "several", "too_long", "cut_off",        "altered",
                            "unknown_format", "expired", "outdated", "other_publisher"};
static_assert(kFlaws.size() == static_cast<size_t>(config::Flaw::kOtherPublisher) + 1);

config::Bundle bundle_in(const std::string& message) {
  return config::open_bundle(config::bundle_within(message).value_or(message));
}

}  // namespace

Controls::Controls(Settings settings, Claim& claim)
    : settings_(std::move(settings)),
      claim_(claim),
      offered_(std::exchange(settings_.bundle, std::nullopt)) {
  load_choices();
}

void Controls::load_choices() try {
  if (exists(Claim::choices_in(state()))) {
    const Json choices = Json::parse(io::read_file(Claim::choices_in(state())));
    language_ = choices.value("language", "");
    if (settings_.numbers.daily_cap == 0) {
      settings_.numbers.daily_cap = choices.value("cap", uint64_t{0});
    }
  }
} catch (const std::exception& error) {
  spdlog::warn("{} is left out: {}", Claim::choices_in(state()).string(), error.what());
}

std::string Controls::perform(std::string_view action, const std::string& request) {
  Json answer;
  try {
    answer = dispatch(action, Json::parse(request));
  } catch (const config::BundleError& error) {
    answer = {{"error", kFlaws.at(static_cast<size_t>(error.flaw))}};
  } catch (const std::exception& error) {
    answer = {{"error", "other"}, {"detail", error.what()}};
  }
  answer["status"] = status();
  return answer.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Controls::Json Controls::dispatch(std::string_view action, const Json& request) {
  if (action == "open") {
    read_state_folder();
    return {{"text", std::exchange(offered_, std::nullopt).value_or("")}};
  }
  if (action == "read") {
    return {{"publisher", config::fingerprint(judge(request.at("text")).publisher)}};
  }
  if (action == "status" && counted_on_ != io::local_date()) {
    read_state_folder();
  } else if (action == "connect" && request.contains("text")) {
    accept(request);
  } else if (action == "connect" && !is_running()) {
    // The library says only in English that it has expired.
    read_state_folder();
    if (pinned_) {
      io::StateFolder(state()).check(*pinned_, io::wall_now());
    }
    start(settings_);
  } else if (action == "disconnect") {
    disconnect();
  } else if (action == "choose") {
    choose(request);
  } else if (action == "browse" && is_running()) {
    *has_no_browser_ = false;
    start_safe_browser(Endpoint::parse(settings_.listen.value_or("")).value_or(Endpoint()).port,
                       [flag = has_no_browser_] { *flag = true; });
  } else if (action == "wipe") {
    wipe();
  } else if (action == "quit") {
    disconnect();
    ending_ = "gone";
  }
  return Json::object();
}

Controls::Json Controls::status() {
  if (has_ended()) {
    return {{"state", ending_}};
  }
  const std::lock_guard lock(mutex_);
  return {{"state", is_running() ? kStates.at(reported_.state) : "off"},
          {"wait", reported_.wait_seconds},
          {"spent", reported_.spent_today},
          {"cap", settings_.numbers.daily_cap},
          {"publisher", pinned_ ? config::fingerprint(pinned_->publisher) : ""},
          {"proxy", settings_.listen.value_or("")},
          {"language", language_},
          {"has_no_browser", has_no_browser_->load()}};
}

// A client that runs holds the folder, and says all this itself.
void Controls::read_state_folder() {
  if (is_running()) {
    return;
  }
  counted_on_ = io::local_date();
  const io::StateFolder folder(state());
  pinned_ = folder.has_publisher() ? std::optional(bundle_in(folder.given_bundle())) : std::nullopt;
  io::Spending spending(folder.read(io::StateFolder::Note::kSpent), std::nullopt);
  spending.update(counted_on_, 0);
  reported_.spent_today = spending.today();
}

// Another publisher's passes, since the user may choose to trust that one.
config::Bundle Controls::judge(const std::string& message) const {
  config::Bundle offered = bundle_in(message);
  if (settings_.publisher) {
    io::check_publisher(offered, *settings_.publisher);
  }
  if (pinned_ && pinned_->publisher == offered.publisher) {
    config::check_successor(*pinned_, offered);
  }
  config::check_fresh(offered, io::wall_now());
  return offered;
}

// The request names the fingerprints that the user saw, since another tab may have moved on.
void Controls::accept(const Json& request) {
  const std::string message = request.at("text");
  config::Bundle offered = judge(message);
  Settings settings = settings_;
  settings.bundle = config::bundle_within(message).value_or(message);
  settings.publisher = request.at("publisher");
  io::check_publisher(offered, *settings.publisher);
  const bool replaces = pinned_ && pinned_->publisher != offered.publisher;
  if (replaces && request.value("replaces", Json()) != config::fingerprint(pinned_->publisher)) {
    config::check_successor(*pinned_, offered);
  }
  disconnect();
  const auto former = replaces ? std::optional(io::StateFolder(state()).unpin()) : std::nullopt;
  try {
    start(settings);
  } catch (const Error&) {
    if (former) {
      io::StateFolder(state()).pin(*former);
    }
    throw;
  }
  pinned_ = std::move(offered);
  // From now on a start with no arguments shows the page.
  choose(Json::object());
}

void Controls::start(const Settings& settings) {
  refract_settings view = settings.view();
  view.context = this;
  view.on_log = log_to_console;
  view.on_status = [](void* context, const refract_status* status) {
    Controls& self = *static_cast<Controls*>(context);
    const std::lock_guard lock(self.mutex_);
    self.reported_ = *status;
  };
  reported_.state = REFRACT_CONNECTING;
  refract_error error;
  client_ = refract_start(&view, &error);
  if (client_ == nullptr) {
    throw Error("{}", error.message);
  }
  // A browser that is open keeps its proxy over a disconnection.
  if (const char* proxy = refract_proxy_address(client_)) {
    settings_.listen = proxy;
  }
}

void Controls::disconnect() {
  counted_on_ = is_running() ? io::local_date() : counted_on_;
  if (refract_error error; !stop_client(std::exchange(client_, nullptr), &error)) {
    spdlog::warn("{}", error.message);
  }
}

void Controls::choose(const Json& request) {
  language_ = request.value("language", language_);
  uint64_t& cap = settings_.numbers.daily_cap;
  cap = request.value("cap", cap);
  if (is_running()) {
    refract_set_daily_cap(client_, cap);
  }
  io::write_file(Claim::choices_in(state()), Json{{"language", language_}, {"cap", cap}}.dump(),
                 io::Access::kPrivate);
}

void Controls::wipe() {
  disconnect();
  io::StateFolder(state()).wipe();
  pinned_.reset();
  erase_safe_browsers();
  claim_.wipe();
  ending_ = "wiped";
}

}  // namespace refract::page
