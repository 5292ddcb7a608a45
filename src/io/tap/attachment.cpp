#include "io/tap/attachment.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <sys/file.h>

#include <thread>

#include "io/tap/cards.hpp"

namespace refract::io {
namespace {

using tap::Interface;

Path link_path(const Path& folder, uint32_t interface) {
  return folder / fmt::format("link{}", interface);
}

Descriptor open_link(const Path& folder, uint32_t interface) {
  return Descriptor(bpf_obj_get(link_path(folder, interface).c_str()));
}

// The index of the device that a pinned link is on, or 0 if either is gone.
uint32_t linked_to(const Path& folder, uint32_t interface) {
  bpf_link_info info{};
  uint32_t size = sizeof info;
  return bpf_obj_get_info_by_fd(open_link(folder, interface).get(), &info, &size) == 0
             ? info.xdp.ifindex
             : 0;
}

void add_link(const Path& folder, const Device& device, uint32_t interface, int program) {
  checked(bpf_obj_pin(make_link(device, program).get(), link_path(folder, interface).c_str()),
          "pin a link in " + folder.string());
}

void remove_link(const Path& folder, uint32_t interface) {
  if (const Descriptor link = open_link(folder, interface); link.get() >= 0) {
    checked(bpf_link_detach(link.get()), "detach the XDP program");
    std::filesystem::remove(link_path(folder, interface));
  }
}

// Frames for one device leave in batches that share the first one's egress program, so all the maps
// that one ingress program uses must give a device the same.
void fill_device_maps(const Device& device, Interface own, const Maps& maps,
                      const Programs& programs) {
  using enum Interface;
  const auto put = [&](const std::string& map, uint32_t key, Interface interface, int program) {
    if (interface != own) {
      return;
    }
    const bpf_devmap_val value{device.index(), {.fd = program}};
    checked(bpf_map_update_elem(maps.fd(map), &key, &value, BPF_ANY),
            "redirect to " + device.name());
  };
  const auto add = [&](const char* map, std::initializer_list<Interface> interfaces) {
    for (const Interface interface : interfaces) {
      put(map, static_cast<uint32_t>(interface), interface,
          interface == kBackplane ? programs.egress() : 0);
    }
  };
  add("ports", {kClient, kDecoy, kBackplane});
  add("client_fork", {kClient, kBackplane});
  add("decoy_fork", {kDecoy, kBackplane});
  add("stray_fork", {kBackplane});
  put("stray_fork", 0, kClient, programs.split());
  for (uint32_t parts = 1; parts <= backplane::kMostJoined; ++parts) {
    for (uint32_t key = 0; key < parts; ++key) {
      put(fmt::format("split{}", parts), key, kClient, programs.split());
    }
  }
}

}  // namespace

// The kernel frees a link whose pin was removed a little later, and until then the device is busy.
Descriptor make_link(const Device& device, int program) {
  const bpf_link_create_opts options{.sz = sizeof options, .flags = XDP_FLAGS_DRV_MODE};
  for (int attempt = 0;; ++attempt) {
    const int link = bpf_link_create(program, static_cast<int>(device.index()), BPF_XDP, &options);
    if (link != -EBUSY || attempt == 100) {
      return Descriptor(checked(
          link, fmt::format("attach to {} (it needs a driver with native XDP, an MTU that fits a "
                            "page, and no other XDP program)",
                            device.name())));
    }
    std::this_thread::sleep_for(10ms);
  }
}

Descriptor lock_folder(const Path& folder) {
  std::filesystem::create_directories(folder);
  Descriptor lock(checked(open(folder.c_str(), O_RDONLY | O_CLOEXEC), "open " + folder.string()));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("a daemon is running already on {}: stop it first", folder.string());
  }
  return lock;
}

std::optional<Maps> running_maps(const Path& folder, const config::Tap& tap) {
  const Devices devices = devices_of(tap);
  bool is_whole = true;
  for (uint32_t i = 0; i < tap::kInterfaceCount; ++i) {
    const uint32_t index = linked_to(folder, i);
    is_whole &= index != 0;
    if (index != 0 && index != devices[i].index()) {
      Device running("another port");
      running.follow(index);
      throw Error(
          "the running data path has {} where the fleet file has {}: if a port was renamed, "
          "correct "
          "the file; to change ports, route traffic off the link and use --detach",
          running.name(), devices[i].name());
    }
  }
  if (!is_whole) {
    return std::nullopt;
  }
  Maps maps(folder);
  if (maps.shared().self.id.node != tap.id) {
    throw Error("the running data path has id {}, not {}: use --detach to start empty",
                maps.shared().self.id.node, tap.id);
  }
  return maps;
}

void attach(const Path& folder, const Devices& devices, const Maps& maps,
            const Programs& programs) {
  set_up_cards(devices);
  note_link_mtu(devices, maps);
  for (uint32_t i = 0; i < tap::kInterfaceCount; ++i) {
    fill_device_maps(devices[i], static_cast<Interface>(i), maps, programs);
  }
  for (uint32_t i = 0; i < tap::kInterfaceCount; ++i) {
    const int program = programs.ingress(static_cast<Interface>(i));
    if (const Descriptor link = open_link(folder, i); link.get() >= 0) {
      checked(bpf_link_update(link.get(), program, nullptr),
              "replace the program on " + devices[i].name());
    } else {
      add_link(folder, devices[i], i, program);
    }
  }
}

uint32_t redirected_to(const Maps& maps, uint32_t interface) {
  bpf_devmap_val value{};
  return bpf_map_lookup_elem(maps.fd("ports"), &interface, &value) == 0 ? value.ifindex : 0;
}

void attach_again(const Path& folder, const Device& device, uint32_t interface, const Maps& maps,
                  const Programs& programs) {
  remove_link(folder, interface);
  fill_device_maps(device, static_cast<Interface>(interface), maps, programs);
  add_link(folder, device, interface, programs.ingress(static_cast<Interface>(interface)));
}

void note_link_mtu(const Devices& devices, const Maps& maps) {
  constexpr size_t kOneVlanTag = 4;
  const size_t mtu = std::min(devices[0].mtu(), devices[1].mtu());
  raw::poke(maps.shared().longest_frame,
            static_cast<uint16_t>(mtu + frame::kEthernetSize + kOneVlanTag));
}

void refuse_other_programs(const Path& folder, const config::Tap& tap) {
  for (const std::string& port : {tap.client_interface, tap.decoy_interface}) {
    const uint32_t index = if_nametoindex(port.c_str());
    uint32_t program = 0;
    if (index != 0 && index != linked_to(folder, 0) && index != linked_to(folder, 1) &&
        bpf_xdp_query_id(static_cast<int>(index), 0, &program) == 0 && program != 0) {
      throw Error(
          "{} has an XDP program that is not pinned in {}: give its --pin-dir, or remove it", port,
          folder.string());
    }
  }
}

void detach(const Path& folder) {
  for (uint32_t i = 0; i < tap::kInterfaceCount; ++i) {
    remove_link(folder, i);
  }
  Maps::unpin(folder);
}

}  // namespace refract::io
