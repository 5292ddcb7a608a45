#include "relay/tunnels/stream.hpp"

#include "relay/tunnels/session.hpp"

namespace refract::relay {
namespace {

using tunnel::Ending;

constexpr size_t kLongestTurn = 64 << 10;
constexpr size_t kMostAssociations = 64;
constexpr Duration kTimeToAnswer = 2s;
constexpr Duration kLookAtVerdict = 20ms;
// A server gives up a reader that has not taken a third of its send buffer in a minute. That buffer
// grows with ours, up to 4 MB. So a stream that waits its turn takes a quarter of ours this often.
constexpr Duration kTrickleInterval = 5s;
constexpr size_t kLargestTrickle = 160 << 10;

Ending ending_of(Dialer::State failure, const Dialer& dialer) {
  switch (failure) {
    case Dialer::State::kForbidden:
      return Ending::kForbidden;
    case Dialer::State::kUnknownName:
    case Dialer::State::kUnresolved:
      return Ending::kUnknownHost;
    case Dialer::State::kRefused:
      return Ending::kRefused;
    case Dialer::State::kUnreachable:
      return Ending::kUnreachable;
    case Dialer::State::kCutOff:
      return Ending::kTunnelLost;
    default:
      return dialer.lacks_addresses() ? Ending::kNoResolver
             : dialer.lacked_port()   ? Ending::kNoPort
                                      : Ending::kOverLimit;
  }
}

}  // namespace

Stream::Stream(Context& context, Session& session, tunnel::StreamId id, Instant now)
    : Timed(context.timers),
      context_(context),
      session_(session),
      tunnel_(*session.tunnel()),
      id_(id),
      opened_(now),
      claim_(context.egress.spare_sockets(), session.id()),
      lease_(context.egress.leases()) {}

// Bytes show that the way out works when they arrive, which may be long before they are read.
void Stream::handle_socket(Instant now) {
  if (way_out_ && socket_->readable() && !socket_->broken()) {
    way_out_->note_life(family_, now);
  }
  session_.poke(*this, now);
}

void Stream::handle_timer(Instant now) { session_.poke(*this, now); }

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
  if (session_.deserted(now, opened_) && may_fail_at_client()) {
    close(Ending::kReset);
    return 0;
  }
  socket_->tend(now);
  // Some sites and firewalls answer no keep-alive, and some sites have gone.
  if (socket_->waiting_since() <= now - kTimeToAnswer &&
      context_.uplink.has_connected(family_, now - kTimeToAnswer, now)) {
    socket_->stop_waiting();
  }
  most = std::min(most, kLongestTurn);
  const size_t uploaded = upload(most);
  const size_t downloaded = download(most, now);
  trickle(now);
  if (uploaded == most) {
    session_.poke(*this, now);
  }
  if (session_.deserted(now, opened_) || tunnel_.was_given_up(id_)) {
    end_.note_client_gone();
  }
  if (const auto ending =
          end_.advance(tunnel_, id_, *socket_, session_.deserted(now, opened_), now)) {
    close(*ending);
  }
  wake_at(std::min({end_.next_look(), next_trickle_, socket_->next_tending()}));
  if (uploaded > 0 || lease_.is_held()) {
    renew_lease(now);
  }
  // The stream waits for the way out, as TCP does. What it hears only helps to judge new ones.
  if (const auto heard = way_out_->take_doubt() ? socket_->ask_for_life(now) : std::nullopt) {
    way_out_->note_life(family_, *heard);
  }
  return uploaded + downloaded;
}

// A client that is out of touch is about to reset its programs, and no byte may follow an error.
// A program that has closed gets none, so its upload goes on. One that has finished sending is
// taken for closed, unless the client has seen it wait.
bool Stream::may_fail_at_client() const {
  return !tunnel_.peer_has_left() && !tunnel_.program_has_gone(id_) && !tunnel_.failing(id_) &&
         (!tunnel_.received_whole(id_) || (tunnel_.program_waits(id_) && undelivered() > 0));
}

