#include "census/census.hpp"

#include <nlohmann/json.hpp>

#include "config/site_name.hpp"
#include "wire/error.hpp"

namespace refract::census {
namespace {

using Json = nlohmann::json;

constexpr int kVersion = 1;

Json json_of(const Sample& sample) {
  Json list = Json::array();
  for (const auto [mark, microseconds] : sample.sightings()) {
    list.push_back({mark, microseconds});
  }
  return list;
}

Sample sample_of(const Json& list) {
  Sample sample;
  for (const Json& pair : list) {
    sample.add({pair.at(0), pair.at(1)});
  }
  return sample;
}

Server server_of(const Json& row) {
  Server server{row.at("client_hellos"), row.at("server_hellos"),   row.at("tls13"),
                row.at("names"),         sample_of(row.at("syns")), sample_of(row.at("syn_acks"))};
  // A census of an earlier release followed no connection.
  server.kinds.all = row.value("followed", uint64_t{0});
  for (size_t kind = 0; kind < kKindNames.size(); ++kind) {
    server.kinds.counts[kind] =
        std::min(server.kinds.all, row.value(std::string(kKindNames[kind]), uint64_t{0}));
  }
  for (const auto& [name, count] : server.names) {
    if (!config::is_site_name(name) || count == 0) {
      throw Error("it is damaged at the name {}", Json(name).dump(-1, ' ', true));
    }
  }
  return server;
}

WallTime time_of(const Json& seconds) {
  return WallTime(std::chrono::seconds(seconds.get<uint32_t>()));
}

}  // namespace

void Sample::add(Sighting sighting) {
  if (sighting.mark > complete_to() ||
      std::ranges::binary_search(sightings_, sighting.mark, {}, &Sighting::mark)) {
    return;
  }
  if (sightings_.size() == kSize) {
    sightings_.pop_back();
  }
  sightings_.insert(std::ranges::lower_bound(sightings_, sighting.mark, {}, &Sighting::mark),
                    sighting);
}

std::string Census::to_text() const {
  Json rows = Json::object();
  for (const auto& [address, server] : servers) {
    Json& row = rows[address.to_string()] = {{"client_hellos", server.client_hellos},
                                             {"server_hellos", server.server_hellos},
                                             {"tls13", server.tls13},
                                             {"names", server.names},
                                             {"syns", json_of(server.syns)},
                                             {"syn_acks", json_of(server.syn_acks)},
                                             {"followed", server.kinds.all}};
    for (size_t kind = 0; kind < kKindNames.size(); ++kind) {
      row[std::string(kKindNames[kind])] = server.kinds.counts[kind];
    }
  }
  return Json{{"census", kVersion},
              {"from", from.time_since_epoch().count()},
              {"to", to.time_since_epoch().count()},
              {"servers", std::move(rows)}}
      .dump();
}

Census Census::parse(std::string_view text) try {
  const Json file = Json::parse(text);
  if (const int version = file.at("census"); version != kVersion) {
    throw Error("it is a census of version {}, and this program reads {}", version, kVersion);
  }
  Census census{time_of(file.at("from")), time_of(file.at("to"))};
  for (const auto& [key, row] : file.at("servers").items()) {
    const std::optional<IpAddress> address = IpAddress::parse(key);
    if (!address) {
      throw Error("it is damaged at the address {}", Json(key).dump(-1, ' ', true));
    }
    census.servers[*address] = server_of(row);
  }
  return census;
} catch (const Json::exception&) {
  throw Error("it is not the whole of what `refract-tap --census` prints");
}

}  // namespace refract::census
