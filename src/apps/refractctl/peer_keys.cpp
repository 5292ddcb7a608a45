#include "apps/refractctl/peer_keys.hpp"

namespace refract::ctl {

using io::FleetFiles;

std::vector<File> peer_files(const FleetFiles& files, const config::Fleet& fleet,
                             const Contents& changed) {
  const auto replaced = changed.find(FleetFiles::key_file("backplane"));
  const crypto::Key backplane =
      replaced == changed.end() ? files.key("backplane")
                                : Reader(from_hex(replaced->second.value()).value()).array<32>();
  const crypto::Key root = crypto::derive(files.key("publisher"), "keys of nodes", {backplane});
  std::vector<File> all{
      {FleetFiles::key_file("wills"), to_hex(crypto::derive(root, "wills")) + "\n"}};
  std::string peers;
  for (const config::Node& node : fleet.nodes()) {
    // A removed node's name may be used again, but its id is not.
    const crypto::Key key =
        crypto::derive(root, "peer", {as_bytes(node.name), as_bytes(std::to_string(node.id))});
    all.push_back({FleetFiles::key_file(FleetFiles::peer_key(node)), to_hex(key) + "\n"});
    peers += fmt::format("{} {}\n", node.name, to_hex(crypto::public_key(key)));
  }
  all.push_back({FleetFiles::kPeersName, peers});
  return all;
}

std::vector<File> share_of(const std::vector<File>& peer_files, const config::Fleet& fleet,
                           const config::Node& node) {
  const std::string own = FleetFiles::key_file(FleetFiles::peer_key(node));
  const std::string wills = fleet.is_relay(node) ? FleetFiles::key_file("wills") : "";
  std::vector<File> share;
  std::ranges::copy_if(peer_files, std::back_inserter(share), [&](const File& file) {
    return file.name == own || file.name == wills || file.name == FleetFiles::kPeersName;
  });
  return share;
}

std::vector<io::FileWrite> keep_copies(const FleetFiles& files,
                                       const std::vector<File>& peer_files) {
  std::vector<io::FileWrite> writes;
  for (const File& file : peer_files) {
    if (files.read(file.name) != file.content) {
      writes.push_back(files.to_write(file.name, file.content));
    }
  }
  for (const io::Path& path : std::filesystem::directory_iterator(files.resolve("keys"))) {
    const std::string name = "keys" / path.filename();
    if (name.starts_with("keys/peer-") && std::ranges::count(peer_files, name, &File::name) == 0) {
      writes.push_back({path});
    }
  }
  return writes;
}

}  // namespace refract::ctl
