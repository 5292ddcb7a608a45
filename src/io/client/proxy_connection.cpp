#include "io/client/proxy_connection.hpp"

#include <spdlog/spdlog.h>

#include "io/system/clock.hpp"

namespace refract::io {
namespace {

using Kind = client::Event::Kind;
using State = client::ProxyHandshake::State;
using tunnel::Ending;

constexpr Duration kHandshakeTimeout = 30s;
constexpr size_t kHandshakeRead = 4096;

// Answering before the relay has connected lets a program's first bytes travel with the open, and
// saves a round trip. The price is that a failure shows as a reset. So it is done for web clients,
// which speak first, and after a crash. A program that gives an address may have others to try.
bool answers_early(Kind kind, const tunnel::Destination& destination) {
  const bool web = destination.port == 443 || destination.port == 80;
  return (kind == Kind::kOverdue || (kind == Kind::kReady && web)) &&
         !IpAddress::parse(destination.host);
}

}  // namespace

ProxyConnection::ProxyConnection(Loop& loop, Socket socket, const std::string& password,
                                 std::function<void()> ended)
    : loop_(loop),
      socket_(std::move(socket)),
      deadline_(socket_.get_executor()),
      handshake_(password),
      ended_(std::move(ended)) {}

void ProxyConnection::start() {
  std::error_code ignored;
  socket_.set_option(Socket::linger(true, 0), ignored);
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  // A phone may leave the network without a word.
  socket_.set_option(Socket::keep_alive(true), ignored);
  socket_.non_blocking(true, ignored);
  deadline_.expires_after(kHandshakeTimeout);
  deadline_.async_wait([this, self = shared_from_this()](std::error_code cancelled) {
    if (!cancelled && !stream_) {
      end(Ending::kReset);
    }
  });
  shake_hands();
}

void ProxyConnection::await(Socket::wait_type what, bool& waiting,
                            void (ProxyConnection::*then)()) {
  if (std::exchange(waiting, true)) {
    return;
  }
  socket_.async_wait(what, [this, self = shared_from_this(), &waiting, then](std::error_code) {
    waiting = false;
    if (socket_.is_open()) {
      (this->*then)();
      loop_.settle();
    }
  });
}

void ProxyConnection::shake_hands() {
  std::error_code error;
  const MutableBytes buffer = loop_.scratch();
  const size_t size = socket_.read_some(asio::buffer(buffer.data(), kHandshakeRead), error);
  if (error && error != asio::error::would_block) {
    end(Ending::kReset);
    return;
  }
  handshake_.handle_input(buffer.first(size));
  const Bytes output = handshake_.poll_output();
  if (handshake_.state() == State::kFailed) {
    spdlog::warn("refused a program's request: {}", handshake_.error());
    refuse(output);
    return;
  }
  if (!say(output)) {
    return;
  }
  if (handshake_.state() == State::kReading) {
    await(Socket::wait_read, awaiting_input_, &ProxyConnection::shake_hands);
    return;
  }
  deadline_.cancel();
  stream_ = loop_.core().open(handshake_.destination(), now());
  loop_.adopt(*stream_, shared_from_this());
}

void ProxyConnection::handle_event(Kind kind) {
  if (kind == Kind::kReady) {
    loop_.core().write(*stream_, handshake_.take_early_data(), now());
  }
  const bool answers = kind == Kind::kConfirmed || (handshake_.forwarder() == nullptr &&
                                                    answers_early(kind, handshake_.destination()));
  if (answers && !std::exchange(answered_, true) && !say(handshake_.reply(std::nullopt))) {
    return;
  }
  if (kind == Kind::kReady || kind == Kind::kWritable) {
    upload();
  } else if (kind == Kind::kReadable && answered_) {
    download();
  } else if (kind == Kind::kReadable) {
    refuse(handshake_.reply(loop_.core().ending(*stream_).value_or(Ending::kReset)));
  }
}

// The socket's buffer is empty, so these few bytes fit. A reset is reported only once: if this call
// got it and went on, the next read would show a clean end.
bool ProxyConnection::say(const Bytes& reply) {
  std::error_code error;
  write(reply, error);
  if (error) {
    end(Ending::kReset);
  }
  return !error;
}

void ProxyConnection::refuse(ByteView reply) {
  std::error_code ignored;
  write(reply, ignored);
  // Unread input would turn the close into a reset, which could overtake the reply.
  socket_.read_some(asio::buffer(loop_.scratch().data(), loop_.scratch().size()), ignored);
  socket_.set_option(Socket::linger(false, 0), ignored);
  end(Ending::kReset);
}

void ProxyConnection::upload() {
  client::Client& core = loop_.core();
  const size_t room = uploaded_ ? 0 : std::min(core.writable(*stream_), loop_.scratch().size());
  if (room == 0) {
    return;
  }
  std::error_code error;
  const size_t size = socket_.read_some(asio::buffer(loop_.scratch().data(), room), error);
  if (error == asio::error::eof) {
    uploaded_ = true;
    core.finish(*stream_, now());
    end_if_complete();
  } else if (error && error != asio::error::would_block) {
    end(Ending::kReset);
  } else {
    const ByteView bytes = loop_.scratch().first(size);
    client::HttpForwarder* http = handshake_.forwarder();
    core.write(*stream_, http != nullptr ? http->own_part(bytes) : bytes, now());
    if (!end_if_malformed()) {
      await(Socket::wait_read, awaiting_input_, &ProxyConnection::upload);
    }
  }
}

size_t ProxyConnection::write(ByteView bytes, std::error_code& error) {
  return socket_.write_some(asio::buffer(bytes.data(), bytes.size()), error);
}

void ProxyConnection::pass_answer(client::HttpForwarder& http, std::error_code& error) {
  client::Client& core = loop_.core();
  while (!error) {
    if (!answer_.empty()) {
      answer_.erase(answer_.begin(),
                    answer_.begin() + static_cast<ptrdiff_t>(write(answer_, error)));
    } else if (const ByteView bytes = core.peek(*stream_); !bytes.empty()) {
      answer_ = http.read_answer(bytes);
      core.consume(*stream_, bytes.size());
    } else {
      answer_ = core.ending(*stream_) == Ending::kFinished ? http.read_end() : Bytes();
      if (answer_.empty()) {
        return;
      }
    }
  }
}

bool ProxyConnection::end_if_malformed() {
  const client::HttpForwarder* http = handshake_.forwarder();
  const bool malformed = http != nullptr && !http->error().empty();
  if (malformed) {
    spdlog::warn("reset a connection: {}", http->error());
    end(Ending::kReset);
  }
  return malformed;
}

void ProxyConnection::download() {
  client::Client& core = loop_.core();
  std::error_code error;
  client::HttpForwarder* http = handshake_.forwarder();
  if (http != nullptr) {
    pass_answer(*http, error);
  }
  while (!error && !core.peek(*stream_).empty()) {
    core.consume(*stream_, write(core.peek(*stream_), error));
  }
  if (error == asio::error::would_block) {
    await(Socket::wait_write, awaiting_room_, &ProxyConnection::download);
    return;
  }
  if (end_if_malformed()) {
    return;
  }
  const auto ending = error ? Ending::kReset : core.ending(*stream_);
  if (ending == Ending::kFinished) {
    downloaded_ = true;
    socket_.shutdown(Socket::shutdown_send, error);
    end_if_complete();
  } else if (ending) {
    end(Ending::kReset);
  } else if (http != nullptr && http->has_answered()) {
    socket_.shutdown(Socket::shutdown_send, error);
  }
}

void ProxyConnection::end_if_complete() {
  if (uploaded_ && downloaded_) {
    std::error_code ignored;
    socket_.set_option(Socket::linger(false, 0), ignored);
    end(Ending::kFinished);
  }
}

void ProxyConnection::end(Ending ending) {
  std::error_code ignored;
  socket_.close(ignored);
  deadline_.cancel();
  if (stream_) {
    loop_.core().close(*stream_, ending, now());
    loop_.release(*stream_);
  }
  if (const auto ended = std::exchange(ended_, nullptr)) {
    ended();
  }
}

}  // namespace refract::io
