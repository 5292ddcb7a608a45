#pragma once

// What a rule has to tell the operator. The command prints it.

#include <fmt/format.h>

#include <string>

namespace refract::ctl {

struct News {
  std::string notes;
  std::string warnings;

  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    notes += fmt::format(format, std::forward<Args>(args)...) + "\n";
  }
  template <typename... Args>
  void warn(fmt::format_string<Args...> format, Args&&... args) {
    warnings += "warning: " + fmt::format(format, std::forward<Args>(args)...) + "\n";
  }
};

}  // namespace refract::ctl
