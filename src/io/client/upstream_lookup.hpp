#pragma once

#include "io/client/name_lookup.hpp"

namespace refract::io {

// Asks one name server by UDP, without the system's resolver. It blocks for up to 12 s.
// The device's own name server stands for the one that systemd-resolved has from the network.
Answer ask_upstream(const asio::ip::address& server, const Question& question);

bool is_made_up(const asio::ip::address& address);

}  // namespace refract::io
