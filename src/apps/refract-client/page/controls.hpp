#pragma once

// What the page's buttons do. It starts and stops one client of the library, as any app would.

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "apps/refract-client/arguments.hpp"
#include "apps/refract-client/page/claim.hpp"
#include "config/bundle.hpp"

namespace refract::page {

class Controls {
 public:
  // `settings` name the state folder. Their bundle, if any, is only put before the user.
  Controls(Settings settings, Claim& claim);
  Controls(const Controls&) = delete;
  Controls& operator=(const Controls&) = delete;
  ~Controls() { disconnect(); }

  // Both texts are JSON. The answer has the status, and any error by its key in words.json.
  std::string perform(std::string_view action, const std::string& request);

  [[nodiscard]] bool is_running() const { return client_ != nullptr; }
  [[nodiscard]] bool has_ended() const { return !ending_.empty(); }

 private:
  using Json = nlohmann::json;

  Json dispatch(std::string_view action, const Json& request);
  [[nodiscard]] Json status();
  void load_choices();
  void read_state_folder();
  [[nodiscard]] config::Bundle judge(const std::string& message) const;
  void accept(const Json& request);
  void start(const Settings& settings);
  void disconnect();
  void choose(const Json& request);
  void wipe();
  [[nodiscard]] io::Path state() const { return settings_.state.value_or(""); }

  Settings settings_;
  Claim& claim_;
  std::optional<std::string> offered_;
  std::optional<config::Bundle> pinned_;
  std::string language_;
  refract_client* client_ = nullptr;
  std::string ending_;
  // The day whose bytes are shown while no client runs.
  std::string counted_on_;
  std::shared_ptr<std::atomic<bool>> has_no_browser_ = std::make_shared<std::atomic<bool>>();
  // While a client runs, its thread writes what follows.
  std::mutex mutex_;
  refract_status reported_{};
};

}  // namespace refract::page
