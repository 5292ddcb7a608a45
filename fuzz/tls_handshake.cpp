// The input rewrites one of a server's handshake messages before it is signed and sealed, and then
// follows the handshake as further messages, so it reaches the code behind the encryption.

#include "rehearsal/tls_server/persona.hpp"
#include "rehearsal/tls_server/tls_server.hpp"
#include "tls/client.hpp"

using namespace refract;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr WallTime kToday{1'800'000'000s};
  static const auto kCredentials = sim::Credentials::make("decoy.example", kToday);
  static const tls::TrustStore kRoots(kCredentials.root);

  Reader in({data, size});
  const auto target = static_cast<tls::HandshakeType>(in.u8());
  const size_t offset = in.u8();
  const ByteView patch = in.prefixed(1);
  const auto edit = [&](tls::HandshakeType type, Bytes& message) {
    if (type == target) {
      message.resize(std::max(message.size(), offset + patch.size()));
      std::ranges::copy(patch, message.data() + offset);
    }
  };

  crypto::Random random(1);
  tls::Client client(sim::persona(), kRoots, {.server_name = "decoy.example", .wall_time = kToday},
                     random, Instant());
  sim::TlsServer server(kCredentials, {.edit = edit}, random);
  server.handle_record(client.poll_output());
  server.outbox().send(tls::ContentType::kHandshake, in.rest());
  const Bytes flight = server.outbox().take();
  ByteView input = flight;
  tls::RecordSplitter splitter;
  while (const auto record = splitter.next(input)) {
    client.handle_record(*record, Instant());
  }
  return 0;
}
