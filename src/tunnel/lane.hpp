#pragma once

#include <memory>
#include <optional>

#include "crypto/aead.hpp"
#include "crypto/siv.hpp"
#include "tls/protocol.hpp"
#include "tunnel/keys.hpp"
#include "tunnel/tunnel.hpp"

namespace refract::tunnel {

// One end of a refracted flow's records: it fills them with the tunnel's frames and protects them.
//
// A record includes its TLS header and has at least 22 bytes. Its offset is its nonce: the number
// of bytes that precede it in its direction of the TCP stream, so the first hello has offset 0.
class Lane {
 public:
  struct Opened {
    enum class Kind : uint8_t {
      // Frames, which the tunnel has taken, or padding.
      kFrames,
      // At the client: this record completed greeting().
      kGreeting,
      // At the client: a successor speaks, so the relay is dead or was paused.
      kFiller,
      // The flow is out of its tunnel, and the rest of its visit carries nothing.
      kDetached,
    };
    Kind kind = Kind::kFrames;
    std::optional<tls::Alert> alert;
  };

  // What frames in a body need beside their own bytes: a tag and a length.
  static constexpr size_t kEarlyOverhead = crypto::Aead::kTagSize + 2;

  Lane(Role role, const Secret& tag_secret);
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane() { detach(); }

  // False if the tunnel has ever had this flow, or has too many. Until then records hold padding.
  bool attach(std::shared_ptr<Tunnel> tunnel);
  // The flow carries no more frames. What the peer has not got goes out again on other flows.
  // The relay's further records say so, since its client may be listening on no other.
  void detach();
  // At the client: detaches a flow that the decoy or another relay has answered.
  void detach_unread();
  // At the relay, on a tunnel's first flow, and on a flow that names an unknown tunnel (after which
  // it is the first flow of a new one): the next records carry this.
  // If the last of them has room, it also says whether the tunnel's seat is small. The tunnel's own
  // word may come seconds later, when its client has started a page's flows.
  void greet(const Greeting& greeting, bool has_small_seat = false);

  // Fills all of `record`. Call it at the last moment, in the order of the offsets.
  void seal(uint64_t offset, MutableBytes record, Instant now);
  // `record` has at least 24 bytes.
  void seal_alert(uint64_t offset, MutableBytes record, tls::Alert alert);

  // Nothing, and no effect, if the record is not one of ours. Records must come in order; opening
  // one again has no further effect.
  std::optional<Opened> open(uint64_t offset, ByteView record, Instant now);

  // Until the relay's proof the client's records hold HTTP for the decoy, and frames ride in a body
  // with which one ends. `end` is the offset after that record. A `body` that is too short stays.
  void seal_early(uint64_t end, MutableBytes body, Instant now);
  // `http` is all that such a record holds, be it with frames or not.
  void open_early(uint64_t end, ByteView http, Instant now);

  // The peer's TCP had every byte before `offset` by `at`. That frees no byte. It saves needless
  // resending, and shows that the peer hears us.
  void delivered(uint64_t offset, Instant at);

  // Null while it is detached. For prefetching.
  [[nodiscard]] const Tunnel* tunnel() const { return tunnel_.get(); }
  // Both only while it is attached.
  [[nodiscard]] const Tunnel::Flow& flow() const { return *flow_; }
  void prefetch_key() const { tunnel_cipher_->prefetch(); }

  [[nodiscard]] FlowId id() const { return id_; }
  [[nodiscard]] const std::optional<Greeting>& greeting() const { return greeting_; }
  [[nodiscard]] bool greets_small_seat() const { return greets_small_seat_; }

 private:
  enum class Content : uint8_t { kFrames, kGreeting, kAlert };

  [[nodiscard]] crypto::Siv greeting_cipher() const;
  [[nodiscard]] uint16_t length_mask(uint64_t end) const;
  [[nodiscard]] bool says_detached(ByteView frames) const;
  void say_detached(MutableBytes content) const;
  void protect(Content content, uint64_t offset, MutableBytes record);
  std::optional<Opened> open_filler(uint64_t offset, ByteView record);
  Opened::Kind hear_greeting(ByteView part);

  Role role_;
  Secret tag_secret_;
  FlowId id_;
  std::shared_ptr<Tunnel> tunnel_;
  Tunnel::Flow* flow_ = nullptr;
  // The tunnel's key outlives the attachment, so that the rest of the visit can be played.
  std::optional<crypto::Aead> tunnel_cipher_;
  std::optional<Greeting> greeting_;
  // At the relay, what is still to be said of the greeting; at the client, what has been heard.
  Bytes greeting_bytes_;
  bool greets_small_seat_ = false;
  uint64_t opened_until_ = 0;
  // The ends of the last record with frames, and of one that the peer's TCP has yet to take.
  uint64_t packed_until_ = 0;
  uint64_t awaited_end_ = UINT64_MAX;
  bool sealed_any_ = false;
  bool succeeded_ = false;
};

}  // namespace refract::tunnel
