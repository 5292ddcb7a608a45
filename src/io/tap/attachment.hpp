#pragma once

// The data path on the interfaces. It is pinned in a folder of a BPF file system, and so stays when
// the daemon goes.

#include "io/tap/device.hpp"
#include "io/tap/programs.hpp"

namespace refract::io {

// Puts an XDP program on a device, in its driver, for as long as the result lives.
Descriptor make_link(const Device& device, int program);

// Makes the folder, and keeps other processes out of it for as long as the result lives.
Descriptor lock_folder(const Path& folder);

// The state of a data path that has been on this tap's ports ever since it was pinned, or nothing
// if it has lost one. Throws Error if it has another port, id or layout: to replace a data path
// that works takes an order.
std::optional<Maps> running_maps(const Path& folder, const config::Tap& tap);

// Attaches the programs, or swaps them for the attached ones between two packets.
void attach(const Path& folder, const Devices& devices, const Maps& maps, const Programs& programs);

// The index of the device that frames for a tap::Interface go to. The kernel makes it 0 when that
// is unregistered or leaves the namespace, whatever index it comes back with.
uint32_t redirected_to(const Maps& maps, uint32_t interface);

// Puts the running data path on the device that has taken its place.
void attach_again(const Path& folder, const Device& device, uint32_t interface, const Maps& maps,
                  const Programs& programs);

// Tells the data path how long a frame the link ports take now.
void note_link_mtu(const Devices& devices, const Maps& maps);

// Throws if a link port has an XDP program that is not pinned in this folder.
void refuse_other_programs(const Path& folder, const config::Tap& tap);

// Takes the data path off the link, which stops forwarding, and forgets all state.
void detach(const Path& folder);

}  // namespace refract::io
