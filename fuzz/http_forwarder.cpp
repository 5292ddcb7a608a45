#include <cstdlib>

#include "client/proxy/proxy_handshake.hpp"

// A short run would seldom get past a head by chance, so the input mostly picks whole phrases.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  constexpr std::array kRequests{
      "GET http://a/ HTTP/1.1\r\n\r\n", "HEAD http://a/ HTTP/1.1\r\n\r\n",
      "PUT http://a/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
      "PUT http://a/ HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n",
      "GET http://a/ HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"};
  constexpr auto kPhrases = std::to_array<std::string_view>(
      {"\r\n", "\n", "\r", " ", ":", ";", "=", "\"", "0", "1", "0\r\n", "a: b", "HTTP/1.1 200\r\n",
       "HTTP/1.1 100\r\n", "HTTP/1.1 204\r\n", "Content-Length: ", "Transfer-Encoding: chunked",
       "HTTP/1.1 200\nTransfer-Encoding: chunked\n\n",
       "HTTP/1.1 101\nConnection: upgrade\nUpgrade: websocket\n\n"});
  Reader in({data, size});
  client::ProxyHandshake handshake;
  handshake.handle_input(as_bytes(kRequests.at(in.u8() % kRequests.size())));
  client::HttpForwarder& http = *handshake.forwarder();
  while (!in.empty()) {
    const uint8_t move = in.u8();
    const size_t phrase = move / 2 % (kPhrases.size() + 1);
    const ByteView bytes = phrase < kPhrases.size() ? as_bytes(kPhrases.at(phrase)) : in.bytes(1);
    if (move % 2 == 0) {
      http.own_part(bytes);
    } else if (const bool was_over = http.has_refused();
               !http.read_answer(bytes).empty() && was_over) {
      std::abort();
    }
  }
  http.read_end();
  return 0;
}
