// lab-flows CAPTURE FOLDER: splits a capture into TCP flows, and writes their packets' headers and
// their TLS records as tables for the classifier.

#include <pcap/pcap.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <memory>

#include "frame.hpp"
#include "stream.hpp"
#include "wire/error.hpp"

namespace refract::flows {
namespace {

constexpr uint16_t kSyn = 0x02;
constexpr uint16_t kAck = 0x10;
constexpr uint16_t kServerPort = 443;

struct Key {
  Address client, server;
  uint16_t client_port;
  auto operator<=>(const Key&) const = default;
};

struct Flow {
  Key key;
  std::array<uint32_t, 2> initial_seq{};
  std::array<Stream, 2> streams;
  std::vector<PacketRow> packets;
};

class Splitter {
 public:
  void add(Frame frame, int64_t time_ns) {
    const bool from_server = frame.source_port == kServerPort;
    if (!from_server && frame.destination_port != kServerPort) {
      return;
    }
    const Key key = from_server ? Key{frame.destination, frame.source, frame.destination_port}
                                : Key{frame.source, frame.destination, frame.source_port};
    PacketRow& row = frame.row;
    Flow*& flow = latest_[key];
    const bool opens = (row.flags & (kSyn | kAck)) == kSyn && !from_server;
    if (opens && (flow == nullptr || flow->initial_seq[0] != row.seq)) {
      flow = &flows_.emplace_back(Flow{key});
    }
    if (flow == nullptr) {
      return;
    }
    if ((row.flags & kSyn) != 0) {
      flow->initial_seq[from_server] = row.seq;
    }
    row.time_ns = time_ns;
    row.from_server = from_server;
    flow->packets.push_back(row);
    if (!frame.payload.empty()) {
      const uint32_t offset = row.seq - flow->initial_seq[from_server] - 1;
      flow->streams[from_server].add(offset, frame.payload, time_ns);
    }
  }

  std::deque<Flow>& flows() { return flows_; }

 private:
  std::deque<Flow> flows_;
  std::map<Key, Flow*> latest_;
};

void read_capture(const char* path, Splitter& splitter) {
  char error[PCAP_ERRBUF_SIZE];
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> capture(
      pcap_open_offline_with_tstamp_precision(path, PCAP_TSTAMP_PRECISION_NANO, error), pcap_close);
  if (!capture) {
    throw Error("{}", error);
  }
  if (pcap_datalink(capture.get()) != DLT_EN10MB) {
    throw Error("{} is not an Ethernet capture", path);
  }
  pcap_pkthdr* header = nullptr;
  const uint8_t* bytes = nullptr;
  int status = 0;
  while ((status = pcap_next_ex(capture.get(), &header, &bytes)) == 1) {
    if (const auto frame = parse_frame({bytes, header->caplen})) {
      splitter.add(*frame, header->ts.tv_sec * 1'000'000'000 + header->ts.tv_usec);
    }
  }
  // The signal that stops tcpdump may interrupt its last write to a pipe.
  const bool was_stopped = std::filesystem::is_fifo(path) && feof(pcap_file(capture.get())) != 0;
  if (status == PCAP_ERROR && !was_stopped) {
    throw Error("{}: {}", path, pcap_geterr(capture.get()));
  }
}

template <typename Row>
void write_rows(std::ofstream& file, std::span<Row> rows) {
  if (!file.write(reinterpret_cast<const char*>(rows.data()), rows.size_bytes()).flush()) {
    throw Error("cannot write the tables");
  }
}

void write_tables(std::deque<Flow>& flows, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  std::ofstream flow_file(folder / "flows.bin");
  std::ofstream packet_file(folder / "packets.bin");
  std::ofstream record_file(folder / "records.bin");
  for (Flow& flow : flows) {
    FlowRow row{.client = flow.key.client,
                .server = flow.key.server,
                .packets = static_cast<uint32_t>(flow.packets.size()),
                .client_port = flow.key.client_port,
                .server_port = kServerPort};
    for (const bool from_server : {false, true}) {
      Stream& stream = flow.streams[from_server];
      std::ranges::copy(stream.opening, row.opening[from_server]);
      for (RecordRow& record : stream.records) {
        record.from_server = from_server;
      }
      row.records += stream.records.size();
      write_rows(record_file, std::span(stream.records));
    }
    write_rows(packet_file, std::span(flow.packets));
    write_rows(flow_file, std::span(&row, 1));
  }
}

}  // namespace
}  // namespace refract::flows

int main(int argc, char** argv) try {
  if (argc != 3) {
    throw refract::Error("usage: lab-flows CAPTURE FOLDER");
  }
  refract::flows::Splitter splitter;
  refract::flows::read_capture(argv[1], splitter);
  refract::flows::write_tables(splitter.flows(), argv[2]);
} catch (const std::exception& error) {
  fmt::print(stderr, "lab-flows: {}\n", error.what());
  return 1;
}
