#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "io/station/control.hpp"
#include "io/station/fleet_files.hpp"
#include "io/station/monitor.hpp"
#include "io/station/privileges.hpp"

namespace refract::io {

// The main thread of a node. Make it before any other thread, since it blocks the
// signals that it waits for.
class Daemon {
 public:
  // What the control port does until the node has a node key.
  enum class Keyless : uint8_t { kClosed, kListens };

  explicit Daemon(FleetFiles files, Keyless keyless = Keyless::kClosed);

  // Returns on SIGTERM or SIGINT. Calls `reload_node` on SIGHUP, when refractctl sends new files,
  // and about a second after a change to a file that it runs from; never twice at once. If
  // that throws, the daemon goes on and calls it again every few seconds, so it must read
  // everything before it changes anything. It returns whether a setting waits for a restart.
  // Between reloads it calls `tend`, twice a second. `awaits_restart` holds until the first.
  void run(
      const config::Node& self, std::function<bool()> reload_node,
      const std::function<void()>& tend = [] {}, bool awaits_restart = false);

  // Gives a relay's answer to the order to try its uplink. Call it before run().
  void on_uplink_trial(std::function<bool()> trial) { try_uplink_ = std::move(trial); }

  // Why the files in the folder are not in force, or not enough. Any thread may ask.
  [[nodiscard]] std::optional<std::string> trouble() const;
  // Says which settings are in force, so that an alert can compare the nodes. Likewise.
  void collect(Metrics& metrics) const;

 private:
  struct InForce {
    Metrics::Labels labels;
    bool handoffs = true;
  };
  using Stamps = std::map<std::string, std::filesystem::file_time_type>;
  // Names, in order. Nothing stands for a file that is deleted.
  using Contents = std::vector<std::pair<std::string, std::optional<std::string>>>;

  [[nodiscard]] Stamps stamps() const;
  void reload();
  void try_reload();
  void note_lacking_key();
  void note_in_force();
  Json answer(const config::Node& self, const Json& request);
  Json status(const config::Node& self);
  [[nodiscard]] Json fetch(const std::string& name) const;
  void store(const Contents& contents);
  void store_unsaved();
  Json apply(const Json& request);

  FleetFiles files_;
  Keyless keyless_;
  config::Node self_;
  std::function<bool()> reload_;
  std::function<bool()> try_uplink_;
  std::mutex mutex_;
  std::vector<Path> profiles_;
  Stamps seen_;
  // The files in force.
  Hashes applied_;
  bool awaits_restart_ = false;
  // Empty unless files wait in memory. The fleet file on disk then had that time.
  std::string why_unsaved_;
  std::filesystem::file_time_type stored_at_;
  // Null unless the last reload failed. Not under the mutex, which a reload holds for long.
  std::atomic<std::shared_ptr<const std::string>> failure_;
  std::atomic<std::shared_ptr<const std::string>> lacking_key_;
  std::atomic<std::shared_ptr<const InForce>> in_force_;
  // A change has to quote this, and renews it, so that a recorded one cannot be replayed.
  std::string challenge_;
  // Tells this start of the daemon from any other.
  std::string run_;
  Instant started_;
};

}  // namespace refract::io
