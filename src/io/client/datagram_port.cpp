#include "io/client/datagram_port.hpp"

#include "client/proxy/socks_datagram.hpp"
#include "io/client/embedder.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

// More than any header, so a datagram that was cut to fit the buffer still counts as too long.
constexpr size_t kHeaderRoom = 512;

}  // namespace

DatagramPort::DatagramPort(Loop& loop, Socket& control, device::Entrance entrance,
                           uint16_t program_port, bool has_password)
    : loop_(loop),
      entrance_(entrance),
      socket_(control.get_executor()),
      endpoint_(from_asio(control.local_endpoint())),
      // By way of Endpoint, an IPv4 address that a listener for IPv6 has mapped is plain again.
      program_(to_asio(from_asio(control.remote_endpoint())).address(), program_port),
      buffer_(tunnel::kLongestDatagram + kHeaderRoom),
      has_password_(has_password) {
  open_private(socket_, program_.protocol());
  socket_.bind({to_asio(endpoint_).address(), 0});
  socket_.non_blocking(true);
  endpoint_.port = socket_.local_endpoint().port();
  if (program_port == 0 && os::account_of(os::Transport::kUdp, endpoint_, endpoint_)) {
    account_ = os::account_of(os::Transport::kTcp, from_asio(control.remote_endpoint()),
                              from_asio(control.local_endpoint()));
  }
}

void DatagramPort::start(client::StreamId association, std::function<void()> give_up) {
  association_ = association;
  give_up_ = std::move(give_up);
  await_datagram();
}

// An error concerns one datagram. Windows reports here that an earlier one found no socket.
void DatagramPort::await_datagram() {
  socket_.async_receive_from(asio::buffer(buffer_), sender_,
                             [this, self = shared_from_this()](std::error_code error, size_t size) {
                               if (socket_.is_open() && !error && !completes([&] {
                                     handle_datagram(ByteView(buffer_).first(size));
                                   })) {
                                 give_up_();
                               }
                               if (socket_.is_open()) {
                                 await_datagram();
                               }
                               loop_.settle();
                             });
}

DatagramPort::Sender DatagramPort::identify_sender() const {
  if (program_.port() != 0 || sender_.address() != program_.address()) {
    return sender_ == program_ ? Sender::kProgram : Sender::kStranger;
  }
  if (!account_) {
    return Sender::kProgram;
  }
  const asio::ip::tcp::endpoint sender(sender_.address(), sender_.port());
  const auto account = os::account_of(os::Transport::kUdp, from_asio(sender), endpoint_);
  return !account ? Sender::kGone : account == account_ ? Sender::kProgram : Sender::kStranger;
}

// A socket that has closed may have been anybody's, but with no password anybody may send.
void DatagramPort::handle_datagram(ByteView bytes) {
  const Sender sender = identify_sender();
  if (sender == Sender::kStranger || (sender == Sender::kGone && has_password_)) {
    complain("it came from another socket than the association's");
    return;
  }
  const auto datagram = client::SocksDatagram::parse(bytes);
  if (!datagram) {
    complain("its SOCKS5 header is malformed, or marks a fragment");
    return;
  }
  if (sender == Sender::kProgram) {
    program_ = sender_;
  }
  if (!loop_.router().admits(entrance_, datagram->peer.host)) {
    return;
  }
  const auto refusal =
      loop_.router().send_datagram(association_, datagram->peer, datagram->payload, now());
  if (!refusal) {
    has_carried_ = true;
  } else if (refusal == client::DatagramRefusal::kTooLong) {
    complain(fmt::format("it has over {} bytes", tunnel::kLongestDatagram));
  } else {
    complain("QUIC is not carried, since TCP is faster here");
    // SOCKS5 can refuse a datagram only by ending its association, which a call may be sharing.
    if (!has_carried_) {
      give_up_();
    }
  }
}

void DatagramPort::complain(std::string_view why) {
  if (!std::exchange(has_complained_, true)) {
    log_warning("refused a program's datagram: {}", why);
  }
}

void DatagramPort::deliver() {
  while (const auto datagram = loop_.router().poll_datagram(association_)) {
    const Bytes bytes = client::SocksDatagram{datagram->peer, datagram->payload}.encode();
    std::error_code dropped;
    socket_.send_to(asio::buffer(bytes), program_, 0, dropped);
  }
}

void DatagramPort::close() {
  std::error_code ignored;
  socket_.close(ignored);
}

}  // namespace refract::io
