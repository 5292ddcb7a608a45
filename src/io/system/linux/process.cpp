#include <malloc.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "io/system/os.hpp"

namespace refract::io::os {

void prepare_process() { std::signal(SIGPIPE, SIG_IGN); }

void keep_message_visible() {}

bool shorten_time_slice() {
  constexpr uint64_t kShortestNs = 100'000;
  // The kernel's sched_attr, which C libraries do not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } thread{};
  const auto read = [&] { return syscall(SYS_sched_getattr, 0, &thread, sizeof thread, 0) == 0; };
  if (!read()) {
    return false;
  }
  thread.runtime = kShortestNs;
  return syscall(SYS_sched_setattr, 0, &thread, 0) == 0 && read() && thread.runtime == kShortestNs;
}

// Left to itself, glibc raises this bound. musl has a fixed one.
void return_large_blocks_when_freed() {
#ifdef M_MMAP_THRESHOLD
  constexpr int kLeastMapped = 128 << 10;
  mallopt(M_MMAP_THRESHOLD, kLeastMapped);
#endif
}

size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void block_signals() {
  sigset_t signals;
  sigfillset(&signals);
  // A thread's own faults must still reach the program's handler of crashes.
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP, SIGSYS}) {
    sigdelset(&signals, fault);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

std::vector<int> stop_signals() {
  struct sigaction hang_up{};
  sigaction(SIGHUP, nullptr, &hang_up);
  const bool under_nohup = hang_up.sa_handler == SIG_IGN;
  return under_nohup ? std::vector{SIGINT, SIGTERM} : std::vector{SIGINT, SIGTERM, SIGHUP};
}

Duration time_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// A job in the background would be stopped if it read.
bool has_terminal() { return isatty(STDERR_FILENO) != 0 && tcgetpgrp(STDIN_FILENO) == getpgrp(); }

bool await_room_for_errors(Duration longest) {
  pollfd asked{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&asked, 1, static_cast<int>(longest / 1ms)) > 0;
}

}  // namespace refract::io::os
