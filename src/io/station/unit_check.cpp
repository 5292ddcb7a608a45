#include "io/station/unit_check.hpp"

#include <sys/stat.h>

#include "io/station/descriptor.hpp"
#include "io/station/host_check.hpp"
#include "io/station/socket_address.hpp"

namespace refract::io {
namespace {

constexpr uint16_t kFirstFreePort = 1024;

// All that the node reads, with the folders in which it replaces files.
std::set<Path> paths_used(const FleetFiles& files, const config::Fleet& fleet,
                          std::set<Path> paths) {
  paths.insert({files.fleet_path(), files.bundle_path(), files.resolve(FleetFiles::kPeersName)});
  std::error_code missing;
  for (const auto& key : std::filesystem::directory_iterator(files.resolve("keys"), missing)) {
    paths.insert(key.path());
  }
  for (const config::Decoy& decoy : fleet.decoys) {
    paths.insert(files.resolve(decoy.profile));
    for (const std::string& earlier : decoy.earlier_profiles) {
      paths.insert(files.resolve(earlier));
    }
  }
  for (const Path& path : std::set(paths)) {
    paths.insert(absolute(path).parent_path());
  }
  std::erase_if(paths, [](const Path& path) { return !exists(path); });
  return paths;
}

bool lies_in(const Path& path, const Path& folder) {
  return FleetFiles::inside(path.lexically_relative(folder));
}

void check_path(const Path& path, const Path& folder, HostCheck& host) {
  struct stat unit{}, file{};
  stat(folder.c_str(), &unit);
  stat(path.c_str(), &file);
  const Path real = canonical(path);
  const bool is_own = lies_in(real, folder);
  const mode_t needed = !S_ISDIR(file.st_mode) ? S_IROTH : is_own ? S_IRWXO : S_IXOTH;
  const int shift = file.st_uid == unit.st_uid ? 6 : file.st_gid == unit.st_gid ? 3 : 0;
  if ((file.st_mode >> shift & needed) != needed) {
    host.lacks(
        fmt::format("the unit could not use {0}; run: chown --reference={1} {0}; chmod u+rwX {0}",
                    path.string(), folder.string()));
  }
  for (const char* hidden : {"/home", "/root", "/run/user", "/tmp", "/var/tmp"}) {
    if (!is_own && lies_in(real, hidden)) {
      host.lacks(fmt::format("the unit could not see {}; copy it into {}", real.string(),
                             folder.string()));
    }
  }
}

// It may be the node's own daemon that listens there.
void check_free(const Endpoint& endpoint, HostCheck& host) {
  const SocketAddress local = SocketAddress::of(endpoint);
  const Descriptor probe(socket(local.any.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(probe.get(), &local.any, local.size()) != 0 && errno == EADDRINUSE) {
    host.caution(fmt::format("{} is in use: unless this node is running already, it cannot start",
                             endpoint.to_string()));
  }
}

}  // namespace

void check_as_unit(const FleetFiles& files, const config::Fleet& fleet, const config::Node& node,
                   std::set<Path> own_files) {
  HostCheck host;
  const Path folder = canonical(absolute(files.fleet_path()).parent_path());
  for (const Path& path : paths_used(files, fleet, std::move(own_files))) {
    check_path(path, folder, host);
  }
  for (const uint16_t port : {node.port, node.metrics.port}) {
    if (port < kFirstFreePort) {
      host.lacks(fmt::format("the unit could not listen on port {}; choose one from {} up", port,
                             kFirstFreePort));
    }
  }
  if (const auto cause = files.lacking_key(node)) {
    host.caution(*cause);
  }
  host.need_address(node.metrics.address);
  check_free(node.metrics, host);
  check_free({node.address, node.port}, host);
  host.finish(node.name);
  if (files.exported(node)) {
    std::ignore = files.key(FleetFiles::node_key(node));
  }
}

}  // namespace refract::io
