#include "io/client/direct_lookup.hpp"

#include <asio/post.hpp>

#include "device/addresses.hpp"
#include "io/client/embedder.hpp"
#include "io/client/loop.hpp"
#include "io/client/name_lookup.hpp"

namespace refract::io {

void look_up_direct(const asio::any_io_executor& executor, const device::DirectRules& rules,
                    const tunnel::Destination& site, std::function<void(const Addresses&)> found) {
  if (const auto address = IpAddress::parse(site.host)) {
    const Addresses only(rules.may_lead_to(*address) ? 1 : 0, to_asio({*address, site.port}));
    asio::post(executor, [only, found = std::move(found)] { found(only); });
    return;
  }
  auto sift = [&rules, port = site.port, found = std::move(found)](const Answer& result) {
    const Hosts answers = result.value_or(Hosts());
    Addresses allowed;
    for (const asio::ip::address& answer : answers) {
      if (rules.may_lead_to(from_asio({answer, port}).address)) {
        allowed.emplace_back(answer, port);
      }
    }
    if (allowed.empty() && !answers.empty()) {
      log_warning("cannot reach a direct site: {}",
                  device::is_made_up(from_asio({answers[0], port}).address)
                      ? "this machine's DNS service has kept the device's answer. Try again"
                      : "its name leads to a local address, for which there is no rule");
    }
    found(allowed);
  };
  look_up(executor, {site.host}, std::move(sift));
}

}  // namespace refract::io
