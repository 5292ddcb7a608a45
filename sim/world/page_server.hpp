#pragma once

#include "cover/http_reader.hpp"
#include "sim/world/station.hpp"

namespace refract::sim {

// A decoy's end of one connection, above TCP. It answers every request with a small page.
class PageServer {
 public:
  static constexpr size_t kPageSize = 3000;

  // Both must outlive it.
  PageServer(const Station::Site& site, crypto::Random& random);

  // False if a record held something that is not HTTP.
  [[nodiscard]] bool read(ByteView bytes);
  Bytes take_output() { return tls_.outbox().take(); }
  // A record did not open.
  [[nodiscard]] bool failed() const { return tls_.failed(); }
  [[nodiscard]] bool has_answered() const { return has_answered_; }

 private:
  [[nodiscard]] bool is_http2() const { return site_.protocol == cover::Protocol::kHttp2; }
  void send_tickets();
  bool serve(ByteView bytes);

  const Station::Site& site_;
  TlsServer tls_;
  tls::RecordSplitter splitter_;
  std::unique_ptr<cover::HttpReader> http_;
  bool greeted_ = false;
  bool has_answered_ = false;
};

}  // namespace refract::sim