// In whole seconds, so that it seldom changes.
void Stream::renew_lease(Instant now) {
  if (!closed_ && may_fail_at_client() && socket_->undelivered() > 0) {
    lease_.set(std::chrono::floor<std::chrono::seconds>(session_.desertion(opened_)));
    wake_by(now + 1s);
  } else {
    lease_.set(kNever);
  }
}

bool Stream::take_departure() {
  if (delivered_ || !socket_ || !(tunnel_.program_has_gone(id_) || tunnel_.failing(id_))) {
    return false;
  }
  has_stalled();
  return true;
}

// A stream that waits for the relay's own way out is no fault of its destination's.
bool Stream::has_stalled() {
  const uint64_t delivered = tunnel_.consumed(id_) - socket_->undelivered();
  return std::exchange(delivered_, delivered) == delivered && undelivered() > 0 &&
         !context_.uplink.is_cut_off(family_);
}

void Stream::confirm(Instant now) {
  way_out_.emplace(context_.uplink, family_, [this](Instant at) { wake_at(at); }, now);
  tunnel_.confirm(id_);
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
  const Dialer::State state = context_.uplink.advance(*dialer_, session_.started(), now);
  if (state == Dialer::State::kOpen) {
    socket_ = dialer_->take_socket();
    server_ = dialer_->take_server();
    family_ = dialer_->way();
    dialer_.reset();
    confirm(now);
  } else if (state == Dialer::State::kDialing) {
    wake_at(Uplink::next_look(*dialer_, now));
  } else {
    context_.stats.own_failures += state == Dialer::State::kOwnFailure ? 1 : 0;
    close(ending_of(state, *dialer_));
  }
}

void Stream::tend_association(Instant now) {
  if (tunnel_.ending(id_) || !tunnel_.peek(id_).empty()) {
    close(Ending::kReset);
  } else if (session_.deserted(now, opened_) || context_.egress.is_behind_unnamed_nat()) {
    close(Ending::kTunnelLost);
  } else if (!pump_) {
    open_association(now);
  }
}

void Stream::open_association(Instant now) {
  const Uplink::Verdict verdict = context_.uplink.judge_way_out(session_.started(), now);
  if (verdict == Uplink::Verdict::kUnknown) {
    wake_at(now + kLookAtVerdict);
  } else if (verdict == Uplink::Verdict::kDead) {
    close(Ending::kTunnelLost);
  } else if (session_.associations() >= kMostAssociations || !claim_.may_take_port()) {
    close(Ending::kOverLimit);
  } else {
    confirm(now);
    pump_ = std::make_unique<DatagramPump>(context_, session_, id_, claim_, *way_out_);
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
  socket_->widen_for(tunnel_.read_ahead(id_).starved_rate());
  const size_t count =
      tunnel_.write(id_, room, [&](auto rooms) { return socket_->scatter(rooms); });
  if (socket_->readable()) {
    session_.poke(*this, now);
  }
  return count;
}

void Stream::trickle(Instant now) {
  if (!session_.has_small_seat() || !socket_->readable() || socket_->has_finished() ||
      tunnel_.writable(id_) > 0) {
    next_trickle_ = kNever;
    return;
  }
  if (now >= next_trickle_) {
    next_trickle_ = kNever;
    if (const size_t size = std::min(socket_->backlog() / 4, kLargestTrickle);
        size > 0 && !tunnel_.is_sealed(id_) && session_.may_overdraw(size)) {
      context_.stats.useful_bytes +=
          tunnel_.write(id_, size, [&](auto rooms) { return socket_->scatter(rooms); });
    }
  }
  next_trickle_ = std::min(next_trickle_, now + kTrickleInterval);
}

void Stream::close(Ending ending) {
  if (ending == Ending::kTunnelLost) {
    session_.note_sent_away();
  }
  tunnel_.close(id_, ending);
  closed_ = true;
}

}  // namespace refract::relay
