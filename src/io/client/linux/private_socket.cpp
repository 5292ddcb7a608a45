// Asio cannot ask for SOCK_CLOEXEC, and another thread may start a program before any later call.

#include "io/client/private_socket.hpp"

namespace refract::io {
namespace {

std::error_code adopt(auto& socket, const auto& protocol, int descriptor) {
  if (descriptor < 0) {
    return {errno, asio::error::get_system_category()};
  }
  std::error_code error;
  socket.assign(protocol, descriptor, error);
  if (error) {
    close(descriptor);
  }
  return error;
}

void open_any(auto& socket, const auto& protocol) {
  const int made = ::socket(protocol.family(), protocol.type() | SOCK_CLOEXEC, protocol.protocol());
  if (const std::error_code error = adopt(socket, protocol, made)) {
    throw std::system_error(error, "open");
  }
}

}  // namespace

void open_private(asio::ip::tcp::socket& socket, const asio::ip::tcp& protocol) {
  open_any(socket, protocol);
}

void open_private(asio::ip::udp::socket& socket, const asio::ip::udp& protocol) {
  open_any(socket, protocol);
}

void open_private(asio::ip::tcp::acceptor& socket, const asio::ip::tcp& protocol) {
  open_any(socket, protocol);
}

void accept_private(asio::ip::tcp::acceptor& acceptor, const Accepted& accepted) {
  acceptor.native_non_blocking(true);
  acceptor.async_wait(asio::socket_base::wait_read, [&acceptor, accepted](std::error_code error) {
    asio::ip::tcp::socket socket(acceptor.get_executor());
    asio::ip::tcp::endpoint peer;
    if (auto size = static_cast<socklen_t>(peer.capacity()); !error) {
      const int made = accept4(acceptor.native_handle(), peer.data(), &size, SOCK_CLOEXEC);
      error = adopt(socket, peer.protocol(), made);
    }
    if (error == asio::error::would_block || error == asio::error::connection_aborted) {
      accept_private(acceptor, accepted);
    } else {
      accepted(error, std::move(socket), peer);
    }
  });
}

}  // namespace refract::io
