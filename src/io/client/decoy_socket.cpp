#include "io/client/decoy_socket.hpp"

#include <asio/post.hpp>
#include <cerrno>

#include "io/client/embedder.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract::io {
namespace {

// Bytes whose timestamp is older than this when we wake have lain behind a lost segment. No program
// could read them before that came.
constexpr Duration kLongestWakeUp = 5ms;
// Taps keep the flow of a client that has fallen silent for over twice as long.
constexpr Duration kLongestSleep = 1min;
// Sooner than a network comes back after a sleep, and so before the kernel can try again.
constexpr Duration kSleepWatch = 500ms;

// Also says when the bytes reached the kernel. A visit's gaps count from there, and already hold
// the time that a program takes to wake up and work through earlier records.
std::pair<size_t, Instant> receive(Socket& socket, MutableBytes buffer, Instant woke,
                                   std::error_code& error) {
  Duration age{};
  const ptrdiff_t size = os::receive_stamped(handle_of(socket), buffer, age);
  if (size <= 0) {
    error = std::make_error_code(size < 0 ? std::errc(errno) : std::errc::not_connected);
    return {0, now()};
  }
  const Instant arrived = now() - std::max<Duration>(age, 0s);
  return {size, arrived < woke - kLongestWakeUp ? woke : arrived};
}

// When the SYN-ACK came, by the kernel's measure of the round trip. The gap before the hello counts
// from there, and already holds a program's wake-up.
Instant answered_at(Socket& socket, Instant asked) {
  const auto round_trip = os::handshake_round_trip(handle_of(socket));
  return round_trip ? std::min(now(), asked + *round_trip) : now();
}

// At its worst: segments that fit IPv6's least MTU, and an ACK for each.
void reckon(os::Traffic& traffic, size_t bytes) {
  constexpr size_t kLeastSegment = 1208;
  traffic.segments += 2 * ((bytes + kLeastSegment - 1) / kLeastSegment);
  traffic.payload += bytes;
}

uint64_t wire_bytes(const os::Traffic& traffic, const Endpoint& peer, bool is_connected) {
  // They pass once the socket is gone: a FIN each way, the server's last records, and the answers.
  constexpr uint64_t kClosingSegments = 8;
  // With TCP's timestamps.
  const uint64_t header = peer.address.is_v4() ? 52 : 72;
  return traffic.payload + header * (traffic.segments + (is_connected ? kClosingSegments : 0));
}

bool has_failed(Socket& socket) {
  return !socket.is_open() || (os::readiness(handle_of(socket)) & os::kClosed) != 0;
}

// The port is left to connect(), since bind() draws others and a censor could see that.
bool bind_address(Socket& socket, const IpAddress& address) {
  std::error_code error;
  os::leave_port_to_connect(handle_of(socket));
  socket.bind(to_asio({address, 0}), error);
  return !error;
}

}  // namespace

DecoySocket::DecoySocket(asio::io_context& io, Loop& loop, client::SocketId id,
                         const Endpoint& decoy)
    : loop_(loop),
      id_(id),
      socket_(io),
      pause_(io),
      sleep_watch_(io),
      awake_at_(os::time_since_boot()),
      decoy_(decoy) {}

void DecoySocket::connect(std::span<const IpAddress> sources,
                          std::function<void(const IpAddress&)> connected) {
  const auto source = std::ranges::find(sources, decoy_.address.is_v4(), &IpAddress::is_v4);
  const bool is_open = open_outward(socket_, to_asio(decoy_).protocol());
  if (is_open && loop_.core().connects_as_browser()) {
    os::prepare_as_browser(handle_of(socket_));
  }
  // Unbound, a flow of the other family could leave by a link that the user means to avoid.
  if (!is_open || (source == sources.end() ? !sources.empty() : !bind_address(socket_, *source))) {
    asio::post(socket_.get_executor(), [this, self = shared_from_this()] {
      loop_.core().handle_closed(id_, now());
      loop_.settle();
    });
    return;
  }
  socket_.async_connect(to_asio(decoy_), [this, self = shared_from_this(),
                                          connected = std::move(connected)](std::error_code error) {
    const Instant at = error ? now() : answered_at(socket_, asked_);
    if (!error) {
      local_ = from_asio(socket_.local_endpoint(error));
    }
    if (error) {
      loop_.core().handle_closed(id_, at);
    } else {
      socket_.set_option(asio::ip::tcp::no_delay(true), error);
      os::stamp_arrivals(handle_of(socket_));
      socket_.non_blocking(true, error);
      constexpr uint64_t kHandshake = 3;
      reckoned_.segments = kHandshake;
      connected(local_->address);
      await_data();
      loop_.core().handle_connected(id_, at);
    }
    loop_.settle();
  });
  asked_ = now();
  watch_for_sleep();
}

