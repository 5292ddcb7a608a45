#pragma once

#include <optional>

#include "crypto/offer.hpp"
#include "tcp/follower.hpp"
#include "tls/record.hpp"

namespace refract::relay {

// An offer whose record has been verified. Offsets count the client's bytes from its hello on.
struct FoundOffer {
  crypto::Offer offer;
  crypto::Key client_random{};
  // Of the client's first protected record, which begins its Finished flight.
  size_t finished_at = 0;
  // Of its first record under the application keys.
  size_t script_at = 0;
  size_t record_at = 0;
  size_t record_end = 0;
  // Record headers that a tool on the way has put into the hellos. The client does not count them.
  size_t inserted = 0;
  // The characters behind the offer that hold frames.
  Bytes cookie_frames;
  // Counts from script_at.
  tls::RecordCipher client_cipher;
};

// Looks through the records of a followed connection for its offer, each record once.
class OfferFinder {
 public:
  explicit OfferFinder(const crypto::Key& tag_secret) : tag_secret_(tag_secret) {}

  // Both arguments hold all of their direction so far.
  std::optional<FoundOffer> search(ByteView client_bytes, ByteView decoy_bytes);
  // After a search that found nothing: the fewest bytes of the client's that can hold the offer.
  // Nothing before the decoy has accepted a hello, since a second one may yet come.
  std::optional<size_t> earliest_end(ByteView client_bytes, ByteView decoy_bytes);
  // No more bytes can bring an offer.
  [[nodiscard]] bool exhausted() const { return records_left_ == 0; }
  // A record that was long enough for the offer has not held it.
  [[nodiscard]] bool has_missed() const { return has_missed_; }

 private:
  // Enough for two hellos, a long Finished flight and HTTP/2's preface.
  static constexpr unsigned kMostRecords = 12;

  [[nodiscard]] std::optional<crypto::SpelledOffer> offer_in(ByteView record) const;
  void join(ByteView record);
  void remember(ByteView record);

  crypto::Key tag_secret_;
  crypto::Key client_random_{};
  std::optional<crypto::Key> server_random_;
  // Has hashed the first `searched_` bytes as the client wrote them, but for those in `hello_`.
  crypto::Hasher earlier_;
  // The same with the usual version on the first record, if it came with another. TLS ignores that
  // field, and some tools change it.
  std::optional<crypto::Hasher> restored_;
  Bytes hello_;
  size_t inserted_ = 0;
  size_t searched_ = 0;
  unsigned records_left_ = kMostRecords;
  bool has_missed_ = false;
};

// How many records the decoy has sent after its handshake. Nothing if the bytes stop inside a
// record, or if one is an alert.
std::optional<size_t> count_preamble(ByteView decoy_bytes, const crypto::Offer& offer);

// Whether the decoy's record of that number after its handshake begins with a ticket.
bool is_ticket(ByteView record, size_t number, const crypto::Offer& offer);

// When the last of the client's first `count` bytes passed the tap. They must all be in the trace.
Instant arrival(const tcp::Trace& trace, size_t count);

}  // namespace refract::relay
