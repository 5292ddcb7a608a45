#pragma once

#include "io/tap/maps.hpp"

struct bpf_object;

namespace refract::io {

// The data path, loaded into the kernel over the given maps.
class Programs {
 public:
  explicit Programs(const Maps& maps);

  [[nodiscard]] int ingress(tap::Interface interface) const;
  [[nodiscard]] int egress() const { return find("tap_egress"); }
  [[nodiscard]] int split() const { return find("tap_split"); }

 private:
  [[nodiscard]] int find(const char* name) const;

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace refract::io
