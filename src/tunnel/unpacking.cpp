// What the frames of an incoming record do.

#include "tunnel/tunnel.hpp"

namespace refract::tunnel {
namespace {

// Bounds, for each stream allowed, the gaps among the ids used and the frames that are owed.
constexpr size_t kSlackPerStream = 16;
// A client leaves a silent flow after this long, and its kernel goes on trying to deliver the rest.
constexpr Duration kHeldUp = 30s;

}  // namespace

void Tunnel::unpack(Flow& flow, uint64_t end, ByteView frames, Instant now) {
  last_heard_ = now;
  // A client that is still there keeps the tunnel only if it gets a record, which its TCP tells.
  bool is_contact = !expects_contact() || now < last_contact_ + kHeldUp;
  const size_t buffered = buffered_;
  bool credited = false;
  for (Reader in(frames); !in.empty() && !broken_;) {
    const auto frame = Frame::read(in);
    if (!frame) {
      broken_ = true;
    } else if (frame->is_ack()) {
      handle_ack(*frame, now);
    } else if (frame->type == Frame::Type::kDatagram) {
      broken_ = !datagrams().in.receive(*frame, in.bytes(frame->length));
    } else if (frame->type != Frame::Type::kPadding) {
      // A new stream must not inherit the silence before it.
      is_contact = is_contact || !used_.contains(frame->id);
      handle_stream_frame(*frame, in.bytes(frame->length));
      ledger_.received(flow, end, frame->is_probe());
      credited |= frame->type == Frame::Type::kCredit;
    }
  }
  if (is_contact) {
    last_contact_ = std::max(last_contact_, now);
  }
  if (buffered_ < buffered) {
    last_freed_ = now;
    counters_.acknowledged += buffered - buffered_;
  }
  if (buffered_ < buffered || credited) {
    wake_writers();
  }
  if (role_ == Role::kClient) {
    release_withheld();
  }
}

void Tunnel::release_withheld() {
  absl::erase_if(withheld_, [this](StreamId id) {
    Stream& stream = at(id);
    if ((stream.untold & kErrorEnd) != 0) {
      return false;
    }
    stream.outgoing.set_withheld(false);
    recount(stream);
    lose({.type = Frame::Type::kData,
          .length = static_cast<uint32_t>(stream.outgoing.sent()),
          .id = id});
    schedule(id, stream);
    return true;
  });
}

void Tunnel::handle_ack(const Frame& ack, Instant now) {
  ledger_.acknowledge(static_cast<FlowId>(ack.id), ack.offset, now, [this](const Frame& frame) {
    if (Stream* stream = find(frame.id)) {
      handle_arrival(frame, *stream);
    }
  });
  if (ack.type == Frame::Type::kLastAck) {
    ledger_.write_off(static_cast<FlowId>(ack.id), [this](const Frame& frame) { lose(frame); });
  }
}

void Tunnel::handle_arrival(const Frame& frame, Stream& stream) {
  if (frame.type == Frame::Type::kData) {
    buffered_ -= stream.outgoing.acknowledge(frame.offset, frame.offset + frame.length);
  } else if (frame.type == Frame::Type::kNotice) {
    stream.untold &= ~frame.offset;
  } else if (frame.type == Frame::Type::kEnd) {
    stream.untold &= frame.ending == Ending::kFinished ? ~kCleanEnd : 0;
  }
  retire(frame.id, stream);
}

// Returns whether the frame says anything new about how the stream ends.
bool Tunnel::handle_last_words(const Frame& frame, Stream& stream) {
  const uint8_t before = stream.heard;
  if (frame.type == Frame::Type::kNotice) {
    stream.heard |= frame.offset;
  } else if (frame.type == Frame::Type::kEnd && frame.ending != Ending::kFinished) {
    stream.heard |= Frame::kFailing | Frame::kClosed;
  }
  if ((stream.heard & (Frame::kFailing | Frame::kDelivered)) != 0) {
    buffered_ -= stream.outgoing.abandon();
    recount(stream);
  }
  return stream.heard != before;
}

Tunnel::Stream* Tunnel::find_or_accept(StreamId id) {
  Stream* stream = find(id);
  if (stream != nullptr || role_ == Role::kClient || used_.contains(id)) {
    return stream;
  }
  broken_ |= used_.range_count() + due_.size() > kSlackPerStream * (limits_.streams + 64);
  if (has_room()) {
    return &create(id);
  }
  used_.add(id, id + 1);
  owe({.type = Frame::Type::kEnd, .ending = Ending::kOverLimit, .id = id});
  return nullptr;
}

void Tunnel::handle_stream_frame(const Frame& frame, ByteView data) {
  Stream* stream = find_or_accept(frame.id);
  if (stream == nullptr) {
    return;
  }
  if (frame.type == Frame::Type::kCredit) {
    stream->outgoing.allow(frame.offset);
    recount(*stream);
    schedule(frame.id, *stream);
    return;
  }
  const bool has_news = handle_last_words(frame, *stream);
  if (stream->closed) {
    retire(frame.id, *stream);
    return;
  }
  Incoming& incoming = stream->incoming;
  if (frame.type == Frame::Type::kData) {
    const uint64_t before = incoming.received();
    broken_ |= !incoming.receive(frame.offset, data);
    counters_.received += incoming.received() - before;
    counters_.user_bytes += frame.id == kControlStream ? 0 : incoming.received() - before;
  } else if (frame.type == Frame::Type::kExtent) {
    broken_ |= !incoming.announce(frame.offset);
  } else if (frame.type == Frame::Type::kEnd) {
    broken_ |= !incoming.end(frame.offset, frame.ending);
  }
  if (broken_) {
    return;
  }
  grant(frame.id, *stream);
  if (frame.id == kControlStream) {
    has_control_bytes_ = true;
    if (has_news && role_ == Role::kRelay && (stream->heard & Frame::kLeft) != 0) {
      handle_farewell();
    }
    return;
  }
  // Bytes from the destination confirm it too, and may overtake the frame that says so.
  if (role_ == Role::kClient && !stream->confirmed &&
      (frame.type != Frame::Type::kEnd || frame.ending == Ending::kFinished)) {
    stream->confirmed = true;
    events_.push_back({Event::Kind::kConfirmed, frame.id});
  }
  if (has_news && stream->opened) {
    signal(frame.id, *stream);
  }
  handle_progress(frame.id, *stream);
}

void Tunnel::handle_progress(StreamId id, Stream& stream) {
  if (!stream.opened) {
    // A stream starts with its destination, which lies within the buffer's first block.
    Reader in(stream.incoming.peek());
    const Destination destination = Destination::read(in);
    if (!in.ok()) {
      if (stream.incoming.ending()) {
        close(id, Ending::kReset);
      }
      return;
    }
    if (!destination.valid()) {
      broken_ = true;
      return;
    }
    consume(id, stream.incoming.peek().size() - in.remaining());
    stream.destination = destination;
    stream.opened = true;
    events_.push_back({Event::Kind::kOpened, id});
  }
  if (!stream.incoming.peek().empty() || stream.incoming.ending()) {
    signal(id, stream);
  }
}

void Tunnel::signal(StreamId id, Stream& stream) {
  if (!std::exchange(stream.signalled, true)) {
    events_.push_back({Event::Kind::kReadable, id});
  }
}

void Tunnel::handle_farewell() {
  peer_has_left_ = true;
  for (const auto& [id, stream] : streams_) {
    if (stream->opened) {
      signal(id, *stream);
    }
  }
}

// Near the ceiling, thousands would wake for room that one can fill.
void Tunnel::wake_writers() {
  size_t promised = buffered_ - std::min(uncovered_, buffered_);
  absl::erase_if(blocked_, [&](StreamId id) {
    const Stream& stream = at(id);
    const size_t room =
        promised < limits_.send_ceiling || stream.outgoing.held() == 0 ? room_for(stream) : 0;
    const bool ready = room > 0;
    if (ready) {
      promised += room;
      events_.push_back({Event::Kind::kWritable, id});
    }
    return ready;
  });
}

}  // namespace refract::tunnel
