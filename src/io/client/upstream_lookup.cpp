#include "io/client/upstream_lookup.hpp"

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <list>
#include <random>
#include <sstream>

#include "device/dns.hpp"
#include "io/client/embedder.hpp"
#include "io/system/files.hpp"
#include "wire/time.hpp"

namespace refract::io {
namespace {

using Found = std::optional<std::vector<IpAddress>>;

constexpr Duration kTimeForAnswer = 2s;
constexpr int kTries = 3;

// RFC 7766
Found ask_by_tcp(const asio::ip::address& server, ByteView query) {
  const Bytes framed = Writer().prefixed(2, query).take();
  Bytes answer;
  asio::io_context io;
  asio::ip::tcp::socket socket(io);
  const auto missing = [&](std::error_code error, size_t size) -> size_t {
    return error ? 0 : 2 + (size < 2 ? 0 : Reader(answer).u16()) - size;
  };
  Found found;
  const asio::ip::tcp::endpoint target(server, device::kDnsPort);
  if (!open_outward(socket, target.protocol())) {
    return found;
  }
  socket.async_connect(target, [&](std::error_code error) {
    asio::write(socket, asio::buffer(framed), error);
    asio::async_read(socket, asio::dynamic_buffer(answer), missing, [&](std::error_code, size_t) {
      found = device::read_answer(Reader(answer).prefixed(2), query);
    });
  });
  io.run_for(2 * kTimeForAnswer);
  return found;
}

// Moves the server that answers to the front.
Found ask(Hosts& servers, ByteView query) {
  ByteArray<512> room{};
  asio::io_context io;
  // Each stays open, since its answer may come while the next is being asked.
  std::list<asio::ip::udp::socket> sockets;
  for (size_t tries = 0; tries < kTries * servers.size(); ++tries) {
    asio::ip::udp::socket& socket = sockets.emplace_back(io);
    const asio::ip::udp::endpoint target(servers[tries % servers.size()], device::kDnsPort);
    if (!open_outward(socket, target.protocol())) {
      continue;
    }
    std::error_code error;
    socket.connect(target, error);
    socket.send(asio::buffer(query.data(), query.size()), 0, error);
    socket.async_wait(asio::socket_base::wait_read, [](std::error_code) {});
    io.restart();
    io.run_one_for(kTimeForAnswer);
    for (asio::ip::udp::socket& each : sockets) {
      if (each.available(error) == 0) {
        continue;
      }
      const asio::ip::address server = each.remote_endpoint(error).address();
      const ByteView answer = ByteView(room).first(each.receive(asio::buffer(room), 0, error));
      if (Found found = device::is_truncated(answer) ? ask_by_tcp(server, query)
                                                     : device::read_answer(answer, query)) {
        std::ranges::partition(servers, [&](const auto& one) { return one == server; });
        return found;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_made_up(const asio::ip::address& address) {
  return address.is_v4() && device::is_made_up(device::address_from(address.to_v4().to_uint()));
}

Hosts name_servers_in(const char* file) {
  Hosts servers;
  std::istringstream lines;
  try {
    lines.str(read_file(file));
  } catch (const Error&) {
    return servers;
  }
  for (std::string line; std::getline(lines, line);) {
    std::string key;
    std::string value;
    std::istringstream(line) >> key >> value;
    std::error_code error;
    if (const auto address = asio::ip::make_address(value, error); key == "nameserver" && !error) {
      servers.push_back(address);
    }
  }
  return servers;
}

Answer ask_upstream(const Hosts& servers, const Question& question) {
  Hosts upstream = servers;
  if (std::ranges::any_of(servers, is_made_up)) {
    std::ranges::copy(name_servers_in("/run/systemd/resolve/resolv.conf"),
                      std::back_inserter(upstream));
    std::erase_if(upstream, is_made_up);
  }
  const auto name = device::plain_name(question.name);
  Answer hosts;
  for (const bool for_ipv6 : {false, true}) {
    if (!name || (question.only_ipv6 && !for_ipv6)) {
      continue;
    }
    if (const Found found =
            ask(upstream, device::make_query(std::random_device()(), *name, for_ipv6))) {
      hosts = hosts.value_or(Hosts());
      for (const IpAddress& address : *found) {
        hosts->push_back(asio::ip::make_address(address.to_string()));
      }
    }
  }
  return hosts;
}

}  // namespace refract::io
