#pragma once

#include <asio/ip/tcp.hpp>
#include <optional>

#include "device/search_list.hpp"

namespace refract::io {

using Hosts = std::vector<asio::ip::address>;

struct Question {
  std::string name;
  bool only_ipv6 = false;

  auto operator<=>(const Question&) const = default;
};

// Nothing if no answer came. An empty list is a denial.
using Answer = std::optional<Hosts>;

// Asks the system's resolver, or with `only_ipv6` its name servers, since it hides whether they
// have denied a name. `found` is always called, never at once, and with nothing after 30 s. Asio's
// own lookups take turns on one thread, and the process cannot end before they have. These hold up
// neither one another nor a stop.
void look_up(const asio::any_io_executor& executor, const Question& question,
             std::function<void(const Answer&)> found);

// A DNS service on this machine passes our own lookups on into the device, whose answers are made
// up. A lookup that is seen there is repeated at each `server` that the service meant to ask.
// Returns whether it is ours.
bool note_query_at_device(const asio::any_io_executor& executor, const std::string& plain_name,
                          const asio::ip::address& server, const device::SearchList& search);

}  // namespace refract::io
