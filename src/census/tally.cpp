#include "census/tally.hpp"

#include <nlohmann/json.hpp>

#include "wire/error.hpp"

namespace refract::census {
namespace {

using Json = nlohmann::json;

constexpr int kVersion = 1;
// No link carries so many, and sums of them stay far from overflow.
constexpr uint64_t kMostCounted = uint64_t{1} << 40;

uint64_t number_in(const Json& value, uint64_t most) {
  if (!value.is_number_unsigned() || value > most) {
    throw Error("it is damaged: a number is not a whole one from 0 to {}", most);
  }
  return value;
}

}  // namespace

std::string Tally::to_text() const {
  Json rows = Json::object();
  for (const auto& [address, server] : servers) {
    rows[address.to_string()] = {{"connections", server.connections}, {"records", server.records}};
  }
  return Json{{"tally", kVersion}, {"servers", std::move(rows)}}.dump();
}

Tally Tally::parse(std::string_view text) try {
  const Json file = Json::parse(text);
  if (const uint64_t version = number_in(file.at("tally"), UINT16_MAX); version != kVersion) {
    throw Error("it is a tally of version {}, and this program reads {}", version, kVersion);
  }
  Tally tally;
  for (const auto& [key, row] : file.at("servers").items()) {
    const std::optional<IpAddress> address = IpAddress::parse(key);
    if (!address) {
      throw Error("it is damaged at the address {}", Json(key).dump(-1, ' ', true));
    }
    Server& server = tally.servers[*address];
    server.connections = number_in(row.at("connections"), kMostCounted);
    for (const Json& pair : row.at("records")) {
      server.records[number_in(pair.at(0), UINT16_MAX)] = number_in(pair.at(1), kMostCounted);
    }
  }
  return tally;
} catch (const Json::exception&) {
  throw Error("it is not the whole of what `refract-tap --census SECONDS --records` prints");
}

}  // namespace refract::census
