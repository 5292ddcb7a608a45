#include "io/client/upstream_lookup.hpp"

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <fstream>
#include <random>

#include "device/dns.hpp"
#include "wire/time.hpp"

namespace refract::io {
namespace {

constexpr Duration kTimeForAnswer = 2s;
constexpr int kTries = 3;

std::optional<asio::ip::address> server_of_resolved() {
  std::ifstream file("/run/systemd/resolve/resolv.conf");
  for (std::string word; file >> word;) {
    if (word == "nameserver" && file >> word) {
      std::error_code error;
      auto address = asio::ip::make_address(word, error);
      if (!error && !is_made_up(address)) {
        return address;
      }
    }
  }
  return std::nullopt;
}

std::optional<std::vector<IpAddress>> ask(const asio::ip::address& server, ByteView query) {
  ByteArray<512> answer{};
  std::optional<std::vector<IpAddress>> addresses;
  asio::io_context io;
  asio::ip::udp::socket socket(io);
  std::error_code error;
  socket.connect({server, device::kDnsPort}, error);
  for (int tries = 0; tries < kTries && !error && !addresses; ++tries) {
    socket.send(asio::buffer(query.data(), query.size()), 0, error);
    socket.async_receive(asio::buffer(answer), [&](std::error_code, size_t size) {
      addresses = device::read_answer(ByteView(answer).first(size), query);
      io.stop();
    });
    io.restart();
    io.run_for(kTimeForAnswer);
  }
  return addresses;
}

}  // namespace

bool is_made_up(const asio::ip::address& address) {
  return address.is_v4() && device::is_made_up(device::address_from(address.to_v4().to_uint()));
}

Answer ask_upstream(const asio::ip::address& server, const Question& question) {
  const auto upstream = is_made_up(server) ? server_of_resolved() : server;
  const auto name = device::plain_name(question.name);
  Answer hosts;
  for (const bool for_ipv6 : {false, true}) {
    if (!upstream || !name || (question.only_ipv6 && !for_ipv6)) {
      continue;
    }
    if (const auto found =
            ask(*upstream, device::make_query(std::random_device()(), *name, for_ipv6))) {
      hosts = hosts.value_or(Hosts());
      for (const IpAddress& address : *found) {
        hosts->push_back(asio::ip::make_address(address.to_string()));
      }
    }
  }
  return hosts;
}

}  // namespace refract::io
