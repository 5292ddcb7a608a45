#include "relay/handoff/offer_finder.hpp"

#include "cover/visit.hpp"
#include "tls/messages.hpp"
#include "tunnel/cookie_frames.hpp"

namespace refract::relay {
namespace {

// Takes one whole record from the front of `bytes`.
std::optional<ByteView> take_record(ByteView& bytes) {
  const auto header = tls::RecordHeader::parse(bytes);
  if (!header || bytes.size() < tls::kHeaderSize + header->length) {
    return std::nullopt;
  }
  const ByteView record = bytes.first(tls::kHeaderSize + header->length);
  bytes = bytes.subspan(record.size());
  return record;
}

bool has_type(ByteView record, tls::ContentType type) {
  return record[0] == static_cast<uint8_t>(type);
}

bool is_protected(ByteView record) { return has_type(record, tls::ContentType::kApplicationData); }

std::optional<crypto::Key> find_server_random(ByteView decoy_bytes) {
  while (const auto record = take_record(decoy_bytes)) {
    const auto message = has_type(*record, tls::ContentType::kHandshake)
                             ? tls::Message::parse(record->subspan(tls::kHeaderSize))
                             : std::nullopt;
    if (message && message->type == tls::HandshakeType::kServerHello) {
      if (const auto hello = tls::ServerHello::parse(message->body); hello && !hello->is_retry()) {
        return hello->random;
      }
    }
  }
  return std::nullopt;
}

// `bytes` end with the record that carries the offer. Its own AEAD tag must hold (rule 6): the
// decoy would answer an altered record with an alert, so we must not answer it with a page.
std::optional<FoundOffer> verify(const crypto::SpelledOffer& spelled, ByteView bytes,
                                 size_t record_at) {
  const crypto::Offer& offer = spelled.offer;
  const auto suite = tls::cipher_suite(offer.suite);
  if (!suite) {
    return std::nullopt;
  }
  FoundOffer found{.offer = offer,
                   .record_at = record_at,
                   .record_end = bytes.size(),
                   .client_cipher = tls::RecordCipher({*suite, offer.key, offer.iv})};
  ByteView request;
  Bytes buffer;
  ByteView rest = bytes;
  for (size_t at = 0; const auto record = take_record(rest); at += record->size()) {
    if (found.finished_at == 0) {
      found.finished_at = is_protected(*record) ? at : 0;
    } else if (const auto plain = found.client_cipher.open(*record, buffer)) {
      request = plain->content;
      found.script_at = found.script_at == 0 ? at : found.script_at;
    } else if (found.script_at != 0) {
      return std::nullopt;
    }
  }
  Reader in(request);
  in.bytes(spelled.end);
  found.cookie_frames = to_bytes(in.bytes(offer.frame_groups * tunnel::kGroupChars));
  found.client_cipher.set_sequence(0);
  return found.script_at != 0 && in.ok() ? std::optional(std::move(found)) : std::nullopt;
}

}  // namespace

std::optional<FoundOffer> OfferFinder::search(ByteView client_bytes, ByteView decoy_bytes) {
  while (!exhausted()) {
    ByteView rest = client_bytes.subspan(searched_);
    const auto record = take_record(rest);
    if (!record) {
      break;
    }
    if (!hello_.empty() && !has_type(*record, tls::ContentType::kHandshake)) {
      // The decoy answers an unfinished message with an alert, so we must not answer with a page.
      records_left_ = 0;
      break;
    }
    if (is_protected(*record) && record->size() > cover::kRecordFrame + crypto::kOfferChars) {
      server_random_ = server_random_ ? server_random_ : find_server_random(decoy_bytes);
      if (!server_random_) {
        // It passed the gate a round trip before this record, so its copy is lost or nearly as
        // late.
        records_left_ = 0;
        break;
      }
      if (const auto offer = offer_in(*record)) {
        records_left_ = 0;
        auto found = verify(*offer, client_bytes.first(searched_ + record->size()), searched_);
        if (found) {
          found->client_random = client_random_;
          found->inserted = inserted_;
        }
        return found;
      }
      has_missed_ = true;
    }
    if (has_type(*record, tls::ContentType::kHandshake)) {
      join(*record);
    } else {
      remember(*record);
    }
    searched_ += record->size();
  }
  return std::nullopt;
}

std::optional<size_t> OfferFinder::earliest_end(ByteView client_bytes, ByteView decoy_bytes) {
  server_random_ = server_random_ ? server_random_ : find_server_random(decoy_bytes);
  if (!server_random_) {
    return std::nullopt;
  }
  return std::max(searched_ + cover::kRecordFrame + crypto::kOfferChars, client_bytes.size()) + 1;
}

std::optional<crypto::SpelledOffer> OfferFinder::offer_in(ByteView record) const {
  const auto under = [&](const crypto::Hasher& earlier) {
    return crypto::find_offer(record.subspan(tls::kHeaderSize),
                              crypto::offer_key(tag_secret_, *server_random_, earlier));
  };
  const auto offer = under(earlier_);
  return offer || !restored_ ? offer : under(*restored_);
}

// RFC 8446 section 5.1 lets a hello be cut into records, which the decoy joins again. So do we.
void OfferFinder::join(ByteView record) {
  const size_t header = hello_.empty() ? 0 : tls::kHeaderSize;
  append(hello_, record.subspan(header));
  inserted_ += header;
  Reader message(ByteView(hello_).subspan(tls::kHeaderSize));
  message.u8();
  Reader body(message.prefixed(3));
  if (message.ok()) {
    body.u16();
    client_random_ = body.array<32>();
    store_number(MutableBytes(hello_).subspan(3, 2), hello_.size() - tls::kHeaderSize);
    remember(std::exchange(hello_, {}));
  }
}

void OfferFinder::remember(ByteView record) {
  constexpr ByteArray<3> kUsualStart{22, 3, 1};
  earlier_.add(record);
  if (records_left_-- == kMostRecords && !std::ranges::equal(record.first(3), kUsualStart)) {
    restored_.emplace().add(kUsualStart);
    record = record.subspan(kUsualStart.size());
  }
  if (restored_) {
    restored_->add(record);
  }
}

// No handshake message and no frame of HTTP/2 is as short as an alert.
std::optional<size_t> count_preamble(ByteView decoy_bytes, const crypto::Offer& offer) {
  size_t count = 0;
  while (const auto record = take_record(decoy_bytes)) {
    if (count >= offer.handshake_records &&
        (!is_protected(*record) || record->size() == cover::kAlertSize)) {
      return std::nullopt;
    }
    count += is_protected(*record) ? 1 : 0;
  }
  return decoy_bytes.empty() && count >= offer.handshake_records
             ? std::optional(count - offer.handshake_records)
             : std::nullopt;
}

// An answer begins with "HTTP", or with a frame's length, whose first byte is 0.
bool is_ticket(ByteView record, size_t number, const crypto::Offer& offer) {
  return number < offer.peepholes.size() && record.size() > cover::kAlertSize &&
         (record[tls::kHeaderSize] ^ offer.peepholes[number]) ==
             static_cast<uint8_t>(tls::HandshakeType::kNewSessionTicket);
}

Instant arrival(const tcp::Trace& trace, size_t count) {
  const tcp::Sighting& syn = trace.from_client.front();
  Instant latest = syn.at;
  for (tcp::Seq next = syn.end(); next < syn.end() + count;) {
    const auto first = std::ranges::find_if(trace.from_client, [&](const tcp::Sighting& seen) {
      return seen.header.seq <= next && next < seen.end();
    });
    if (first == trace.from_client.end()) {
      break;
    }
    latest = std::max(latest, first->at);
    next = first->end();
  }
  return latest;
}

}  // namespace refract::relay
