#pragma once

#include <absl/container/btree_map.h>

#include "relay/context.hpp"
#include "relay/tunnels/absence.hpp"
#include "relay/tunnels/datagram_rate.hpp"
#include "relay/tunnels/messenger.hpp"
#include "relay/tunnels/stream.hpp"
#include "tunnel/tunnel.hpp"

namespace refract::relay {

// The relay's end of one user's tunnel: its streams with their sockets, and its control messages.
class Session final : public std::enable_shared_from_this<Session>,
                      public Seats::Holder,
                      private Timed {
 public:
  Session(Context& context, uint64_t id, const tunnel::Secret& secret, Instant now,
          Place place = Place::kHeld);

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] Instant started() const { return started_; }
  [[nodiscard]] const std::shared_ptr<tunnel::Tunnel>& tunnel() const { return tunnel_; }
  // It has been dropped, and its flows should leave the tunnel.
  [[nodiscard]] bool ended() const { return !counted_; }
  // There was no room for it, and it only tells its client that an earlier tunnel is gone.
  [[nodiscard]] bool is_surplus() const { return place_ == Place::kNone; }

  // The client has said that it has left, or has not heard us for longer than it keeps a stream.
  // A stream does not inherit the silence from before it was `opened`.
  [[nodiscard]] bool deserted(Instant now, Instant opened = {}) const {
    return now >= desertion(opened);
  }
  [[nodiscard]] Instant desertion(Instant opened = {}) const;
  [[nodiscard]] bool has_small_seat() const { return seat_size() >= tunnel::Seat::Size::kSmall; }
  // It may hold so many bytes more, whatever its seat.
  [[nodiscard]] bool may_overdraw(size_t bytes) const;

  // The reason to refuse a flow that would join it, or nothing. It may always have one.
  [[nodiscard]] std::optional<Outcome> admit_flow(bool is_spare, Instant now);

  // Tells the client to open its new streams elsewhere.
  void send_away();
  // Its client has been told so in any way, which is final. So the tunnel leaves its place to its
  // user's next, however long its open streams last.
  void note_sent_away() { is_sent_away_ = true; }

  // Looks again, no later than this, at whether the client needs the bundle.
  void review_at(Instant at) { wake_by(at); }

  // A flow has opened or filled records, so streams may be able to move.
  void poke(Instant now);
  void poke(Stream& stream, Instant now);
  // Counts the tunnel's buffers, and sets its limits by the settings and by what the shard has
  // left.
  void account();
  [[nodiscard]] size_t associations() const;
  // No datagram may pass that way before this.
  [[nodiscard]] Instant next_datagram(DatagramRate::Way way) const {
    return datagram_rate_.next(way);
  }
  void charge_datagram(DatagramRate::Way way, size_t bytes, Instant now);
  // One turn, for the shard's queue.
  void serve(Instant now);
  // Its streams are reset, as if the relay had restarted.
  void end();
  // The same for an absent user, unless bytes for a destination have come since the last review.
  void give_way(Instant now);
  // Its work has thrown.
  void handle_failure(Instant /*now*/) override { end(); }

 private:
  [[nodiscard]] Instant silent_for(Duration span) const;
  [[nodiscard]] bool is_absent(Instant now) const;
  [[nodiscard]] Instant expiry() const;
  [[nodiscard]] bool is_over(Instant now) const;
  [[nodiscard]] Use use() const override;
  void handle_seat(Instant now) override;
  [[nodiscard]] size_t places() const;
  [[nodiscard]] bool lacks_places() const;
  void review_uploads(Instant now);
  // Resets the oldest of `stalled_`, unless its destination has gone on reading after all.
  void drop_stalled_upload(Instant now);
  void leave_long_line(Instant now);
  void take_place(Instant now);
  void update_gauges(Instant now);
  void review_absence(Instant now);
  void handle_timer(Instant now) override;
  void handle_event(const tunnel::Event& event, Instant now);
  bool find_room_for_stream(Instant now);
  void handle_messages(Instant now);
  void move_streams(Instant now);
  void send_datagrams(Instant now);

  Context& context_;
  uint64_t id_;
  Instant started_;
  Place place_;
  std::optional<Counted> counted_;
  Counted surplus_;
  Counted placeless_;
  Counted user_;
  bool has_served_ = false;
  Counted leaving_;
  Counted buffered_;
  Counted counted_streams_;
  Counted firm_streams_;
  Counted deserted_streams_;
  Counted deserted_bytes_;
  std::optional<Absence> absence_;
  std::shared_ptr<tunnel::Tunnel> tunnel_;
  absl::btree_map<tunnel::StreamId, std::unique_ptr<Stream>> streams_;
  std::vector<tunnel::StreamId> ready_;
  // Streams whose programs have gone, and since when each may have stood still, oldest first.
  std::vector<std::pair<tunnel::StreamId, Instant>> abandoned_;
  // Those that have then been found to stand still.
  std::vector<std::pair<tunnel::StreamId, Instant>> stalled_;
  Messenger messenger_;
  bool queued_ = false;
  bool is_sent_away_ = false;
  RateLimit rate_;
  DatagramRate datagram_rate_;
  RateLimit requests_;
};

}  // namespace refract::relay
