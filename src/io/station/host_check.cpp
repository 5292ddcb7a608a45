#include "io/station/host_check.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/capability.h>

#include <memory>

#include "io/station/descriptor.hpp"
#include "io/station/socket_address.hpp"

namespace refract::io {

void HostCheck::need_capability(int capability, std::string_view name) {
  const std::unique_ptr<_cap_struct, decltype(&cap_free)> held(cap_get_proc(), cap_free);
  cap_flag_value_t value = CAP_CLEAR;
  cap_get_flag(held.get(), capability, CAP_EFFECTIVE, &value);
  if (value != CAP_SET) {
    lacks(fmt::format("the process lacks {}", name));
  }
}

bool HostCheck::need_address(const IpAddress& address) {
  const SocketAddress local = SocketAddress::of({address, 0});
  const Descriptor probe(socket(local.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool bound = bind(probe.get(), &local.any, local.size()) == 0;
  if (!bound) {
    lacks(fmt::format("no interface has the address {}", address.to_string()));
  }
  return bound;
}

void HostCheck::finish(std::string_view node) const {
  for (const std::string& risk : cautions_) {
    spdlog::warn("{}", risk);
  }
  if (!faults_.empty()) {
    throw Error("this host cannot be {}:\n  {}", node, fmt::join(faults_, "\n  "));
  }
}

}  // namespace refract::io
