#pragma once

#include "io/client/service.hpp"

namespace refract::io {

// Tor's pluggable transport interface, version 1, for the client's side. Tor passes its wishes in
// the environment and reads the answers from standard output. The transport's name is "refract".
class ManagedTransport {
 public:
  // Nothing unless Tor started this process. Throws Error, having told Tor, if it asks for
  // something that cannot be done.
  static std::optional<ManagedTransport> from_environment();

  [[nodiscard]] const Path& state() const { return state_; }
  // Makes the proxy listen on a free port, report it to Tor, and end when Tor does.
  void configure(ClientSettings& settings) const;
  static void report_failure(std::string_view why);

 private:
  Path state_;
  std::vector<IpAddress> sources_;
  bool exit_with_stdin_ = false;
};

}  // namespace refract::io
