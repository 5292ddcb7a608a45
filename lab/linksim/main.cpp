// Carries frames between the veth ports of the namespace that it runs in. Each connection to the
// control socket sends a configuration, some ports' stalls or nothing, and gets the counters back.

#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <list>
#include <nlohmann/json.hpp>

#include "linksim/worker.hpp"
#include "wire/error.hpp"

namespace refract::linksim {
namespace {

void configure(std::list<Worker>& workers, Carrier* carrier, const std::string& text) {
  std::map<std::string, int> ports;
  const auto port_index = [&](const std::string& name) {
    int& index = ports[name];
    if (index == 0) {
      const bool remote = carrier != nullptr && name.find('@') != std::string::npos;
      index = remote ? carrier->add_port(name) : local_port(name);
    }
    if (index == 0) {
      throw Error("there is no port '{}'", name);
    }
    return index;
  };
  const auto request = nlohmann::json::parse(text);
  if (request.contains("stalls")) {
    for (const auto& [port, schedule] : request["stalls"].items()) {
      for (Worker& worker : workers) {
        worker.stall(port_index(port), parse_stalls(schedule));
      }
    }
    return;
  }
  const Config config = parse_config(request, port_index);
  for (Worker& worker : workers) {
    worker.configure(config);
  }
}

nlohmann::json report(std::list<Worker>& workers, const Carrier* carrier) {
  std::map<std::string, uint64_t> sums;
  Lateness lateness{};
  for (Worker& worker : workers) {
    const WorkerCounters counters = worker.counters();
    sums["frames"] += counters.fabric.frames;
    sums["bytes"] += counters.fabric.bytes;
    sums["program_frames"] += counters.fabric.program_frames;
    sums["program_bytes"] += counters.fabric.program_bytes;
    sums["unrouted"] += counters.fabric.unrouted;
    sums["lost"] += counters.fabric.lost;
    sums["overflowed"] += counters.fabric.overflowed;
    sums["stalled"] += counters.fabric.stalled;
    sums["missed"] += counters.missed + counters.fabric.shed;
    sums["overdue"] += counters.overdue;
    sums["refused"] += counters.refused;
    std::ranges::transform(lateness, counters.lateness, lateness.begin(), std::plus());
  }
  if (carrier != nullptr) {
    sums["carried_out"] = carrier->sent();
    sums["carried_in"] = carrier->received();
    sums["carried_late"] = carrier->late();
  }
  nlohmann::json json = sums;
  json["lateness"] = lateness;
  return json;
}

void answer(int connection, std::list<Worker>& workers, Carrier* carrier) {
  std::string request;
  std::array<char, 65536> chunk{};
  for (ssize_t size = 0; (size = read(connection, chunk.data(), chunk.size())) > 0;) {
    request.append(chunk.data(), size);
  }
  std::string reply;
  try {
    if (!request.empty()) {
      configure(workers, carrier, request);
    }
    reply = report(workers, carrier).dump();
  } catch (const std::exception& error) {
    reply = nlohmann::json{{"error", error.what()}}.dump();
  }
  send(connection, reply.data(), reply.size(), MSG_NOSIGNAL);
  close(connection);
}

int listen_at(const std::string& path) {
  const sockaddr_un address = unix_address(path);
  const int fd = checked(socket(AF_UNIX, SOCK_STREAM, 0), "open the control socket");
  checked(bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "bind to the path");
  checked(listen(fd, 16), "listen on the control socket");
  return fd;
}

struct Carrying {
  std::string listen;
  std::string outside;
  unsigned hold_us = 0;
};

[[noreturn]] void serve(const std::string& control, Share share, Duration tick,
                        const Carrying& carrying) {
  // A wire does not wait for a core. Real-time threads also get no timer slack.
  const sched_param lowest_real_time{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &lowest_real_time) < 0) {
    fmt::print(stderr, "lab-linksim: no priority, so frames will be late under load\n");
  }
  std::unique_ptr<Carrier> carrier;
  if (!carrying.listen.empty()) {
    carrier = std::make_unique<Carrier>(Endpoint::parse(carrying.listen).value(), carrying.outside,
                                        carrying.hold_us * 1us, control);
  }
  std::list<Worker> workers;
  for (; share.index < share.count; ++share.index) {
    workers.emplace_back(share, carrier.get(), tick, control);
  }
  const int listener = listen_at(control);
  for (;;) {
    answer(checked(accept(listener, nullptr, nullptr), "accept"), workers, carrier.get());
  }
}

}  // namespace
}  // namespace refract::linksim

int main(int argc, char** argv) {
  CLI::App app("The lab's link simulator");
  std::string control;
  unsigned threads = 1;
  // Spreads one relay's datagrams over the threads. With real-time threads, it cut a claim's p99
  // from 10 to 2.5 ms; it was not measured alone. Off, since only the backplane has such busy
  // hosts, and the lab turns it on there. See journal/decisions/lab-links.md.
  bool by_pair = false;
  app.add_option("--control", control, "Path of the control socket")->required();
  app.add_option("--threads", threads, "Forwarding threads")->check(CLI::Range(1, 64));
  app.add_flag("--by-pair", by_pair, "Share frames among threads by source and destination");
  // Without it one thread carries all that a relay fetches, and fills before a shard does. Off,
  // since a relay's connections can then overtake each other. Set it in a rig that loads a relay
  // fully. See journal/bugs/fixed/0800-one-link-thread-carried-a-relay.md.
  bool spreads_relays = false;
  app.add_flag("--spread-relays", spreads_relays, "Share a relay's TCP among threads by its ports");
  // Saves a wake for each frame; that gain was not measured alone. Off, since frames are then up to
  // half a tick early or late. Set it in a rig that loads a relay fully. See
  // journal/decisions/load-rig.md.
  unsigned tick_us = 0;
  app.add_option("--tick-us", tick_us,
                 "Work in batches this far apart: far cheaper, but less exact");
  refract::linksim::Carrying carrying;
  app.add_option("--carry", carrying.listen, "ADDRESS:PORT for frames from other machines")
      ->needs(app.add_option("--outside", carrying.outside, "The namespace that has that address"));
  app.add_option("--hold-us", carrying.hold_us, "How long a frame may wait to share a datagram");
  CLI11_PARSE(app, argc, argv);
  try {
    refract::linksim::serve(control, {0, threads, by_pair, spreads_relays},
                            std::chrono::microseconds(tick_us), carrying);
  } catch (const std::exception& error) {
    fmt::print(stderr, "lab-linksim: {}\n", error.what());
    return 1;
  }
}
