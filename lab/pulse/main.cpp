// Records when this machine's cores stand still, as a virtual machine's do on a busy host. A thread
// on each core wakes often, ahead of all other work, and prints a line of JSON whenever it is late.

#include <fmt/format.h>
#include <sched.h>

#include <thread>

#include "io/station/descriptor.hpp"
#include "io/system/clock.hpp"
#include "io/system/program.hpp"

namespace refract {
namespace {

// A stall shows shorter than it was by up to one beat.
constexpr Duration kBeat = 2ms;

void watch(int core, Instant until) {
  cpu_set_t own{};
  CPU_SET(core, &own);
  sched_setaffinity(0, sizeof own, &own);
  for (Instant due = io::now() + kBeat; due < until; due = io::now() + kBeat) {
    std::this_thread::sleep_until(due);
    if (const Duration late = io::now() - due; late > kBeat) {
      const auto end = std::chrono::system_clock::now().time_since_epoch();
      fmt::print("{{\"core\":{},\"start_ns\":{},\"end_ns\":{}}}\n", core, (end - late) / 1ns,
                 end / 1ns);
      std::fflush(stdout);
    }
  }
}

}  // namespace
}  // namespace refract

int main(int argc, char** argv) {
  using namespace refract;
  CLI::App app("Records when this machine's cores stand still.");
  int seconds = 0;
  std::vector<int> cores;
  app.add_option("seconds", seconds)->required()->check(CLI::PositiveNumber);
  app.add_option("cores", cores)->required()->check(CLI::Range(0, CPU_SETSIZE - 1));
  return io::run_program(app, argc, argv, [&] {
    // Above the link simulators and a punctual shard. The threads inherit it.
    const sched_param priority{.sched_priority = 50};
    io::checked(sched_setscheduler(0, SCHED_FIFO, &priority), "get a real-time priority");
    std::vector<std::jthread> threads;
    threads.reserve(cores.size());
    for (const int core : cores) {
      threads.emplace_back(watch, core, io::now() + 1s * seconds);
    }
  });
}
