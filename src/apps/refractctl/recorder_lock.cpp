#include "apps/refractctl/recorder_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "wire/error.hpp"

namespace refract::ctl {
namespace {

// Every recorder holds this by flock(). Those after 0.5.0 also hold a lock on its bytes.
constexpr const char* kLockName = ".recorder";

}  // namespace

io::Descriptor lock_recorder(const io::FleetFiles& files) {
  // So that no change looks between the two locks, or is itself taken for a recorder.
  const FolderLock folder(files);
  const io::Path path = files.resolve(kLockName);
  io::Descriptor lock(io::checked(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644),
                                  "open " + path.string()));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("another `refractctl decoy record` is running in this folder");
  }
  struct flock bytes = {.l_type = F_RDLCK};
  io::checked(fcntl(lock.get(), F_OFD_SETLK, &bytes), "lock " + path.string());
  return lock;
}

void require_no_old_recorder(const io::FleetFiles& files, const FolderLock&) {
  const io::Descriptor file(open(files.resolve(kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock bytes = {.l_type = F_WRLCK};
  if (fcntl(file.get(), F_OFD_GETLK, &bytes) == 0 && bytes.l_type == F_UNLCK &&
      flock(file.get(), LOCK_SH | LOCK_NB) != 0) {
    throw Error(
        "nothing was changed: a `refractctl decoy record` of an earlier release is running in this "
        "folder; stop it, and run this again");
  }
}

}  // namespace refract::ctl
