#pragma once

// Makes sockets that no program which this process starts will inherit, and so hold open. linux/
// and windows/ implement it.

#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>
#include <functional>

namespace refract::io {

// As their open(). They throw std::system_error.
void open_private(asio::ip::tcp::socket& socket, const asio::ip::tcp& protocol);
void open_private(asio::ip::udp::socket& socket, const asio::ip::udp& protocol);
void open_private(asio::ip::tcp::acceptor& socket, const asio::ip::tcp& protocol);

using Accepted =
    std::function<void(std::error_code, asio::ip::tcp::socket, const asio::ip::tcp::endpoint&)>;
// As its async_accept().
void accept_private(asio::ip::tcp::acceptor& acceptor, const Accepted& accepted);

}  // namespace refract::io
