// Stops and continues one process by a schedule of stalls, and prints a line of JSON for each stall
// as it really was. It ends with the schedule or the process. lab/stalls.py starts it.

#include <fmt/format.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "io/station/descriptor.hpp"
#include "io/system/clock.hpp"
#include "io/system/program.hpp"
#include "linksim/config.hpp"

namespace refract::linksim {
namespace {

// False if one of these signals came first.
bool sleep_until(Instant time, const sigset_t& signals) {
  for (Duration left; (left = time - io::now()) > 0ns;) {
    const timespec timeout{left / 1s, (left % 1s).count()};
    if (sigtimedwait(&signals, nullptr, &timeout) > 0) {
      return false;
    }
  }
  return true;
}

void run(pid_t pid, const Stalls& stalls) {
  const io::Descriptor process(io::checked(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)),
                                           fmt::format("find process {}", pid)));
  const auto send = [&](int signal) {
    return syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0) == 0;
  };
  // They are taken only where the process is sure to be continued.
  sigset_t endings;
  sigemptyset(&endings);
  sigaddset(&endings, SIGTERM);
  sigaddset(&endings, SIGINT);
  sigprocmask(SIG_BLOCK, &endings, nullptr);
  // Above the link simulators and a punctual shard.
  const sched_param priority{.sched_priority = 50};
  io::checked(sched_setscheduler(0, SCHED_FIFO, &priority), "get a real-time priority");

  for (auto stall = stalls.next(io::now());
       stall.start != kNever && sleep_until(stall.start, endings) && send(SIGSTOP);
       stall = stalls.next(stall.end)) {
    const Instant stopped = io::now();
    const bool goes_on = sleep_until(stall.end, endings);
    send(SIGCONT);
    fmt::print("{}\n", nlohmann::json{{"start_ns", stopped.time_since_epoch().count()},
                                      {"end_ns", io::now().time_since_epoch().count()}}
                           .dump());
    std::fflush(stdout);
    if (!goes_on) {
      return;
    }
  }
}

}  // namespace
}  // namespace refract::linksim

int main(int argc, char** argv) {
  CLI::App app("Stops and continues a process by a schedule of stalls.");
  pid_t pid = 0;
  std::string schedule;
  app.add_option("pid", pid)->required()->check(CLI::PositiveNumber);
  app.add_option("schedule", schedule, "As the link simulator takes it")->required();
  return refract::io::run_program(app, argc, argv, [&] {
    refract::linksim::run(pid, refract::linksim::parse_stalls(nlohmann::json::parse(schedule)));
  });
}
