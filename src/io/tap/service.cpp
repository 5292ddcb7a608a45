#include "io/tap/service.hpp"

#include <linux/capability.h>
#include <spdlog/spdlog.h>

#include "io/station/backplane_port.hpp"
#include "io/station/boot_clock.hpp"
#include "io/system/clock.hpp"
#include "io/tap/attachment.hpp"
#include "io/tap/census_feed.hpp"
#include "io/tap/metrics.hpp"

namespace refract::io {
namespace {

// The daemon only sends on it. XDP takes everything that arrives.
Descriptor open_backplane(const config::Tap& self) {
  Descriptor bound = bind_backplane({self.address, self.port});
  const int buffer = 4 << 20;
  checked(setsockopt(bound.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer, sizeof buffer),
          "size a socket's buffer");
  return bound;
}

// The settings that a reload may change, made equal.
config::Tap fixed_part(config::Tap tap) {
  tap.draining = tap.observe_only = tap.pass_link_state = false;
  tap.source_filter = tap.second_way = false;
  tap.clients.clear();
  return tap;
}

}  // namespace

TapService::TapService(FleetFiles files, std::string_view name, const Path& pin_folder,
                       const Daemon& daemon)
    : files_(std::move(files)),
      self_(files_.fleet().tap(name)),
      fleet_(files_.fleet()),
      running_(self_),
      record_file_(RecordFile::path_of(files_, self_)),
      devices_(devices_of(self_)),
      lock_(lock_folder(pin_folder)),
      socket_(open_backplane(self_)),
      maps_(open_maps(pin_folder)),
      programs_(maps_) {
  record_file_.record().set_sides(sides_of(self_, devices_));
  keys_ = files_.keys_of(fleet_, self_);
  tap::Shared& shared = maps_.shared();
  static_assert(config::kMaxCheckers <= tap::kRings);
  std::vector<std::vector<Descriptor>> shares(self_.checkers);
  for (size_t i = 0; Descriptor & ring : maps_.replace_rings()) {
    shares[i++ % shares.size()].push_back(std::move(ring));
  }
  shared.checkers = self_.checkers;
  for (size_t i = 0; i < shares.size(); ++i) {
    checkers_.emplace_back(maps_.tables(), i, std::move(shares[i]), keys_, socket_);
  }
  apply_fleet(maps_.tables(), fleet_, self_, keys_);
  attach(pin_folder, devices_, maps_, programs_);
  tap::note_attached(shared, boot_now());
  // Before any tag is checked. A tap that can keep no record cannot tell that it is new.
  record_file_.record().list(fleet_);
  if (!record_file_.save()) {
    shared.has_served = true;
  }

  drop_privileges({CAP_BPF, CAP_NET_ADMIN});
  ports_.emplace(pin_folder, devices_, maps_, programs_, socket_);
  std::ranges::for_each(checkers_, &CheckerThread::start);
  housekeeping_.emplace(maps_.tables(), *ports_, socket_)
      .set_pass_link_state(self_.pass_link_state);
  housekeeping_->set_taps(fleet_.taps);
  monitor_.emplace(
      self_.metrics, daemon, [this](Metrics& metrics) { collect(metrics); },
      [this] { return trouble(); });
}

Maps TapService::open_maps(const Path& pin_folder) {
  const auto geometry = tap::Geometry::for_flows(self_.max_flows);
  if (std::optional<Maps> maps = running_maps(pin_folder, self_)) {
    if (maps->shared().flow_buckets != geometry.flow_buckets) {
      spdlog::warn("max_flows keeps its old value until the tap starts empty");
    }
    spdlog::info("taking over the running data path");
    return std::move(*maps);
  }
  spdlog::info("starting empty");
  detach(pin_folder);
  Maps maps(geometry);
  crypto::Random random = system_random();
  start_empty(maps.shared(), self_, geometry, random, boot_now());
  if (record_file_.existed()) {
    recall(maps.shared(), record_file_.record());
  }
  maps.pin(pin_folder);
  return maps;
}

bool TapService::reload() {
  const config::Fleet fleet = files_.fleet();
  config::NodeKeys keys = files_.keys_of(fleet, self_);
  config::Tap self = fleet.tap(self_.name);
  const bool waits = keys.keep_backplane_of(keys_) || fixed_part(self) != fixed_part(self_);
  if (waits) {
    spdlog::warn("{}'s new addresses, interfaces, sizes or backplane key apply at its next start",
                 self_.name);
    self.address = self_.address;
    self.port = self_.port;
    self.id = self_.id;
  }
  housekeeping_->set_taps(fleet.taps);
  apply_fleet(maps_.tables(), fleet, self, keys);
  housekeeping_->set_pass_link_state(self.pass_link_state);
  for (CheckerThread& checker : checkers_) {
    checker.set_keys(keys);
  }
  fleet_ = fleet;
  keys_ = keys;
  running_ = self;
  record_file_.record().list(fleet);
  save_record();
  return waits || has_table_of_another_size();
}

bool TapService::has_table_of_another_size() const {
  return maps_.shared().flow_buckets != tap::Geometry::for_flows(running_.max_flows).flow_buckets;
}

// A port and the fleet file may get a new name in either order. Names that other cards bear say
// where the tap is to move, and nothing about these.
void TapService::save_record() {
  if (devices_[0].name() == running_.client_interface &&
      devices_[1].name() == running_.decoy_interface) {
    record_file_.record().rename_sides(running_.client_interface, running_.decoy_interface);
  } else {
    record_file_.record().note_wanted_sides(running_.client_interface, running_.decoy_interface);
  }
  record_file_.save();
}

void TapService::tend() {
  end_abandoned_census(maps_, lock_);
  record_file_.record().age(boot_now());
  save_record();
  try {
    list_running_shards(maps_.shared(), fleet_, running_);
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
  }
}

void TapService::collect(Metrics& metrics) const {
  std::vector<tap::CheckerCounts> checkers(checkers_.size());
  std::ranges::transform(checkers_, checkers.begin(), &CheckerThread::counts);
  report_tap(maps_.counters(), checkers, housekeeping_->counts(),
             devices_[0].drops() + devices_[1].drops(), metrics);
  // A drain cannot wait for the census, which is seconds behind. No new flow adds to this count.
  if (!raw::peek(maps_.shared().starts_handoffs)) {
    uint64_t gated = 0;
    tap::visit_live(maps_.tables(), boot_now(), [&](const tap::Entry& entry) {
      const tap::Phase phase = entry.state().phase;
      const bool is_open = phase == tap::Phase::kWatched || phase == tap::Phase::kOwned;
      gated += is_open && entry.gate == self_.id ? 1 : 0;
    });
    metrics.gauge("refract_tap_gated_flows", "While it starts no handoff: the flows gated here.",
                  gated);
  }
}

std::optional<std::string> TapService::trouble() const {
  if (raw::peek(maps_.shared().is_renumbered)) {
    return "it has been given a new id: stop it, run `refract-tap --detach`, and start it";
  }
  if (std::optional<std::string> fault = ports_->trouble()) {
    return fault;
  }
  if (maps_.shared().is_informed()) {
    return std::nullopt;
  }
  const uint16_t awaited = housekeeping_->counts().awaited;
  return awaited == 0
             ? "listening for the other nodes"
             : fmt::format("waiting for the node whose id is {}, which may know of live flows",
                           awaited);
}

}  // namespace refract::io
