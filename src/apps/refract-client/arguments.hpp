#pragma once

// refract-client's command line, and the library's settings that it stands for.

#include <optional>
#include <vector>

#include "io/library/refract.h"
#include "io/system/files.hpp"

namespace refract {

struct Arguments {
  std::optional<std::string> bundle;
  std::optional<std::string> listen;
  std::optional<int> tun;
  io::Path tun_socket;
  std::vector<std::string> direct;
  io::Path direct_file;
  io::Path state;
  io::Path password_file;
  std::optional<std::string> publisher;
  io::Path flow_log;
  // Only its numbers are set.
  refract_settings settings{.size = sizeof(refract_settings)};
};

// What refract_settings points to.
struct Settings {
  // Reads the files that the arguments name, but for the bundle. Throws Error.
  explicit Settings(const Arguments& arguments);

  // With no callbacks. It points into this object.
  [[nodiscard]] refract_settings view() const;

  refract_settings numbers;
  std::optional<std::string> state, bundle, publisher, listen, password;
  std::optional<std::string> direct_rules, direct_listen, sources, flow_log;
  std::optional<int> tun;
};

// The text that the arguments give or name, or else that of the bundle beside the program.
std::optional<std::string> given_bundle(const Arguments& arguments);

}  // namespace refract
