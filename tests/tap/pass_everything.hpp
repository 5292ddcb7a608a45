#pragma once

#include <string>

#include "io/station/descriptor.hpp"

namespace refract::tap::test {

// XDP can send into a veth only if its far end runs XDP too; GRO does not do on every kernel.
// The program stays on the port while the descriptor is open. libpcap's headers clash with
// libbpf's.
io::Descriptor pass_everything(const std::string& port);

}  // namespace refract::tap::test
