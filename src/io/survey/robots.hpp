#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace refract::io {

// What a robots.txt says to one robot, by RFC 9309.
class Robots {
 public:
  // Closes nothing.
  Robots() = default;
  // `product` is the robot's name, without a version.
  Robots(std::string_view text, std::string_view product);

  // `target` is a URL's path and query.
  [[nodiscard]] bool allows(std::string_view target) const;

 private:
  struct Rule {
    std::string pattern;
    bool allows = false;
  };

  std::vector<Rule> rules_;
};

}  // namespace refract::io
