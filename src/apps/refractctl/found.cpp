#include "apps/refractctl/found.hpp"

#include "wire/error.hpp"

namespace refract::ctl {

using io::FleetFiles;

const std::string& Found::fleet_text() const { return files.at(FleetFiles::kFleetName).value(); }

config::Fleet Found::fleet() const {
  return config::parse_fleet(fleet_text(), FleetFiles::kFleetName);
}

void Found::set_fleet(const std::string& text) {
  files[FleetFiles::kFleetName] = text;
  state.files[FleetFiles::kFleetName] = io::content_hash(with_handoffs(text, true));
}

std::optional<std::string> find_file(const FleetFiles& files, const std::vector<Holding>& nodes,
                                     const std::string& name, const std::string& hash) {
  std::optional<std::string> found;
  const auto consider = [&](const std::function<std::string()>& read) {
    try {
      std::string content = read();
      const bool is_fleet = name == FleetFiles::kFleetName;
      if (io::content_hash(is_fleet ? with_handoffs(content, true) : content) == hash) {
        found = std::move(content);
      }
    } catch (const Error&) {
      found.reset();
    }
  };
  consider([&] { return files.read(name).value_or(""); });
  for (const char* copy : {kSentName, kGivenUpName}) {
    if (!found && name == FleetFiles::kFleetName) {
      consider([&] { return files.read(copy).value_or(""); });
    }
  }
  for (const Holding& held : nodes) {
    if (!found && !held.failure) {
      consider([&] { return fetch(files, held.node, name); });
    }
  }
  return found;
}

}  // namespace refract::ctl
