#include "io/tap/preflight.hpp"

#include <linux/capability.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "io/system/files.hpp"
#include "io/tap/cards.hpp"
#include "io/tap/programs.hpp"

namespace refract::io {
namespace {

void check_capabilities(HostCheck& host) {
  host.need_capability(CAP_NET_ADMIN, "CAP_NET_ADMIN");
  host.need_capability(CAP_BPF, "CAP_BPF");
  host.need_capability(CAP_PERFMON, "CAP_PERFMON");
}

void check_pin_folder(const Path& folder, HostCheck& host) {
  Path existing = std::filesystem::absolute(folder);
  struct statfs system{};
  while (statfs(existing.c_str(), &system) != 0 && existing.has_relative_path()) {
    existing = existing.parent_path();
  }
  if (static_cast<uint32_t>(system.f_type) != BPF_FS_MAGIC) {
    host.lacks(fmt::format("{} is not on a BPF file system (mount -t bpf bpf /sys/fs/bpf)",
                           folder.string()));
  }
}

void check_interfaces(const config::Tap& tap, HostCheck& host) {
  const Devices devices = devices_of(tap);
  bool all_exist = true;
  for (const Device& device : devices) {
    if (device.find() == 0) {
      host.lacks(fmt::format("there is no interface {}", device.name()));
      all_exist = false;
    }
  }
  if (all_exist) {
    check_cards({Card::of(tap.client_interface), Card::of(tap.decoy_interface),
                 Card::of(tap.backplane_interface)},
                count_processors(), host);
    if (tap.second_way && Card::of(tap.backplane_interface).driver != "bonding") {
      host.caution(fmt::format("{} is no bond, so it cannot have the second way that is stated",
                               tap.backplane_interface));
    }
  }
}

}  // namespace

void check_host(const config::Tap& tap, const Path& pin_folder) {
  HostCheck host;
  check_capabilities(host);
  check_pin_folder(pin_folder, host);
  check_interfaces(tap, host);
  host.need_address(tap.address);
  host.finish(tap.name);
}

void check_kernel() {
  // The smallest tables, since a running tap may hold most of the memory.
  const Maps maps(tap::Geometry::for_flows(1));
  const Programs loaded(maps);
}

}  // namespace refract::io
