#include "io/client/proxy_connection.hpp"

#include "io/client/embedder.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

using Kind = client::Event::Kind;
using State = client::ProxyHandshake::State;
using tunnel::Ending;

constexpr Duration kHandshakeTimeout = 30s;
// A refused program may want to send its whole request before it reads the reply.
constexpr Duration kRefusalTimeout = 30s;
constexpr size_t kHandshakeRead = 4096;
// A request is held before its password is known, so few may be long at once.
constexpr size_t kLongRequest = 16 << 10, kMostLongRequests = 128;
// For a program to react to a reply: if that cannot be seen, and at the most.
constexpr Duration kTimeForReply = 200ms, kMostTimeForReply = 5s;
// A program that closes so soon after its request has not given up: it wants no answer.
constexpr Duration kAtOnce = 500ms;
constexpr Duration kReplyLookInterval = 5ms;
// A program that has been redirected, and then sends nothing for so long, has given its upload up.
constexpr Duration kLongestUploadPause = 3s;
constexpr std::string_view kStartOfEveryAnswer = "HTTP/1.";

void close_after(Duration delay, Socket socket) {
  const auto timer = std::make_shared<asio::steady_timer>(socket.get_executor(), delay);
  timer->async_wait([timer, socket = std::move(socket)](std::error_code) mutable {
    std::error_code ignored;
    socket.close(ignored);
  });
}

}  // namespace

ProxyConnection::ProxyConnection(Loop& loop, Socket socket, const std::string& password,
                                 std::function<void()> ended)
    : ServedSocket(std::move(socket)),
      loop_(loop),
      program_(handle_of(this->socket())),
      deadline_(now() + kHandshakeTimeout),
      handshake_(password),
      ended_(std::move(ended)) {}

void ProxyConnection::take_over(client::StreamId stream, const Endpoint& program,
                                const Endpoint& target) {
  stream_ = stream;
  ready_ = true;
  program_.set_other_end(program, target);
  program_.outlast_outages();
  loop_.adopt(stream, shared(this));
  turn();
}

void ProxyConnection::handle_event(Kind kind) {
  if (kind == Kind::kReady && port_) {
    ready_ = true;
    program_.queue(client::ProxyHandshake::association_reply(port_->endpoint()));
    port_->start(*stream_, [weak = std::weak_ptr(shared(this))] {
      if (const auto self = weak.lock()) {
        self->end(Ending::kForbidden);
      }
    });
  } else if (kind == Kind::kReady) {
    program_.queue(handshake_.reply(std::nullopt));
    replied_ = handshake_.is_http_connect() ? std::optional(now()) : std::nullopt;
    program_.refresh();
    look_for_early_close();
    // Where it cannot be seen, its FIN may wait behind its body.
    const bool asks = awaits_answer() && !program_.insight().unread && program_.backlog() > 0;
    if (asks) {
      ask_if_there();
    }
    doubted_until_ = now() + (asks ? kTimeForReply : 0s);
  }
  turn();
}

size_t ProxyConnection::unsent_upload() const {
  if (!stream_ || port_) {
    return 0;
  }
  // One that is still opening has at least its request to send.
  const size_t unsent = (ready_ ? loop_.router().unacknowledged(*stream_) : 1) + program_.backlog();
  if (unsent == 0 || !(has_finished() || program_.broken())) {
    return 0;
  }
  const tunnel::Connection::Insight program = program_.insight();
  return program.unread && !program.closed ? 0 : unsent;
}

void ProxyConnection::handle_news() {
  turn();
  loop_.settle();
}

void ProxyConnection::turn() {
  if (!completes([this] { advance(); }) && socket().is_open()) {
    end(Ending::kReset);
  }
}

void ProxyConnection::advance() {
  program_.refresh();
  if (refused_) {
    discard();
  } else if (!stream_) {
    shake_hands();
  } else if (ready_ && port_) {
    tend_association();
  } else if (ready_) {
    carry();
  } else {
    await_stream();
  }
  if (socket().is_open()) {
    await_news();
  }
}

