#pragma once

#include <asio/ip/tcp.hpp>

#include "device/rules.hpp"
#include "tunnel/types.hpp"

namespace refract::io {

using Addresses = std::vector<asio::ip::tcp::endpoint>;

// Asks the system's resolver where a direct site is, and keeps what the rules allow. `found` is
// always called, and never at once.
void look_up_direct(const asio::any_io_executor& executor, const device::DirectRules& rules,
                    const tunnel::Destination& site, std::function<void(const Addresses&)> found);

}  // namespace refract::io
