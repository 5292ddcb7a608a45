#include "io/client/direct_stream.hpp"

#include "io/client/loop.hpp"
#include "io/system/os.hpp"

namespace refract::io {
namespace {

using Kind = client::Event::Kind;
using tunnel::Ending;

constexpr size_t kBufferSize = 32 << 10;
constexpr Duration kTimeForAnAddress = 4s, kTimeForTheLast = 30s;
// Nothing signals that bytes have been delivered.
constexpr Duration kSoonestLook = 10ms, kLatestLook = 1s;

}  // namespace

void DirectStream::dial(const tunnel::Destination& site, const device::DirectRules& rules) {
  look_up_direct(resolver_, rules, site, [this, self = shared_from_this()](const Addresses& found) {
    untried_.assign(found.rbegin(), found.rend());
    try_next(Ending::kUnknownHost);
  });
}

void DirectStream::try_next(Ending otherwise) {
  std::error_code ignored;
  socket_.close(ignored);
  if (untried_.empty() || !notify_) {
    failure_ = otherwise;
    tell(Kind::kReadable);
    return;
  }
  socket_.async_connect(untried_.back(), [this, self = shared_from_this()](std::error_code error) {
    // A site that accepts and resets at once may have sent bytes in between.
    const bool was_reset =
        error == asio::error::connection_reset || error == asio::error::broken_pipe;
    if ((error && !was_reset) || !socket_.is_open()) {
      try_next(error == asio::error::connection_refused ? Ending::kRefused : Ending::kUnreachable);
      return;
    }
    site_.emplace(handle_of(socket_));
    if (was_reset) {
      site_->break_off(ECONNRESET);
    }
    buffer_.resize(kBufferSize);
    tell(Kind::kReady);
  });
  untried_.pop_back();
  timer_.expires_after(untried_.empty() ? kTimeForTheLast : kTimeForAnAddress);
  timer_.async_wait(
      [this, self = shared_from_this(), left = untried_.size()](std::error_code error) {
        if (!error && !site_ && left == untried_.size()) {
          socket_.close(error);
        }
      });
}

size_t DirectStream::writable() const {
  return site_ && !site_->has_queue() && !site_->broken() ? kBufferSize : 0;
}

void DirectStream::write(ByteView bytes) {
  moved_ += bytes.size();
  site_->queue(bytes);
}

void DirectStream::consume(size_t count) {
  moved_ += count;
  unread_ = unread_.subspan(count);
}

std::optional<Ending> DirectStream::ending() const {
  if (!site_ || !unread_.empty() || site_->readable()) {
    return failure_;
  }
  if (site_->ended()) {
    return Ending::kFinished;
  }
  return site_->broken() ? Ending::kReset : failure_;
}

std::optional<Ending> DirectStream::advance(ProgramSocket& program, Instant now) {
  site_->refresh();
  // To vanish after a clean end is no error until something cannot be delivered.
  const bool owes_site = program.backlog() > 0 || site_->undelivered() > 0;
  const bool owes_program =
      (!dismissed_ && (!unread_.empty() || site_->backlog() > 0)) || program.undelivered() > 0;
  const bool program_failed = program.broken() && (!program.has_finished() || owes_program);
  const bool site_failed = site_->broken() && (!site_->has_finished() || owes_site);
  if (program_failed) {
    if (!awaits_reader(*site_, program.readable(), now)) {
      return Ending::kReset;
    }
  } else if (site_failed || failure_) {
    if (!awaits_reader(program, !dismissed_ && !ending(), now)) {
      return Ending::kReset;
    }
  } else if (pass_clean_ends(program)) {
    return Ending::kFinished;
  }
  if (unread_.empty() && !ending()) {
    await(Socket::wait_read, awaiting_input_);
  }
  if (site_->has_queue() && !site_->broken()) {
    await(Socket::wait_write, awaiting_room_);
  }
  return std::nullopt;
}

bool DirectStream::pass_clean_ends(ProgramSocket& program) {
  if (program.ended()) {
    site_->finish();
  }
  if (dismissed_ || ending()) {
    program.finish();
  }
  if (site_->holds_fin()) {
    look_again_in(kSoonestLook);
  }
  const auto needs_nothing = [](const ProgramSocket& side) {
    return side.has_sent_fin() || side.broken();
  };
  if (!needs_nothing(program) || !needs_nothing(*site_)) {
    return false;
  }
  site_->close();
  program.close();
  return true;
}

bool DirectStream::awaits_reader(const ProgramSocket& reader, bool has_more_to_get, Instant now) {
  using tunnel::StreamEnd;
  const auto unread = reader.insight().unread;
  const std::pair progress(moved_, reader.undelivered() + unread.value_or(0));
  if (std::exchange(progress_, progress) != progress) {
    progressed_ = now;
  }
  look_again_in(std::clamp((now - progressed_) / 2, kSoonestLook, kLatestLook));
  const bool may_be_blocked = !reader.has_finished() && reader.backlog() > kBufferSize;
  const Duration patience =
      unread || may_be_blocked ? StreamEnd::kPatience : StreamEnd::kBlindPatience;
  return !reader.broken() && (has_more_to_get || reader.undelivered() > 0) &&
         now - progressed_ < patience;
}

void DirectStream::look_again_in(Duration time) {
  timer_.expires_after(time);
  timer_.async_wait([self = shared_from_this()](std::error_code cancelled) {
    if (!cancelled) {
      self->tell(Kind::kWritable);
    }
  });
}

void DirectStream::await(Socket::wait_type what, bool& waiting) {
  if (std::exchange(waiting, true)) {
    return;
  }
  socket_.async_wait(what, [this, self = shared_from_this(), &waiting](std::error_code error) {
    waiting = false;
    if (!notify_) {
      return;
    }
    site_->note_events(error ? os::kError : 0);
    site_->refresh();
    if (unread_.empty() && site_->readable()) {
      unread_ = ByteView(buffer_).first(site_->read(buffer_));
    }
    tell(Kind::kReadable);
  });
}

void DirectStream::tell(Kind kind) {
  // A copy, since the owner may close the stream.
  if (const Notify notify = notify_) {
    notify(kind);
  }
}

void DirectStream::close() {
  notify_ = nullptr;
  resolver_.cancel();
  timer_.cancel();
  std::error_code ignored;
  socket_.close(ignored);
}

}  // namespace refract::io
