#include "io/survey/recorder.hpp"

#include "io/system/clock.hpp"

namespace refract::io {

Capture open_capture(const std::string& only, Delivery delivery) {
  std::array<char, PCAP_ERRBUF_SIZE> cause{};
  Capture owner(pcap_create("any", cause.data()), pcap_close);
  pcap_t* const capture = owner.get();
  if (delivery == Delivery::kAtOnce) {
    pcap_set_immediate_mode(capture, 1);
    pcap_set_snaplen(capture, 4000);
  } else {
    pcap_set_timeout(capture, 10);
    pcap_set_buffer_size(capture, 16 << 20);
  }
  pcap_set_tstamp_precision(capture, PCAP_TSTAMP_PRECISION_NANO);
  bpf_program filter{};
  const bool ready = pcap_activate(capture) >= 0 &&
                     pcap_compile(capture, &filter, only.c_str(), 1, PCAP_NETMASK_UNKNOWN) == 0 &&
                     pcap_setfilter(capture, &filter) == 0 &&
                     pcap_setnonblock(capture, 1, cause.data()) == 0;
  pcap_freecode(&filter);
  if (!ready) {
    throw Error("cannot capture packets, which needs root or CAP_NET_RAW: {}",
                pcap_geterr(capture));
  }
  return owner;
}

Recorder::Recorder(const Endpoint& server, const Path& file)
    : capture_(open_capture(
          fmt::format("host {} and tcp port {}", server.address.to_string(), server.port),
          Delivery::kInBatches)),
      file_(pcap_dump_open(capture_.get(), file.c_str()), pcap_dump_close) {
  if (!file_) {
    throw Error("cannot write a capture: {}", pcap_geterr(capture_.get()));
  }
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (;;) {
      if (pcap_dispatch(capture_.get(), -1, pcap_dump, reinterpret_cast<u_char*>(file_.get())) >
          0) {
        last_packet_ = now();
      } else if (stop.stop_requested()) {
        return;
      }
      std::this_thread::sleep_for(10ms);
    }
  });
}

}  // namespace refract::io
