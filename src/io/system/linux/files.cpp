#include "io/system/files.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <openssl/x509.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "io/system/os.hpp"

namespace refract::io::os {
namespace {

int open_folder(const Path& path) { return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC); }

}  // namespace

int open_to_read(const Path& path) { return open(path.c_str(), O_RDONLY | O_CLOEXEC); }

int open_to_overwrite(const Path& path) { return open(path.c_str(), O_WRONLY | O_CLOEXEC); }

int open_to_append(const Path& path) {
  return open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0666);
}

int create_unique(std::string& name) { return mkostemp(name.data(), O_CLOEXEC); }

bool seal(int file, bool is_private) {
  return fchmod(file, is_private ? 0600 : 0644) == 0 && fsync(file) == 0;
}

bool rename_over(const Path& from, const Path& to) {
  return ::rename(from.c_str(), to.c_str()) == 0;
}

bool sync_folder(const Path& folder) {
  const int opened = open_folder(folder);
  if (opened < 0) {
    return false;
  }
  const absl::Cleanup closer = [&] { close(opened); };
  // EINVAL: the file system has nothing to sync.
  return fsync(opened) == 0 || errno == EINVAL;
}

// A file system without locks is no reason to refuse.
int lock_folder(const Path& folder) {
  const int lock = open_folder(folder);
  if (lock >= 0 && flock(lock, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    close(lock);
    return -1;
  }
  return lock;
}

void unlock_folder(int lock) {
  flock(lock, LOCK_UN);
  close(lock);
}

std::optional<Path> state_home() {
  if (const char* state = std::getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0') {
    return state;
  }
  if (const char* home = std::getenv("HOME"); home != nullptr && *home != '\0') {
    return Path(home) / ".local/state";
  }
  return std::nullopt;
}

Path program_folder() { return std::filesystem::read_symlink("/proc/self/exe").parent_path(); }

std::string root_certificates() { return read_file(X509_get_default_cert_file()); }

}  // namespace refract::io::os
