#include "io/client/dns_connection.hpp"

#include <asio/read.hpp>
#include <asio/write.hpp>

namespace refract::io {
namespace {

constexpr Duration kTimeForAQuery = 10s;
constexpr size_t kLengthSize = 2;

}  // namespace

auto DnsConnection::then(void (DnsConnection::*step)()) {
  return [this, self = shared_from_this(), step](std::error_code error, size_t) {
    error ? end() : (this->*step)();
  };
}

void DnsConnection::start() {
  timer_.expires_after(kTimeForAQuery);
  timer_.async_wait([self = shared_from_this()](std::error_code error) {
    if (!error) {
      self->socket_.close(error);
    }
  });
  buffer_.resize(kLengthSize);
  asio::async_read(socket_, asio::buffer(buffer_), then(&DnsConnection::read_query));
}

void DnsConnection::read_query() {
  buffer_.resize(Reader(buffer_).u16());
  asio::async_read(socket_, asio::buffer(buffer_), then(&DnsConnection::write_answer));
}

void DnsConnection::write_answer() {
  const Bytes answer = answer_(buffer_);
  if (answer.empty()) {
    end();
    return;
  }
  buffer_ = Writer().prefixed(kLengthSize, answer).take();
  asio::async_write(socket_, asio::buffer(buffer_), then(&DnsConnection::start));
}

void DnsConnection::end() {
  timer_.cancel();
  ended_();
}

}  // namespace refract::io
