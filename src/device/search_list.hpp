#pragma once

#include "device/rules.hpp"

namespace refract::device {

// The domains that this machine's resolver adds to a name, in the hope that the longer one exists.
// At the device every name exists. So such a guess must be denied, or it would take the place of
// the name that was meant, and carry that to the network's own name server.
//
// A name that really lies below such a domain looks like a guess. But once it has been denied, the
// resolver adds the domain to it too, and www.office.example.office.example shows what was meant.
class SearchList {
 public:
  SearchList() = default;
  // `settings` is the text of resolv.conf. If it has no list, the machine's own domain is one.
  SearchList(std::string_view settings, std::string_view machine);

  // What a program meant, whose resolver asks for this plain_name(). Nothing if it is a guess.
  [[nodiscard]] std::optional<std::string> meant_by(const std::string& name,
                                                    const DirectRules& rules) const;
  // What the resolver asks for, in turn, until one exists. Only a name with no dot has several.
  [[nodiscard]] std::vector<std::string> forms_of(const std::string& name) const;

 private:
  std::vector<std::string> domains_;
};

}  // namespace refract::device
