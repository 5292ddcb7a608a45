#include "io/client/direct_datagrams.hpp"

#include <gtest/gtest.h>

namespace refract::io {
namespace {

using asio::ip::udp;

TEST(DirectDatagrams, EachNameOfOneAddressGetsItsOwnAnswers) {
  asio::io_context io;
  udp::socket echo(io, {asio::ip::address_v4::loopback(), 0});
  device::DirectRules rules;
  rules.add("127.0.0.1");
  const auto descriptors = std::make_shared<Descriptors>(10, [] {});
  std::map<std::string, std::string> answers;
  std::shared_ptr<DirectDatagrams> direct =
      std::make_shared<DirectDatagrams>(io, rules, *descriptors, [&] {
        const tunnel::Datagram answer = direct->poll().value();
        answers[std::string(as_text(answer.payload))] = answer.peer.host;
      });
  for (const char* host : {"localhost", "127.0.0.1"}) {
    direct->send({host, echo.local_endpoint().port()}, as_bytes(host));
  }
  for (int tries = 0; tries < 6000 && answers.size() < 2; ++tries) {
    io.run_for(10ms);
    io.restart();
    if (Bytes payload(echo.available()); !payload.empty()) {
      udp::endpoint sender;
      echo.receive_from(asio::buffer(payload), sender);
      echo.send_to(asio::buffer(payload), sender);
    }
  }
  direct->close();
  EXPECT_EQ(answers["localhost"], "localhost");
  EXPECT_EQ(answers["127.0.0.1"], "127.0.0.1");
}

}  // namespace
}  // namespace refract::io