// All sockets look at the same instants, so the program wakes only once for them.
void DecoySocket::watch_for_sleep() {
  sleep_watch_.expires_at(Instant((now().time_since_epoch() / kSleepWatch + 1) * kSleepWatch));
  sleep_watch_.async_wait([this, alive = weak_from_this()](std::error_code) {
    if (!alive.expired()) {
      drop_if_slept();
      watch_for_sleep();
    }
  });
}

// The taps may have forgotten the flow, and any segment but a reset would then draw the decoy's
// answer (P1). The core hears of it by way of read().
void DecoySocket::drop_if_slept() {
  const Duration before = std::exchange(awake_at_, os::time_since_boot());
  if (awake_at_ - before > kLongestSleep && socket_.is_open()) {
    std::error_code ignored;
    os::mute(handle_of(socket_));
    socket_.set_option(Socket::linger(true, 0), ignored);
    socket_.close(ignored);
  }
}

void DecoySocket::await_data() {
  socket_.async_wait(Socket::wait_read, [this, self = shared_from_this()](std::error_code) {
    if (closing_) {
      return;
    }
    woke_ = now();
    if (const Duration late = loop_.core().draw_wake_up(id_); late > 0ns) {
      pause_reading(now() + late);
    } else {
      read();
      loop_.settle();
    }
  });
}

void DecoySocket::pause_reading(Instant until) {
  pause_.expires_at(until);
  pause_.async_wait([this, self = shared_from_this()](std::error_code) {
    loop_.core().handle_timer(now());
    read();
    loop_.settle();
  });
}

void DecoySocket::read() {
  // A few records a turn, so that no other flow's timer waits long.
  constexpr int kReadsPerTurn = 8;
  drop_if_slept();
  client::Client& core = loop_.core();
  std::error_code error;
  for (int reads = 0; reads < kReadsPerTurn && !error && !closing_; ++reads) {
    if (const auto until = core.busy_until(id_)) {
      pause_reading(*until);
      return;
    }
    const MutableBytes buffer = loop_.scratch().first(core.read_size(id_));
    const auto [size, arrived] = receive(socket_, buffer, woke_, error);
    if (size > 0) {
      reckon(reckoned_, size);
      core.handle_data(id_, buffer.first(size), arrived);
    }
    if (size < buffer.size()) {
      break;
    }
  }
  if (error && error != std::errc::resource_unavailable_try_again) {
    core.handle_closed(id_, now());
  } else if (!closing_) {
    await_data();
  }
}

// A connection that has failed stays full; the failure reaches the core by way of read().
bool DecoySocket::send(ByteView bytes) {
  drop_if_slept();
  if (queued_.empty()) {
    std::error_code error;
    const size_t size = socket_.write_some(asio::buffer(bytes.data(), bytes.size()), error);
    reckon(reckoned_, size);
    bytes = bytes.subspan(size);
    if (bytes.empty()) {
      return true;
    }
    await_room();
  }
  append(queued_, bytes);
  return false;
}

bool DecoySocket::is_writable() {
  if ((os::readiness(handle_of(socket_)) & (os::kWritable | os::kError | os::kClosed)) ==
      os::kWritable) {
    return true;
  }
  await_room();
  return false;
}

void DecoySocket::await_room() {
  socket_.async_wait(Socket::wait_write, [this, self = shared_from_this()](std::error_code) {
    const bool is_drained = !has_failed(socket_) && send(std::exchange(queued_, {}));
    if (closing_) {
      close(false);
    } else if (is_drained) {
      loop_.core().handle_drained(id_, now());
      loop_.settle();
    }
  });
}

void DecoySocket::report_traffic() {
  if (socket_.is_open() && !closing_) {
    const os::Traffic counted = os::traffic(handle_of(socket_));
    loop_.core().handle_measured(
        id_, wire_bytes(counted.segments > 0 ? counted : reckoned_, decoy_, local_.has_value()));
  }
}

void DecoySocket::close(bool reset) {
  report_traffic();
  drop_if_slept();
  closing_ = true;
  std::error_code ignored;
  if (reset) {
    socket_.set_option(Socket::linger(true, 0), ignored);
  }
  const bool drops_rest = reset || has_failed(socket_);
  if (drops_rest && local_ && socket_.is_open()) {
    loop_.core().handle_unsent(os::unsent_bytes(handle_of(socket_)) + queued_.size());
  }
  if (drops_rest || queued_.empty()) {
    socket_.close(ignored);
  }
}

}  // namespace refract::io
