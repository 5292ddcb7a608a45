#pragma once

#include <map>
#include <string>

#include "io/station/descriptor.hpp"
#include "io/system/files.hpp"
#include "tap/setup.hpp"

namespace refract::io {

// The kernel's maps, with the tables among them mapped into this process.
class Maps {
 public:
  static constexpr uint32_t kRingBytes = 1 << 20;

  // All zeros, and not pinned.
  explicit Maps(tap::Geometry geometry);
  // Those that an earlier daemon pinned. Throws Error if their layout is not this version's.
  explicit Maps(const Path& folder);

  void pin(const Path& folder) const;
  // Removes nothing else, whatever folder it is given.
  static void unpin(const Path& folder);

  // By the name that xdp_host.hpp gives it.
  [[nodiscard]] int fd(const std::string& name) const { return maps_.at(name).get(); }
  [[nodiscard]] const tap::Tables& tables() const { return tables_; }
  [[nodiscard]] tap::Shared& shared() const { return *tables_.shared; }

  // New rings for hellos, in place of a former daemon's.
  [[nodiscard]] std::vector<Descriptor> replace_rings() const;

  // Each processor's.
  [[nodiscard]] std::vector<tap::Counters> counters() const;

 private:
  template <typename T>
  std::span<T> map_array(const std::string& name, size_t count);
  void map_tables(tap::Geometry geometry);

  std::map<std::string, Descriptor> maps_;
  std::vector<std::shared_ptr<void>> mappings_;
  tap::Tables tables_;
};

}  // namespace refract::io
