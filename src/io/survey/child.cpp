#include "io/survey/child.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "io/station/descriptor.hpp"

namespace refract::io {

Child::Child(std::vector<std::string> command) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](auto& word) { return word.data(); });
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&files, stream, "/dev/null", O_RDWR, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  errno = posix_spawnp(&id_, arguments[0], &files, &attributes, arguments.data(), environ);
  const int result = errno == 0 ? 0 : -1;
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  checked(result, "run " + command[0]);
}

Child::~Child() {
  kill(-id_, SIGKILL);
  waitpid(id_, nullptr, 0);
}

void Child::ask_to_end() const { kill(id_, SIGTERM); }

// Leaves it unreaped, so that its id stays ours.
bool Child::running() const {
  siginfo_t info{};
  waitid(P_PID, id_, &info, WEXITED | WNOHANG | WNOWAIT);
  return info.si_pid == 0;
}

}  // namespace refract::io
