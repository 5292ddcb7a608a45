#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "linksim/link.hpp"
#include "linksim/stalls.hpp"
#include "wire/bytes.hpp"

namespace refract::linksim {

// An IPv6 or IPv4-mapped address. All zeros matches any.
using Ip = ByteArray<16>;

Ip mapped_ipv4(ByteView four_bytes);

// Frames that come from port `from` with these addresses cross `links` and go to port `to`.
struct RouteSpec {
  int from = 0;
  Ip source{};
  Ip destination{};
  std::vector<std::string> links;
  int to = 0;
  // Routes that differ only in this are a bundle, numbered from 0. A connection keeps to one.
  unsigned member = 0;
};

struct Config {
  uint64_t seed = 0;
  std::map<std::string, LinkSpec> links;
  std::vector<RouteSpec> routes;
};

// Reads the format of docs/reference/lab.md. `port_index` turns a port's name into its number.
Config parse_config(const nlohmann::json& json,
                    const std::function<int(const std::string&)>& port_index);
// Its times are those of the steady clock.
Stalls parse_stalls(const nlohmann::json& json);

}  // namespace refract::linksim
