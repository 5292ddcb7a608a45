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

constexpr Duration kHeadStart = 4s, kTimeToAnswer = 30s;

}  // namespace

void DirectStream::refuse(const tunnel::Destination& site, Ending why) {
  id_ = tunnel_.near_end().open(site).value();
  tunnel_.exchange(now());
  asio::post(socket().get_executor(), [self = shared(this), why] { self->fail(why); });
}

void DirectStream::dial(const tunnel::Destination& site, const device::DirectRules& rules,
                        Descriptors& descriptors) {
  descriptors_ = &descriptors;
  permit_ = descriptors.take();
  if (!permit_) {
    refuse(site, Ending::kOverLimit);
    return;
  }
  id_ = tunnel_.near_end().open(site).value();
  tunnel_.exchange(now());
  look_up_direct(socket().get_executor(), rules, site,
                 [self = shared(this)](const Addresses& found) {
                   self->untried_.assign(found.rbegin(), found.rend());
                   found.empty() ? self->fail(Ending::kUnknownHost) : self->try_next();
                 });
}

// Earlier attempts go on, since a later address may lead nowhere from here.
void DirectStream::try_next() {
  for (const size_t before = attempts_.size();
       attempts_.size() == before && notify_ && !untried_.empty();) {
    permit_ = permit_ ? permit_ : descriptors_->take();
    if (!permit_) {
      break;
    }
    start(untried_.back());
    untried_.pop_back();
  }
  if (attempts_.empty()) {
    fail(was_refused_ ? Ending::kRefused : Ending::kUnreachable);
    return;
  }
  dial_timer_.expires_after(kHeadStart);
  dial_timer_.async_wait([self = shared(this)](std::error_code cancelled) {
    if (!cancelled && !self->untried_.empty()) {
      self->try_next();
    }
  });
}

void DirectStream::start(const asio::ip::tcp::endpoint& address) {
  Socket dialling(socket().get_executor());
  if (!open_outward(dialling, address.protocol())) {
    return;
  }
  os::prepare_stream(handle_of(dialling));
  const auto attempt = attempts_.emplace_back(std::make_shared<Attempt>(
      Attempt{std::move(dialling), {socket().get_executor(), kTimeToAnswer}, std::move(permit_)}));
  attempt->socket.async_connect(address, [self = shared(this), attempt](std::error_code error) {
    self->handle_outcome(attempt, error);
  });
  attempt->timeout.async_wait([attempt](std::error_code error) { attempt->socket.close(error); });
}

void DirectStream::handle_outcome(const std::shared_ptr<Attempt>& attempt, std::error_code error) {
  if (attempts_.remove(attempt) == 0) {
    return;
  }
  attempt->timeout.cancel();
  permit_ = std::move(attempt->permit);
  // A site that accepts and resets at once may have sent bytes in between.
  const bool was_reset =
      error == asio::error::connection_reset || error == asio::error::broken_pipe;
  if ((error && !was_reset) || !attempt->socket.is_open()) {
    was_refused_ |= error == asio::error::connection_refused;
    attempt->socket.close(error);
    try_next();
    return;
  }
  socket() = std::move(attempt->socket);
  stop_dialling();
  site_.emplace(handle_of(socket()));
  site_->outlast_outages();
  if (was_reset) {
    site_->break_off(ECONNRESET);
  }
  // By itself, since an error would take its place.
  tunnel_.far_end().confirm(id_);
  tunnel_.exchange(now());
  handle_news();
}

// An attempt's socket is closed when its timer ends, in whatever way.
void DirectStream::stop_dialling() {
  untried_.clear();
  dial_timer_.cancel();
  for (const auto& attempt : std::exchange(attempts_, {})) {
    attempt->timeout.cancel();
  }
}

void DirectStream::fail(Ending why) {
  stop_dialling();
  leave_site(why);
  handle_news();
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
  site_ ? wake_by(now()) : stop_dialling();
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
