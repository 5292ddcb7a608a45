#include "io/client/private_socket.hpp"

namespace refract::io {
namespace {

void keep_from_children(SOCKET socket) {
  SetHandleInformation(reinterpret_cast<HANDLE>(socket), HANDLE_FLAG_INHERIT, 0);
}

void open_any(auto& socket, const auto& protocol) {
  socket.open(protocol);
  keep_from_children(socket.native_handle());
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
  const auto peer = std::make_shared<asio::ip::tcp::endpoint>();
  acceptor.async_accept(*peer,
                        [accepted, peer](std::error_code error, asio::ip::tcp::socket socket) {
                          if (!error) {
                            keep_from_children(socket.native_handle());
                          }
                          accepted(error, std::move(socket), *peer);
                        });
}

}  // namespace refract::io
