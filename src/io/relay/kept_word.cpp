#include "io/relay/kept_word.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "io/station/descriptor.hpp"

namespace refract::io {

using KeptWord = relay::RouteGroup::KeptWord;

std::shared_ptr<KeptWord> map_kept_word(const Path& folder, uint16_t relay) {
  const Path path = folder / fmt::format("vouched-{}", relay);
  const std::string action = "keep " + path.string();
  const Descriptor file(checked(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), action));
  checked(fallocate(file.get(), 0, 0, sizeof(KeptWord)), action);
  void* start = mmap(nullptr, sizeof(KeptWord), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  checked(start == MAP_FAILED ? -1 : 0, action);
  return {static_cast<KeptWord*>(start), [](KeptWord* kept) { munmap(kept, sizeof *kept); }};
}

}  // namespace refract::io
