#include "relay/tunnels/stream.hpp"

#include "relay/tunnels/session.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

constexpr size_t kLongestTurn = 64 << 10;
constexpr size_t kFastWindow = 512 << 10;
constexpr size_t kMostAssociations = 64;

Ending ending_of(Dialer::State failure) {
  switch (failure) {
    case Dialer::State::kForbidden:
      return Ending::kForbidden;
    case Dialer::State::kUnknownName:
      return Ending::kUnknownHost;
    case Dialer::State::kRefused:
      return Ending::kRefused;
    case Dialer::State::kUnreachable:
      return Ending::kUnreachable;
    case Dialer::State::kCutOff:
      return Ending::kTunnelLost;
    default:
      return Ending::kOverLimit;
  }
}

}  // namespace

Stream::Stream(Context& context, Session& session, tunnel::StreamId id)
    : Timed(context.timers),
      context_(context),
      session_(session),
      tunnel_(*session.tunnel()),
      id_(id),
      claim_(context.egress.spare_sockets(), session.id()) {}

void Stream::handle_socket(Instant now) { session_.poke(*this, now); }

size_t Stream::move(size_t most, Instant now) {
  ready_ = false;
  if (!socket_ && tunnel_.destination(id_).is_association()) {
    tend_association(now);
    return 0;
  }
  if (!socket_) {
    dial(now);
  }
  if (!socket_) {
    return 0;
  }
  most = std::min(most, kLongestTurn);
  const size_t uploaded = upload(most);
  const size_t downloaded = download(most, now);
  if (uploaded == most) {
    session_.poke(*this, now);
  }
  if (const auto ending = end_.advance(tunnel_, id_, *socket_, session_.deserted(now), now)) {
    close(*ending);
  }
  wake_at(end_.next_look());
  return uploaded + downloaded;
}

void Stream::dial(Instant now) {
  if (tunnel_.ending(id_).value_or(Ending::kFinished) != Ending::kFinished) {
    close(Ending::kReset);
    return;
  }
  if (!dialer_) {
    const tunnel::Destination& to = tunnel_.destination(id_);
    Socket::Listener& listener = *this;
    dialer_ = std::make_unique<Dialer>(context_.egress, context_.policy, claim_, context_.timers,
                                       listener);
    dialer_->dial(to.host, to.port, now);
  }
  const Dialer::State state = context_.uplink.advance(*dialer_, now);
  if (state == Dialer::State::kOpen) {
    socket_ = dialer_->take_socket();
    dialer_.reset();
    tunnel_.confirm(id_);
  } else if (state == Dialer::State::kDialing) {
    wake_at(Uplink::next_look(*dialer_, now));
  } else {
    context_.stats.own_failures += state == Dialer::State::kOwnFailure ? 1 : 0;
    close(ending_of(state));
  }
}

void Stream::tend_association(Instant now) {
  if (tunnel_.ending(id_) || !tunnel_.peek(id_).empty()) {
    close(Ending::kReset);
  } else if (session_.deserted(now) || context_.egress.is_behind_unnamed_nat()) {
    close(Ending::kTunnelLost);
  } else if (!pump_ && session_.associations() >= kMostAssociations) {
    close(Ending::kOverLimit);
  } else if (!pump_) {
    pump_ = std::make_unique<DatagramPump>(context_, session_, id_, claim_);
    tunnel_.confirm(id_);
  }
}

size_t Stream::upload(size_t most) {
  size_t moved = 0;
  for (ByteView data; moved < most && !(data = tunnel_.peek(id_)).empty();) {
    data = data.first(std::min(data.size(), most - moved));
    const size_t taken = socket_->write(data);
    tunnel_.consume(id_, taken);
    moved += taken;
    if (taken < data.size()) {
      break;
    }
  }
  return moved;
}

size_t Stream::download(size_t most, Instant now) {
  const size_t room = socket_->readable() ? std::min(tunnel_.writable(id_), most) : 0;
  if (room == 0) {
    return 0;
  }
  // The kernel would hold megabytes more. A fast stream's buffer is left to its own tuning.
  const size_t window = tunnel_.read_ahead(id_).limit() / 4;
  if ((window < kFastWindow || window_ > 0) && std::exchange(window_, window) != window) {
    socket_->limit_window(window);
  }
  const size_t count =
      tunnel_.write(id_, room, [&](auto rooms) { return socket_->scatter(rooms); });
  if (count > 0) {
    context_.uplink.note_bytes(now);
  }
  if (socket_->readable()) {
    session_.poke(*this, now);
  }
  return count;
}

void Stream::close(Ending ending) {
  tunnel_.close(id_, ending);
  closed_ = true;
}

}  // namespace refract::relay
