#include "io/client/running_client.hpp"

#include <asio/post.hpp>

#include "config/bundle_text.hpp"
#include "io/client/publisher.hpp"
#include "io/client/tun.hpp"
#include "io/system/clock.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

// A link is easily opened by mistake, so a new one needs a word from the user even if its publisher
// is known. Nobody is asked about one that would be refused.
bool needs_confirmation(const std::string& text, const StateFolder& state) {
  const config::Bundle offered = config::open_bundle(text);
  if (!offered.is_invitation) {
    return !state.has_publisher();
  }
  if (state.has_publisher() && config::open_bundle(state.given_bundle()) == offered) {
    return false;
  }
  state.check(offered, wall_now());
  return true;
}

// The bundle to admit, once its publisher is known to be the user's choice.
std::string chosen_bundle(const ClientSettings& settings, const StateFolder& state) {
  if (!settings.bundle && !state.has_publisher()) {
    throw RunningClient::NoBundle("no bundle was given, and none is stored");
  }
  const std::string given = settings.bundle ? *settings.bundle : state.given_bundle();
  std::string text = config::bundle_within(given).value_or(given);
  if (settings.publisher) {
    check_publisher(config::open_bundle(text), *settings.publisher);
  } else if (needs_confirmation(text, state)) {
    const std::string fingerprint = config::fingerprint(config::open_bundle(text).publisher);
    if (!settings.confirm_publisher || !settings.confirm_publisher(fingerprint)) {
      throw RunningClient::Unconfirmed(
          "the publisher was not confirmed, so nothing was stored or sent");
    }
  }
  return text;
}

}  // namespace

RunningClient::RunningClient(const ClientSettings& settings)
    : embedder_(std::make_shared<Embedder>(settings.log, settings.protect)),
      report_(settings.report) {
  const Embedder::Scope scope(*embedder_);
  try {
    start(settings);
  } catch (...) {
    service_.reset();
    embedder_->close();
    throw;
  }
}

RunningClient::~RunningClient() { stop(); }

void RunningClient::start(const ClientSettings& settings) {
  if (settings.tun) {
    Tun::prepare(*settings.tun);
  }
  const StateFolder& state = state_.emplace(settings.state);
  const std::string text = chosen_bundle(settings, state);
  state.admit(text, wall_now(), [&](const config::Bundle& admitted) {
    service_ = Service::make(admitted, state.replaced_by(text), state, settings,
                             std::bind_front(&RunningClient::report, this));
  });
  survive_broken_invariants([](const std::string& line) { log_warning("{}", line); });
  proxy_ = service_->open(settings);
  thread_ = std::thread([this] { run(); });
}

void RunningClient::run() {
  Embedder::adopt_thread(embedder_);
  try {
    service_->run();
  } catch (const std::exception& error) {
    failure_ = error.what();
  }
  std::unique_lock lock(mutex_);
  std::unique_ptr<Service> ended = std::move(service_);
  lock.unlock();
  ended.reset();
  state_.reset();
  report({.spent_today = last_report_.spent_today, .daily_cap = last_report_.daily_cap});
  ended_.set_value();
}

void RunningClient::report(const ClientReport& report) {
  last_report_ = report;
  if (report_) {
    embedder_->tell([this, report] { report_(report); });
  }
}

template <typename Call>
void RunningClient::post(Call call) {
  if (const std::lock_guard lock(mutex_); service_) {
    asio::post(service_->io(), std::bind_front(std::move(call), service_.get()));
  }
}

void RunningClient::stop_after_uploads() { post(&Service::leave_after_uploads); }

void RunningClient::handle_network_change() { post(&Service::handle_network_change); }

void RunningClient::set_daily_cap(std::optional<uint64_t> bytes) {
  post([bytes](Service* service) { service->set_daily_cap(bytes); });
}

bool RunningClient::serve(int connection) {
  const std::lock_guard lock(mutex_);
  if (!service_) {
    return false;
  }
  asio::ip::tcp::socket socket(service_->io(), asio::ip::tcp::v4(), connection);
  asio::post(service_->io(), [&service = *service_, socket = std::move(socket)]() mutable {
    service.serve(std::move(socket));
  });
  return true;
}

std::optional<std::string> RunningClient::stop() {
  post(&Service::take_leave);
  join();
  embedder_->close();
  return failure_;
}

void RunningClient::begin_silent_stop() {
  embedder_->mute();
  post(&Service::take_leave);
}

void RunningClient::await_stop(std::chrono::steady_clock::time_point deadline) {
  if (end_.wait_until(deadline) == std::future_status::ready) {
    join();
  }
}

void RunningClient::join() {
  std::call_once(joined_, [this] { thread_.join(); });
}

}  // namespace refract::io
