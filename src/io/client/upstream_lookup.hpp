#pragma once

#include "io/client/name_lookup.hpp"

namespace refract::io {

// Asks name servers in turn, without the system's resolver: by UDP, and by TCP for a long answer.
// It blocks for 2 s at each try that gets no answer.
// The device's own name server stands for those that systemd-resolved has from the network.
Answer ask_upstream(const Hosts& servers, const Question& question);

// Those that a file such as /etc/resolv.conf names. None if it is missing.
Hosts name_servers_in(const char* file);

bool is_made_up(const asio::ip::address& address);

}  // namespace refract::io
