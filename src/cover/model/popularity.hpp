#pragma once

#include <map>

#include "cover/model/site_model.hpp"

namespace refract::cover {

// Counts which pages visitors read, and which objects come with them.
class Popularity {
 public:
  // A page, and the objects that were fetched for it. All are indexes into SiteModel::objects.
  struct View {
    uint32_t page = 0;
    std::vector<uint32_t> objects;
  };

  void add(std::span<const View> visit);
  void teach(SiteModel& model) const;

 private:
  void teach_own_objects(SiteModel& model) const;
  void teach_shared_objects(SiteModel& model) const;

  using Counts = std::map<uint32_t, uint64_t>;
  Counts page_counts_;
  Counts pages_;
  Counts object_counts_;
  Counts objects_;
  // By page: its objects as a visit's first, when nothing was cached, and any that it had later.
  std::map<uint32_t, std::vector<uint32_t>> uncached_;
  std::map<uint32_t, std::vector<uint32_t>> later_;
  // How much more often a first page had the same objects as before than other ones.
  int64_t constancy_ = 0;
};

}  // namespace refract::cover
