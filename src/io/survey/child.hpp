#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace refract::io {

// A program with no input or output, in a process group of its own, which ends with this object.
class Child {
 public:
  // Throws Error if it does not start.
  explicit Child(std::vector<std::string> command);
  Child(const Child&) = delete;
  ~Child();

  [[nodiscard]] bool running() const;
  void ask_to_end() const;

 private:
  pid_t id_ = 0;
};

}  // namespace refract::io