void ProxyConnection::shake_hands() {
  const MutableBytes buffer = loop_.scratch().first(kHandshakeRead);
  const ByteView input = buffer.first(program_.read(buffer));
  set_request_size(request_size_ + input.size());
  if (loop_.long_requests() > kMostLongRequests) {
    end(Ending::kReset);
    return;
  }
  handshake_.handle_input(input);
  const Bytes output = handshake_.poll_output();
  if (handshake_.state() == State::kFailed) {
    log_warning("refused a program's request: {}", handshake_.error());
    refuse(output);
    return;
  }
  program_.queue(output);
  if (handshake_.state() == State::kDone && !program_.broken()) {
    if (handshake_.destination().is_association() && !open_port()) {
      refuse(handshake_.reply(Ending::kOverLimit));
      return;
    }
    set_request_size(0);
    requested_ = now() - os::time_since_input(handle_of(socket()));
    stream_ = loop_.router().open(entrance_, handshake_.destination(), now());
    loop_.adopt(*stream_, shared(this));
    look_for_early_close();
  } else if (program_.ended() || program_.broken() || now() >= deadline_) {
    end(Ending::kReset);
  }
}

void ProxyConnection::set_request_size(size_t bytes) {
  loop_.long_requests() -= std::exchange(request_size_, bytes) > kLongRequest ? 1 : 0;
  loop_.long_requests() += bytes > kLongRequest ? 1 : 0;
}

void ProxyConnection::await_stream() {
  look_for_early_close();
  // Behind a forwarder such as ssh, a close takes several bytes and round trips to show.
  const bool is_due = doubted_until_ ? now() >= *doubted_until_ : sent_ahead_ == 0;
  const bool asks =
      is_due && sent_ahead_ < kStartOfEveryAnswer.size() && awaits_answer() && has_finished();
  if (asks) {
    ask_if_there();
    look_for_early_close();
    if (doubted_until_) {
      doubted_until_ = now() + kTimeForReply;
    }
  }
  if (program_.broken() && !wants_no_answer_) {
    end(Ending::kReset);
  } else if (doubted_until_) {
    is_due && !asks ? begin() : wake_by(*doubted_until_);
  } else if (const auto failure = loop_.router().ending(*stream_)) {
    refuse(handshake_.reply(failure));
  }
}

// Where a program cannot be seen, its close shows as a reset behind its FIN, once it is asked.
void ProxyConnection::look_for_early_close() {
  if (!awaits_answer() || now() > requested_ + kAtOnce) {
    return;
  }
  wants_no_answer_ = has_finished() && (program_.insight().closed || program_.broken());
  wake_by(now() + kAtOnce / 5);
}

bool ProxyConnection::has_finished() const {
  return program_.has_finished() || program_.insight().finished;
}

// A program that has given up may have asked again, so its request must not go out late. Its close
// looks like a half-close, but answers any byte with a reset.
void ProxyConnection::ask_if_there() {
  program_.queue(as_bytes(kStartOfEveryAnswer).subspan(sent_ahead_++, 1));
  program_.refresh();
}

void ProxyConnection::begin() {
  ready_ = true;
  loop_.router().write(*stream_, handshake_.take_early_data(), now());
  carry();
}

void ProxyConnection::answer(ByteView bytes) {
  if (!bytes.empty()) {
    program_.queue(bytes.subspan(std::exchange(sent_ahead_, 0)));
  }
}

bool ProxyConnection::open_port() {
  ports_permit_ = loop_.router().descriptors().take();
  if (!ports_permit_) {
    return false;
  }
  try {
    port_ = std::make_shared<DatagramPort>(loop_, socket(), entrance_, handshake_.datagram_source(),
                                           handshake_.has_password());
  } catch (const std::system_error& error) {
    log_warning("cannot open a UDP port for a program: {}", error.what());
  }
  return port_ != nullptr;
}

void ProxyConnection::tend_association() {
  port_->deliver();
  if (program_.readable()) {
    program_.read(loop_.scratch());
  }
  if (program_.ended() || program_.broken() || loop_.router().ending(*stream_) ||
      !loop_.router().peek(*stream_).empty()) {
    end(Ending::kReset);
  }
}

void ProxyConnection::carry() {
  upload();
  if (client::HttpForwarder* http = handshake_.forwarder()) {
    forward_http(*http);
    if (http->has_refused()) {
      refuse({});
      return;
    }
  } else {
    download();
  }
  if (const auto ending = loop_.router().advance(*stream_, end_, program_, now())) {
    end(*ending);
  }
}

