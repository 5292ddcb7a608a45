#pragma once

#include <vector>

#include "io/system/files.hpp"

namespace refract {

// Tor's pluggable transport interface, version 1, for the client's side. Tor passes its wishes in
// the environment and reads the answers from standard output. The transport's name is "refract".
class ManagedTransport {
 public:
  static bool is_asked_for();
  // Nothing unless Tor started this process. Throws Error, having told Tor, if it asks for
  // something that cannot be done.
  static std::optional<ManagedTransport> from_environment();

  [[nodiscard]] const io::Path& state() const { return state_; }
  // The addresses from which flows must leave, if there are any.
  [[nodiscard]] const std::vector<std::string>& sources() const { return sources_; }
  [[nodiscard]] bool exits_with_stdin() const { return exit_with_stdin_; }

  [[noreturn]] static void refuse_without_proxy();
  static void report_proxy(std::string_view address);
  static void report_failure(std::string_view why);

 private:
  io::Path state_;
  std::vector<std::string> sources_;
  bool exit_with_stdin_ = false;
};

}  // namespace refract
