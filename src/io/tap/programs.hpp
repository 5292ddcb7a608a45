#pragma once

#include <functional>

#include "io/tap/maps.hpp"

struct bpf_object;

namespace refract::io {

using BpfObject = std::unique_ptr<bpf_object, void (*)(bpf_object*)>;

// Loads compiled programs into the kernel, over the maps that `map_named` gives.
BpfObject load_object(std::string_view compiled,
                      const std::function<int(const std::string&)>& map_named);

// The data path, loaded into the kernel over the given maps.
class Programs {
 public:
  explicit Programs(const Maps& maps);

  [[nodiscard]] int ingress(tap::Interface interface) const;
  [[nodiscard]] int egress() const { return find("tap_egress"); }
  [[nodiscard]] int split() const { return find("tap_split"); }

 private:
  [[nodiscard]] int find(const char* name) const;

  BpfObject object_;
};

}  // namespace refract::io
