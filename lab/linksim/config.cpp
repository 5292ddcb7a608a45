#include "linksim/config.hpp"

#include <arpa/inet.h>

#include <nlohmann/json.hpp>

#include "wire/error.hpp"

namespace refract::linksim {
namespace {

Duration milliseconds(const nlohmann::json& json, const char* key) {
  return Duration(static_cast<int64_t>(json.value(key, 0.0) * 1e6));
}

Ip parse_ip(const std::string& text) {
  Ip ip{};
  if (text.empty() || inet_pton(AF_INET6, text.c_str(), ip.data()) == 1) {
    return ip;
  }
  if (inet_pton(AF_INET, text.c_str(), ip.data()) != 1) {
    throw Error("'{}' is not an IP address", text);
  }
  return mapped_ipv4(ByteView(ip).first(4));
}

LinkSpec parse_link(const nlohmann::json& json, uint64_t seed) {
  return {.delay = milliseconds(json, "delay_ms"),
          .jitter = milliseconds(json, "jitter_ms"),
          .loss = json.value("loss", 0.0),
          .reordering = json.value("reordering", 0.0),
          .hold = milliseconds(json, "hold_ms"),
          .bits_per_second = json.value("mbit_s", 0.0) * 1e6,
          .buffer = milliseconds(json, "buffer_ms"),
          .others = {milliseconds(json, "queue_ms"), seed, json.value("sawtooth", false)},
          .has_priority = json.value("priority", true)};
}

}  // namespace

Ip mapped_ipv4(ByteView four_bytes) {
  Ip ip{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  std::ranges::copy(four_bytes, ip.begin() + 12);
  return ip;
}

Config parse_config(const nlohmann::json& json,
                    const std::function<int(const std::string&)>& port_index) {
  Config config{.seed = json.at("seed")};
  for (const auto& [name, link] : json.at("links").items()) {
    config.links[name] = parse_link(link, config.seed ^ std::hash<std::string>()(name));
  }
  for (const auto& route : json.at("routes")) {
    config.routes.push_back({.from = port_index(route.at("from")),
                             .source = parse_ip(route.value("source", "")),
                             .destination = parse_ip(route.value("destination", "")),
                             .links = route.at("links"),
                             .to = port_index(route.at("to")),
                             .member = route.value("member", 0U)});
    for (const std::string& name : config.routes.back().links) {
      if (!config.links.contains(name)) {
        throw Error("a route names the unknown link '{}'", name);
      }
    }
  }
  return config;
}

Stalls parse_stalls(const nlohmann::json& json) {
  const auto instant = [&](const char* key) {
    return Instant(Duration(json.at(key).get<int64_t>()));
  };
  const Stalls stalls{milliseconds(json, "ms"), json.at("share"), json.at("seed"),
                      instant("from_ns"), instant("until_ns")};
  if (stalls.share != 0 && (stalls.length < 1ms || stalls.share < 0.001 || stalls.share > 0.9)) {
    throw Error("stalls last 1 ms or more, and take a share of the time from 0.001 to 0.9");
  }
  return stalls;
}

}  // namespace refract::linksim
