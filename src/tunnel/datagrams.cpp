#include "tunnel/datagrams.hpp"

namespace refract::tunnel {
namespace {

// In each direction's queue.
constexpr size_t kMostBytes = 256 << 10;
constexpr size_t kMostDatagrams = 512;
// Fewer than this are no steady run, but questions that each want an answer.
constexpr uint64_t kLeastRun = 8;
constexpr Duration kOverflowMemory = 1s;
// With its association and its peer.
constexpr size_t kLongestEncoded = kLongestDatagram + 8 + 1 + 255 + 2;
constexpr size_t kMostPartial = 32;
constexpr size_t kMostGaps = 32;

}  // namespace

void DatagramSender::add(StreamId association, const Destination& peer, ByteView payload,
                         Instant now) {
  // One that is partly sent stays. Where records are small, none would otherwise ever be finished.
  for (auto old = entries_.begin(); old != entries_.end() && old->added <= now - kLate &&
                                    old->number + kLeastRun <= traffic_.count;) {
    old =
        old->association == association && !old->is_partly_sent() ? drop(old, now) : std::next(old);
  }
  Bytes bytes = Writer().varint(association).bytes(peer.encode()).bytes(payload).take();
  held_ += bytes.size();
  traffic_.bytes += bytes.size();
  traffic_.pending += bytes.size();
  entries_.push_back({traffic_.count++, association, now, std::move(bytes)});
  while (held_ > kMostBytes || entries_.size() > kMostDatagrams) {
    drop(entries_.begin() + (entries_.front().is_partly_sent() ? 1 : 0), now);
  }
}

void DatagramSender::expire(Instant now) {
  while (!entries_.empty() && entries_.front().added <= now - kLongestWait) {
    drop(entries_.begin(), now);
  }
}

DatagramSender::Entries::iterator DatagramSender::drop(const Entries::iterator& entry,
                                                       Instant now) {
  if (const size_t unsent = entry->bytes.size() - entry->sent; unsent > 0) {
    traffic_.pending -= unsent;
    overflows_until_ = now + kOverflowMemory;
  }
  held_ -= entry->bytes.size();
  return entries_.erase(entry);
}

bool DatagramSender::Entry::put(SpanWriter& out, size_t& most, size_t& cursor) const {
  Frame frame{.type = Frame::Type::kDatagram, .id = number, .offset = 2 * cursor};
  const size_t header = frame.header_size();
  if (most <= header) {
    return false;
  }
  frame.length = std::min(bytes.size() - cursor, most - header);
  const ByteView piece = ByteView(bytes).subspan(cursor, frame.length);
  cursor += piece.size();
  most -= header + piece.size();
  frame.offset += cursor == bytes.size() ? 1 : 0;
  frame.write(out);
  out.bytes(piece);
  return cursor == bytes.size();
}

void DatagramSender::pack_new(SpanWriter& out, size_t most, FlowId flow) {
  bool fits = true;
  for (auto entry = std::ranges::partition_point(entries_, &Entry::is_sent);
       fits && entry != entries_.end(); ++entry) {
    const size_t before = entry->sent;
    fits = entry->put(out, most, entry->sent);
    entry->flow = flow;
    traffic_.pending -= entry->sent - before;
  }
}

// A flow delivers in order, so a copy on the same one would gain nothing.
void DatagramSender::pack_copies(SpanWriter& out, size_t most, FlowId flow) {
  for (auto entry = entries_.begin(); entry != entries_.end() && entry->is_sent();) {
    if (entry->flow == flow) {
      ++entry;
    } else if (entry->put(out, most, entry->copied)) {
      held_ -= entry->bytes.size();
      entry = entries_.erase(entry);
    } else {
      return;
    }
  }
}

bool DatagramReceiver::receive(const Frame& frame, ByteView piece) {
  const uint64_t number = frame.id;
  const uint64_t begin = frame.offset / 2;
  const uint64_t end = begin + piece.size();
  const bool is_last = frame.offset % 2 != 0;
  if (piece.empty() || end > kLongestEncoded) {
    return false;
  }
  advance_to(number + 1);
  if (number + kWindow < traffic_.count || completed_[number % kWindow]) {
    return true;
  }
  Partial& partial = partial_[number];
  if ((partial.has_end && end > partial.bytes.size()) || (is_last && end < partial.bytes.size())) {
    return false;
  }
  partial.has_end |= is_last;
  partial.bytes.resize(std::max<size_t>(partial.bytes.size(), end));
  std::ranges::copy(piece, MutableBytes(partial.bytes).subspan(begin).begin());
  traffic_.bytes += partial.arrived.add(begin, end);
  bool is_sound = true;
  if (partial.has_end && partial.arrived.first_missing() == partial.bytes.size()) {
    completed_.set(number % kWindow);
    is_sound = accept(partial.bytes);
    partial_.erase(number);
  } else if (partial.arrived.range_count() > kMostGaps) {
    partial_.erase(number);
  } else if (partial_.size() > kMostPartial) {
    partial_.erase(partial_.begin());
  }
  traffic_.pending = partial_.count(traffic_.count - 1);
  return is_sound;
}

void DatagramReceiver::advance_to(uint64_t count) {
  for (uint64_t next = traffic_.count; next < std::min(count, traffic_.count + kWindow); ++next) {
    completed_.reset(next % kWindow);
  }
  traffic_.count = std::max(traffic_.count, count);
}

bool DatagramReceiver::accept(ByteView bytes) {
  Reader in(bytes);
  Datagram datagram{in.varint(), Destination::read(in), to_bytes(in.rest())};
  if (!in.ok() || !datagram.peer.valid() || datagram.payload.size() > kLongestDatagram) {
    return false;
  }
  if (whole_.size() < kMostDatagrams && whole_bytes_ + datagram.payload.size() <= kMostBytes) {
    whole_bytes_ += datagram.payload.size();
    whole_.push_back(std::move(datagram));
  }
  return true;
}

std::optional<Datagram> DatagramReceiver::poll() {
  if (whole_.empty()) {
    return std::nullopt;
  }
  Datagram datagram = std::move(whole_.front());
  whole_.pop_front();
  whole_bytes_ -= datagram.payload.size();
  return datagram;
}

size_t DatagramReceiver::held() const {
  size_t total = whole_bytes_;
  for (const auto& [number, partial] : partial_) {
    total += partial.bytes.size();
  }
  return total;
}

}  // namespace refract::tunnel
