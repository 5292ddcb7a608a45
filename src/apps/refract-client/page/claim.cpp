#include "apps/refract-client/page/claim.hpp"

#include <unistd.h>

#include <cstring>
#include <vector>

#include "io/system/os.hpp"

namespace refract::page {

Claim::Claim(const io::Path& state) : state_(state), folder_(choices_in(state).parent_path()) {
  create_directories(folder_);
  lock_ = io::os::lock_folder(folder_);
  if (lock_ < 0 && errno != EWOULDBLOCK) {
    throw Error("cannot open {}: {}", folder_.string(), std::strerror(errno));
  }
  // That of a program which was killed. Anyone may have its port by now.
  if (is_held()) {
    remove(folder_ / "address");
  }
}

void Claim::publish(const std::string& url) const {
  io::write_file(folder_ / "address", url, io::Access::kPrivate);
}

std::string Claim::published() const { return io::read_file(folder_ / "address"); }

void Claim::wipe() {
  for (const io::Path& file :
       std::vector<io::Path>(std::filesystem::directory_iterator(folder_), {})) {
    if (const io::Path own = io::without_draft_ending(file);
        own == choices_in(state_) || own == folder_ / "address") {
      remove(file);
    }
  }
  release();
}

void Claim::release() {
  if (!is_held()) {
    return;
  }
  std::error_code ignored;
  remove(folder_ / "address", ignored);
  close(std::exchange(lock_, -1));
  // Each goes only if it is empty, and no link.
  rmdir(folder_.string().c_str());
  rmdir(state_.string().c_str());
}

}  // namespace refract::page
