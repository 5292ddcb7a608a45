#pragma once

#include <linux/tcp.h>

#include <functional>

#include "crypto/random.hpp"
#include "io/station/descriptor.hpp"
#include "tls/client.hpp"
#include "wire/address.hpp"
#include "wire/error.hpp"

namespace refract::io {

// A decoy, and who visits it. The references must outlive every link.
struct Site {
  std::string host;
  Endpoint address;
  const tls::Persona& persona;
  const tls::TrustStore& roots;
  // Called before each connection, request of a crawler, and visit. It throws if the site is to be
  // left alone.
  std::function<void()> before_contact = [] {};
  // As in tls::ClientOptions.
  bool for_socket = false;
};

// One untagged TLS connection, on a socket that blocks.
class TlsLink {
 public:
  enum class End : uint8_t { kNone, kFin, kReset };

  // Throws Error if the address takes no connection.
  explicit TlsLink(const Site& site);

  // Why the handshake did not finish, if it did not.
  std::optional<std::string> shake_hands();
  std::optional<std::string> shake_hands_until(Instant deadline);
  // Nothing at the deadline, or at the end(). It stays valid until the next call.
  std::optional<ByteView> next_record(Instant deadline);
  void send(ByteView bytes);
  // From now on TCP asks each second whether the server is there, which its program does not see.
  // After three unanswered tries next_record() throws Error.
  void keep_alive();
  // From now on a segment with a longer payload is dropped, and the link will end with a reset.
  void lose_segments_over(uint32_t size);
  [[nodiscard]] uint32_t segments_lost() const;
  // Since the server's TCP last acknowledged anything.
  [[nodiscard]] Duration unheard_for() const;
  // Sends what tls() has written.
  void flush() { send(tls_.poll_output()); }

  tls::Client& tls() { return tls_; }
  [[nodiscard]] End end() const { return end_; }
  [[nodiscard]] size_t received() const { return received_; }
  // As it was after the TCP handshake.
  [[nodiscard]] const tcp_info& info() const { return info_; }
  [[nodiscard]] tcp_info present_info() const;

 private:
  crypto::Random random_;
  Descriptor socket_;
  tcp_info info_{};
  tls::Client tls_;
  tls::RecordSplitter splitter_;
  ByteArray<4096> buffer_{};
  ByteView input_;
  size_t received_ = 0;
  End end_ = End::kNone;
};

}  // namespace refract::io
