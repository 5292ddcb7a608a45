#include "io/client/direct_lookup.hpp"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "device/addresses.hpp"
#include "io/client/loop.hpp"

namespace refract::io {

void look_up_direct(asio::ip::tcp::resolver& resolver, const device::DirectRules& rules,
                    const tunnel::Destination& site, std::function<void(const Addresses&)> found) {
  // Lookups take turns, and an address need not wait for one.
  if (const auto address = IpAddress::parse(site.host)) {
    const Addresses only(rules.may_lead_to(*address) ? 1 : 0, to_asio({*address, site.port}));
    asio::post(resolver.get_executor(), [only, found = std::move(found)] { found(only); });
    return;
  }
  auto sift = [&rules, found = std::move(found)](std::error_code, const auto& answers) {
    Addresses allowed;
    for (const auto& answer : answers) {
      if (rules.may_lead_to(from_asio(answer.endpoint()).address)) {
        allowed.push_back(answer.endpoint());
      }
    }
    if (allowed.empty() && !answers.empty()) {
      spdlog::warn("cannot reach a direct site: {}",
                   device::is_made_up(from_asio(answers.begin()->endpoint()).address)
                       ? "this machine's DNS service asks the device for its name. Give its "
                         "prefix as a rule, and use its address"
                       : "its name leads to a local address, for which there is no rule");
    }
    found(allowed);
  };
  resolver.async_resolve(site.host, std::to_string(site.port), std::move(sift));
}

}  // namespace refract::io
