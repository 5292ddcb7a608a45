#include "io/survey/recorder.hpp"

#include "wire/time.hpp"

namespace refract::io {

Recorder::Recorder(const Endpoint& server, const Path& file) {
  std::array<char, PCAP_ERRBUF_SIZE> cause{};
  capture_.reset(pcap_create("any", cause.data()));
  pcap_t* const capture = capture_.get();
  pcap_set_timeout(capture, 10);
  pcap_set_buffer_size(capture, 16 << 20);
  pcap_set_tstamp_precision(capture, PCAP_TSTAMP_PRECISION_NANO);
  const std::string only =
      fmt::format("host {} and tcp port {}", server.address.to_string(), server.port);
  bpf_program filter{};
  const bool ready = pcap_activate(capture) >= 0 &&
                     pcap_compile(capture, &filter, only.c_str(), 1, PCAP_NETMASK_UNKNOWN) == 0 &&
                     pcap_setfilter(capture, &filter) == 0 &&
                     pcap_setnonblock(capture, 1, cause.data()) == 0;
  pcap_freecode(&filter);
  file_.reset(ready ? pcap_dump_open(capture, file.c_str()) : nullptr);
  if (!file_) {
    throw Error("cannot capture packets, which needs root or CAP_NET_RAW: {}",
                pcap_geterr(capture));
  }
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (pcap_dispatch(capture_.get(), -1, pcap_dump, reinterpret_cast<u_char*>(file_.get())) >
               0 ||
           !stop.stop_requested()) {
      std::this_thread::sleep_for(10ms);
    }
  });
}

}  // namespace refract::io
