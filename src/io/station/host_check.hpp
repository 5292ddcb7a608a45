#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "wire/address.hpp"

namespace refract::io {

// Collects what a host lacks, so that an operator hears all of it at once. It changes nothing.
class HostCheck {
 public:
  void lacks(std::string fault) { faults_.push_back(std::move(fault)); }
  // Something that the node can run with, at a price.
  void caution(std::string risk) { cautions_.push_back(std::move(risk)); }
  void need_capability(int capability, std::string_view name);
  // Returns whether the host has it.
  bool need_address(const IpAddress& address);

  [[nodiscard]] const std::vector<std::string>& faults() const { return faults_; }
  [[nodiscard]] const std::vector<std::string>& cautions() const { return cautions_; }

  // Logs the cautions. Throws Error with a line for each fault, if there is any.
  void finish(std::string_view node) const;

 private:
  std::vector<std::string> faults_;
  std::vector<std::string> cautions_;
};

}  // namespace refract::io
