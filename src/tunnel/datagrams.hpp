#pragma once

// A tunnel's datagrams, one class for each direction. Records are as long as the cover says, so a
// datagram may travel in pieces, on several flows. None is acknowledged. Each is numbered, sent
// once more if there is room to spare, and handed over at most once.

#include <absl/container/btree_map.h>

#include <bitset>
#include <deque>

#include "tunnel/frame.hpp"
#include "tunnel/range_set.hpp"
#include "wire/time.hpp"

namespace refract::tunnel {

inline constexpr size_t kLongestDatagram = 8 << 10;

struct Datagram {
  StreamId association = 0;
  // Whom the client sends it to, or who has sent it to the client.
  Destination peer;
  Bytes payload;

  bool operator==(const Datagram&) const = default;
};

// What has been offered for one direction, whether or not it got through.
struct DatagramTraffic {
  uint64_t count = 0;
  // The receiver knows only of those that arrive.
  uint64_t bytes = 0;
  // At the sender the bytes that wait for room. At the receiver, not 0 if the newest is incomplete.
  size_t pending = 0;
};

class DatagramSender {
 public:
  // In a steady run of datagrams, one that has waited this long is of no more use.
  static constexpr Duration kLate = 400ms;
  // One that nothing has followed may have to wait for a new flow.
  static constexpr Duration kLongestWait = 3s;

  void add(StreamId association, const Destination& peer, ByteView payload, Instant now);
  void expire(Instant now);

  // Each writes frames of at most `most` bytes in all.
  void pack_new(SpanWriter& out, size_t most, FlowId flow);
  void pack_copies(SpanWriter& out, size_t most, FlowId flow);

  // More has lately been offered than there was room for.
  [[nodiscard]] bool overflows(Instant now) const { return now < overflows_until_; }
  [[nodiscard]] const DatagramTraffic& traffic() const { return traffic_; }
  [[nodiscard]] size_t held() const { return held_; }

 private:
  struct Entry {
    uint64_t number = 0;
    StreamId association = 0;
    Instant added;
    Bytes bytes;
    size_t sent = 0;
    size_t copied = 0;
    // The flow that took its last piece.
    FlowId flow = 0;

    [[nodiscard]] bool is_sent() const { return sent == bytes.size(); }
    [[nodiscard]] bool is_partly_sent() const { return sent > 0 && !is_sent(); }
    // Writes a piece from `cursor` on, which it moves. Returns whether that has reached the end.
    bool put(SpanWriter& out, size_t& most, size_t& cursor) const;
  };
  using Entries = std::deque<Entry>;

  Entries::iterator drop(const Entries::iterator& entry, Instant now);

  // Oldest first, and so those that have been sent come before those that wait.
  Entries entries_;
  DatagramTraffic traffic_;
  size_t held_ = 0;
  Instant overflows_until_ = Instant::min();
};

class DatagramReceiver {
 public:
  // False if the peer has broken the protocol.
  [[nodiscard]] bool receive(const Frame& frame, ByteView piece);
  std::optional<Datagram> poll();

  [[nodiscard]] bool has_any() const { return !whole_.empty(); }
  [[nodiscard]] const DatagramTraffic& traffic() const { return traffic_; }
  [[nodiscard]] size_t held() const;

 private:
  // One that so many have overtaken is dropped, since it may have been handed over before.
  static constexpr size_t kWindow = 4096;

  struct Partial {
    Bytes bytes;
    RangeSet arrived;
    bool has_end = false;
  };

  void advance_to(uint64_t count);
  bool accept(ByteView bytes);

  // By number, modulo the window.
  std::bitset<kWindow> completed_;
  absl::btree_map<uint64_t, Partial> partial_;
  std::deque<Datagram> whole_;
  size_t whole_bytes_ = 0;
  DatagramTraffic traffic_;
};

}  // namespace refract::tunnel
