#include "apps/refract-client/page/desktop.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "io/system/os.hpp"

namespace refract::page {
namespace {

// As a shell says it.
constexpr int kCannotStart = 127;

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// In a session of its own, with none of our sockets. Not by posix_spawn(), which cannot close them
// all in musl. Its output is dropped, since a browser's names sites.
void start(std::vector<std::string> words, std::function<void(int status)> ended) {
  std::vector<char*> argv;
  std::ranges::transform(words, std::back_inserter(argv), [](auto& word) { return word.data(); });
  argv.push_back(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    setsid();
    std::signal(SIGPIPE, SIG_DFL);
    const int nowhere = open("/dev/null", O_WRONLY);
    dup2(nowhere, STDOUT_FILENO);
    dup2(nowhere, STDERR_FILENO);
    syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, 0);
    execvp(argv[0], argv.data());
    _exit(kCannotStart);
  }
  std::thread([child, ended = std::move(ended)] {
    io::os::block_signals();
    int status = 0;
    ended(child > 0 && waitpid(child, &status, 0) == child ? WEXITSTATUS(status) : kCannotStart);
  }).detach();
}

}  // namespace

bool has_desktop() { return !variable("DISPLAY").empty() || !variable("WAYLAND_DISPLAY").empty(); }

void show_in_browser(const std::string& url) {
  start({"xdg-open", url}, [](int) {});
}

void start_safe_browser(uint16_t proxy_port, std::function<void()> failed) {
  start({io::os::program_folder() / "refract-browser", "--port", std::to_string(proxy_port)},
        [failed = std::move(failed)](int status) {
          if (status != 0) {
            failed();
          }
        });
}

// Any account can read the page's address in a browser's command line.
bool is_own_account(const Endpoint& local, const Endpoint& remote) {
  return io::os::account_of(io::os::Transport::kTcp, local, remote) == geteuid();
}

}  // namespace refract::page
