// Runs beside the link simulator, and sees there all that the censor and the decoys send and are
// sent. Writes a line of facts for each flow, and a line of totals when it is told to end.

#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <pcap/pcap.h>
#include <pcap/sll.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <csignal>
#include <fstream>
#include <iostream>

#include "checker/watcher.hpp"

namespace checker {
namespace {

constexpr int kBufferTimeoutMs = 50;
// The last byte of the source MAC address that lab/promises/record.py gives the decoys' frames.
constexpr uint8_t kMark = 0xde;

volatile std::sig_atomic_t stopping = 0;

struct Options {
  std::vector<std::string> clients;
  std::string censor;
  std::vector<std::string> decoys;
  std::string out;
  int buffer_mb = 512;
  unsigned routers = 0;
};

using Capture = std::unique_ptr<pcap_t, decltype(&pcap_close)>;

unsigned port_index(const std::string& name) {
  const unsigned index = if_nametoindex(name.c_str());
  if (index == 0) {
    throw std::runtime_error("there is no port " + name);
  }
  return index;
}

// Which place each of the link simulator's ports is.
class Ports {
 public:
  explicit Ports(const Options& options) : censor_(port_index(options.censor)) {
    for (const std::string& client : options.clients) {
      clients_.insert(port_index(client));
    }
    for (const std::string& decoy : options.decoys) {
      decoys_.insert(port_index(decoy));
    }
  }

  // Passes the resets of every port. A filter that named each client would be long.
  [[nodiscard]] std::string filter() const {
    std::string filter = "ifindex " + std::to_string(censor_);
    for (const unsigned decoy : decoys_) {
      filter += " or ifindex " + std::to_string(decoy);
    }
    return filter + " or tcp[13] & 4 != 0 or (ip6[6] = 6 and ip6[53] & 4 != 0)";
  }

  [[nodiscard]] std::optional<Place> place_of(const sll2_header& header) const {
    const bool reaching = header.sll2_pkttype == PACKET_OUTGOING;
    const unsigned port = ntohl(header.sll2_if_index);
    if (port == censor_) {
      return reaching ? Place::kReachingCensor : Place::kLeavingCensor;
    }
    if (decoys_.contains(port)) {
      return reaching ? Place::kReachingDecoy : Place::kLeavingDecoy;
    }
    return clients_.contains(port) && !reaching ? std::optional(Place::kLeavingClient)
                                                : std::nullopt;
  }

 private:
  std::set<unsigned> clients_;
  unsigned censor_;
  std::set<unsigned> decoys_;
};

Capture open_capture(const Options& options, const Ports& ports) {
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  Capture capture(pcap_create("any", error.data()), pcap_close);
  if (!capture) {
    throw std::runtime_error(error.data());
  }
  pcap_t* handle = capture.get();
  pcap_set_buffer_size(handle, options.buffer_mb << 20);
  pcap_set_timeout(handle, kBufferTimeoutMs);
  pcap_set_tstamp_precision(handle, PCAP_TSTAMP_PRECISION_NANO);
  bpf_program filter{};
  if (pcap_activate(handle) < 0 || pcap_set_datalink(handle, DLT_LINUX_SLL2) < 0 ||
      pcap_compile(handle, &filter, ports.filter().c_str(), 1, PCAP_NETMASK_UNKNOWN) < 0 ||
      pcap_setfilter(handle, &filter) < 0 || pcap_setnonblock(handle, 1, error.data()) < 0) {
    throw std::runtime_error(pcap_geterr(handle));
  }
  pcap_freecode(&filter);
  return capture;
}

void watch(const Options& options) {
  std::ofstream out(options.out);
  out.exceptions(std::ios::badbit | std::ios::failbit);
  const Ports ports(options);
  const Capture capture = open_capture(options, ports);
  Watcher watcher([&](const nlohmann::json& facts) { out << facts << '\n'; });
  std::cout << "watching\n" << std::flush;

  uint64_t packets = 0;
  uint64_t bytes = 0;
  // Once told to end, it still reads what the kernel was holding back.
  using Clock = std::chrono::steady_clock;
  for (auto end = Clock::time_point::max();;) {
    pcap_pkthdr* header = nullptr;
    const u_char* data = nullptr;
    if (pcap_next_ex(capture.get(), &header, &data) != 1) {
      if (Clock::now() > end) {
        break;
      }
      if (stopping != 0) {
        end = std::min(end, Clock::now() + std::chrono::milliseconds(4 * kBufferTimeoutMs));
      }
      pollfd readable{.fd = pcap_get_selectable_fd(capture.get()), .events = POLLIN};
      poll(&readable, 1, kBufferTimeoutMs);
      continue;
    }
    ++packets;
    bytes += header->len;
    const Time now = header->ts.tv_sec * kSecond + header->ts.tv_usec;
    const std::string_view frame(reinterpret_cast<const char*>(data), header->caplen);
    const auto& link = *reinterpret_cast<const sll2_header*>(data);
    const std::optional<Place> place = ports.place_of(link);
    const bool sets_out = place == Place::kLeavingCensor || place == Place::kLeavingDecoy;
    if (auto packet = parse_ip(now, frame.substr(SLL2_HDR_LEN), sets_out ? options.routers : 0);
        packet && place) {
      packet->marked = link.sll2_addr[5] == kMark;
      watcher.handle(*place, *packet);
    }
  }
  const Time closed = std::chrono::system_clock::now().time_since_epoch().count();
  watcher.finish(closed);
  pcap_stat totals{};
  pcap_stats(capture.get(), &totals);
  out << nlohmann::json{{"packets", packets},
                        {"bytes", bytes},
                        {"missed", totals.ps_drop},
                        {"end_ns", closed}}
      << '\n';
}

}  // namespace
}  // namespace checker

int main(int argc, char** argv) {
  CLI::App app("Records the facts by which the promises are judged");
  checker::Options options;
  app.add_option("--client", options.clients, "The clients' ports")->required();
  app.add_option("--censor", options.censor, "The censor's port")->required();
  app.add_option("--decoy", options.decoys, "The decoys' ports")->required();
  app.add_option("--out", options.out, "The file for the facts")->required();
  app.add_option("--buffer-mb", options.buffer_mb)->check(CLI::Range(1, 2000));
  app.add_option("--routers", options.routers, "Between the censor and the decoys")
      ->check(CLI::Range(0, 8));
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGTERM, [](int) { checker::stopping = 1; });
  try {
    checker::watch(options);
  } catch (const std::exception& error) {
    std::cerr << "lab-checker: " << error.what() << '\n';
    return 1;
  }
}
