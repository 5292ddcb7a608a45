#include <gmock/gmock.h>

#include "io/station/control.hpp"
#include "io/station/monitor.hpp"
#include "io_relay/loopback.hpp"

namespace refract::io {
namespace {

using testing::StartsWith;

Endpoint free_port() { return local_endpoint(bound_socket(SOCK_STREAM).get()); }

Descriptor send_to(const Endpoint& endpoint, const std::string& request) {
  Descriptor link = bound_socket(SOCK_STREAM);
  const auto address = SocketAddress::of(endpoint);
  checked(connect(link.get(), &address.any, address.size()), "connect");
  send(link.get(), request.data(), request.size(), MSG_NOSIGNAL);
  return link;
}

std::string read_all(const Descriptor& link) {
  std::string all;
  std::array<char, 4096> part{};
  for (ssize_t size = 0; (size = recv(link.get(), part.data(), part.size(), 0)) > 0;) {
    all.append(part.data(), size);
  }
  return all;
}

struct Ports : testing::Test {
  void expect_both_to_answer() {
    EXPECT_EQ(ask_node(node, key, {{"text", "abc"}}).at("size"), 3);
    EXPECT_THAT(read_all(send_to(node.metrics, "GET /health?x HTTP/1.0\n\n")),
                testing::EndsWith("ready\n"));
  }

  const crypto::Key key{7};
  const Endpoint control = free_port();
  config::Node node{.address = control.address, .port = control.port};
  ControlPort port{node, key, [](const Json& request) {
                     return Json{{"size", request.at("text").get<std::string>().size()}};
                   }};
  Monitor monitor{node.metrics = free_port(), [](Metrics&) {}, [] { return std::nullopt; }};
};

TEST_F(Ports, RefuseByTheHeadWhatCouldTakeMemory) {
  const std::pair<std::string, std::string> cases[] = {
      {" HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffffff\r\n", "411"},
      {" HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 9\r\n\r\n", "415"},
      {" HTTP/1.1\r\nContent-Length: 70000\r\n\r\n", "413"},
      {" HTTP/1.1\r\nContent-Length: -1\r\n\r\n", "400"},
      {std::string(20'000, 'a'), "431"}};
  for (const auto& [rest, status] : cases) {
    EXPECT_THAT(read_all(send_to(control, "POST /control" + rest)),
                StartsWith("HTTP/1.1 " + status));
    EXPECT_THAT(read_all(send_to(node.metrics, "GET /metrics" + rest)),
                StartsWith("HTTP/1.1 " + status));
  }
  expect_both_to_answer();
}

TEST_F(Ports, AReplyThatLacksTheFileIsAnErrorOfOurs) {
  EXPECT_THROW(content_of(ask_node(node, key, {{"fetch", "bundle.txt"}, {"text", ""}})), Error);
  EXPECT_EQ(content_of({{"content", Json::binary({'o', 'k'})}}), "ok");
}

TEST_F(Ports, TakeALongRequestFromOneWhoHasTheKey) {
  EXPECT_EQ(ask_node(node, key, {{"text", std::string(3'000'000, 'a')}}).at("size"), 3'000'000);
}

TEST_F(Ports, AnswerAmongSlowConnectionsAndThenDropThem) {
  std::vector<Descriptor> slow;
  for (int i = 0; i < 150; ++i) {
    slow.push_back(send_to(control, "POST /control HTTP/1.1\r\nContent-Length: 9\r\n\r\na"));
    slow.push_back(send_to(node.metrics, "GET /met"));
  }
  expect_both_to_answer();
  for (const Descriptor& link : slow) {
    EXPECT_EQ(read_all(link), "");
  }
}

}  // namespace
}  // namespace refract::io
