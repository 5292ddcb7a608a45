#include "io/client/direct_stream.hpp"

#include <asio/post.hpp>

#include "io/client/embedder.hpp"
#include "io/client/loop.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract::io {
namespace {

using Kind = client::Event::Kind;
using tunnel::Ending;

constexpr Duration kTimeForAnAddress = 4s, kTimeForTheLast = 30s;

}  // namespace

void DirectStream::refuse(const tunnel::Destination& site, Ending why) {
  id_ = tunnel_.near_end().open(site).value();
  tunnel_.exchange(now());
  asio::post(socket().get_executor(), [self = shared(this), why] { self->try_next(why); });
}

void DirectStream::dial(const tunnel::Destination& site, const device::DirectRules& rules,
                        Descriptors::Permit permit) {
  if (!permit) {
    refuse(site, Ending::kOverLimit);
    return;
  }
  id_ = tunnel_.near_end().open(site).value();
  tunnel_.exchange(now());
  permit_ = std::move(permit);
  look_up_direct(socket().get_executor(), rules, site,
                 [self = shared(this)](const Addresses& found) {
                   self->untried_.assign(found.rbegin(), found.rend());
                   self->try_next(Ending::kUnknownHost);
                 });
}

void DirectStream::try_next(Ending otherwise) {
  if (untried_.empty() || !notify_) {
    leave_site(otherwise);
    handle_news();
    return;
  }
  hang_up();
  if (!open_outward(socket(), untried_.back().protocol())) {
    untried_.pop_back();
    try_next(was_refused_ ? Ending::kRefused : Ending::kUnreachable);
    return;
  }
  os::prepare_stream(handle_of(socket()));
  socket().async_connect(untried_.back(), [this, self = shared(this)](std::error_code error) {
    dial_timer_.cancel();
    // A site that accepts and resets at once may have sent bytes in between.
    const bool was_reset =
        error == asio::error::connection_reset || error == asio::error::broken_pipe;
    if ((error && !was_reset) || !socket().is_open()) {
      was_refused_ |= error == asio::error::connection_refused;
      try_next(was_refused_ ? Ending::kRefused : Ending::kUnreachable);
      return;
    }
    site_.emplace(handle_of(socket()));
    if (was_reset) {
      site_->break_off(ECONNRESET);
    }
    // By itself, since an error would take its place.
    tunnel_.far_end().confirm(id_);
    tunnel_.exchange(now());
    handle_news();
  });
  untried_.pop_back();
  dial_timer_.expires_after(untried_.empty() ? kTimeForTheLast : kTimeForAnAddress);
  dial_timer_.async_wait(
      [this, self = shared(this), left = untried_.size()](std::error_code error) {
        if (!error && !site_ && left == untried_.size()) {
          hang_up();
        }
      });
}

std::optional<Ending> DirectStream::advance(tunnel::StreamEnd& end, ProgramSocket& program,
                                            Instant now) {
  tunnel::Tunnel& tunnel = tunnel_.near_end();
  const auto ending = end.advance(tunnel, id_, program, false, now);
  tunnel_.exchange(now);
  if (tunnel.has_news() || tunnel_.far_end().has_news()) {
    wake_by(now);
  }
  return ending;
}

void DirectStream::close(Ending ending) {
  notify_ = nullptr;
  tunnel_.near_end().close(id_, ending);
  site_ ? wake_by(now()) : hang_up();
}

void DirectStream::handle_news() {
  if (socket().is_open()) {
    serve_site();
  }
  while (const auto event = tunnel_.near_end().poll_event()) {
    // A copy, since the owner may close the stream.
    const Notify notify = notify_;
    notify(event->kind == tunnel::Event::Kind::kConfirmed ? Kind::kReady : Kind::kReadable);
  }
}

void DirectStream::serve_site() {
  tunnel::Tunnel& tunnel = tunnel_.far_end();
  tunnel_.exchange(now());
  while (tunnel.poll_event()) {
  }
  site_->refresh();
  site_->drain([&] { return tunnel.peek(id_); }, [&](size_t count) { tunnel.consume(id_, count); });
  if (const size_t room = site_->readable() ? tunnel.writable(id_) : 0; room > 0) {
    tunnel.write(id_, room, [&](auto rooms) { return site_->scatter(rooms); });
    tunnel_.exchange(now());
  }
  if (const auto ending = sites_end_.advance(tunnel, id_, *site_, false, now())) {
    leave_site(*ending);
    return;
  }
  tunnel_.exchange(now());
  await(*site_, {tunnel.writable(id_) > 0, !tunnel.peek(id_).empty(), sites_end_.next_look()});
}

void DirectStream::leave_site(Ending ending) {
  hang_up();
  permit_.reset();
  tunnel_.far_end().close(id_, ending);
  tunnel_.exchange(now());
}

}  // namespace refract::io