void ProxyConnection::upload() {
  Router& router = loop_.router();
  const size_t room = program_.readable() ? router.writable(*stream_) : 0;
  if (room == 0) {
    return;
  }
  const MutableBytes buffer = loop_.scratch().first(std::min(room, loop_.scratch().size()));
  const ByteView bytes = buffer.first(program_.read(buffer));
  if (client::HttpForwarder* http = handshake_.forwarder(); !bytes.empty()) {
    replied_.reset();
    upload_due_ = kNever;
    router.write(*stream_, http != nullptr ? http->own_part(bytes) : bytes, now());
  }
}

// Java and Python read the reply to CONNECT through a buffer, and drop what else is in it.
void ProxyConnection::download() {
  if (replied_ && !loop_.router().peek(*stream_).empty()) {
    const auto unread = program_.insight().unread;
    const bool has_read = unread == 0 && program_.undelivered() == 0;
    if (!has_read && now() < *replied_ + (unread ? kMostTimeForReply : kTimeForReply)) {
      wake_by(now() + kReplyLookInterval);
      return;
    }
    replied_.reset();
  }
  program_.drain([&] { return loop_.router().peek(*stream_); },
                 [&](size_t count) { loop_.router().consume(*stream_, count); });
}

void ProxyConnection::forward_http(client::HttpForwarder& http) {
  Router& router = loop_.router();
  for (ByteView bytes; !program_.has_queue() && !(bytes = router.peek(*stream_)).empty();) {
    answer(http.read_answer(bytes));
    router.consume(*stream_, bytes.size());
  }
  answer(http.read_answer({}));
  if (const auto ending = router.ending(*stream_)) {
    answer(ending == Ending::kFinished ? http.read_end(sent_ahead_ > 0)
                                       : http.read_failure(*ending));
  }
  // Behind unread bytes a program's silence shows only once they have all been sent, which can take
  // minutes. That wait is only for an upload that the site has accepted.
  const bool is_backed_up = program_.readable() && router.writable(*stream_) == 0;
  if (http.may_wait_in_vain() && is_backed_up && !http.has_accepted_body()) {
    answer(http.stop_waiting());
  } else if (http.may_wait_in_vain() && !program_.readable()) {
    upload_due_ = std::min(upload_due_, now() + kLongestUploadPause);
    now() >= upload_due_ ? answer(http.stop_waiting()) : wake_by(upload_due_);
  }
  if (http.is_malformed() && !std::exchange(malformed_, true)) {
    log_warning("reset a connection: the chunks of a program's HTTP request are malformed");
    end_.cut();
  }
}

void ProxyConnection::await_news() {
  Router& router = loop_.router();
  await(program_, {.input = !stream_ || (ready_ && router.writable(*stream_) > 0),
                   .room = ready_ && !replied_ && !router.peek(*stream_).empty(),
                   .look = stream_ ? end_.next_look() : deadline_});
}

void ProxyConnection::refuse(ByteView reply) {
  release(Ending::kReset);
  ready_ = false;
  refused_ = true;
  deadline_ = now() + kRefusalTimeout;
  answer(reply);
  program_.finish();
  program_.close();
  discard();
}

// Unread input would turn the close into a reset, which could overtake the reply.
void ProxyConnection::discard() {
  program_.read(loop_.scratch());
  if (program_.ended() || program_.broken() || now() >= deadline_) {
    end(Ending::kReset);
  }
}

void ProxyConnection::release(Ending ending) {
  if (port_) {
    port_->close();
  }
  if (const auto stream = std::exchange(stream_, std::nullopt)) {
    loop_.router().close(*stream, ending, now());
    loop_.release(*stream);
  }
}

void ProxyConnection::end(Ending ending) {
  if (ending == Ending::kReset && ready_ && !program_.broken() && program_.time_to_read() > 0s) {
    close_after(program_.time_to_read(), std::move(socket()));
  }
  hang_up();
  set_request_size(0);
  release(ending);
  if (const auto ended = std::exchange(ended_, nullptr)) {
    ended();
  }
}

}  // namespace refract::io
