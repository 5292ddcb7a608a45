#include "relay/speaking/filler_records.hpp"

namespace refract::relay {
namespace {

// Ciphertext does once in four million times.
bool starts_with_header(ByteView bytes) {
  const auto header = tls::RecordHeader::parse(bytes);
  return header && header->version == tls::kTls12 &&
         header->type >= tls::ContentType::kChangeCipherSpec &&
         header->type <= tls::ContentType::kApplicationData;
}

}  // namespace

Records::Heard FillerRecords::read(ByteView bytes, cover::Player& player, Instant at) {
  using enum Heard::Kind;
  // The dead relay may not have acknowledged all of the handshake, whose records look odd.
  if (received_ < script_at_ || (!splitter_ && !starts_with_header(bytes))) {
    skip(bytes.size(), player, at);
    return {};
  }
  tls::RecordSplitter& splitter = splitter_ ? *splitter_ : splitter_.emplace();
  Heard heard;
  while (!bytes.empty()) {
    const size_t before = bytes.size();
    const auto record = splitter.next(bytes);
    received_ += before - bytes.size();
    if (!record) {
      break;
    }
    const Heard::Kind kind = open(*record);
    if (kind == kOddity && profile_->limits.ignores(*record, ignored_++)) {
      received_ -= record->size();
    } else if (kind == kOddity || kind == kFatalAlert) {
      return {kind, cover::oddity_of(*record)};
    } else {
      heard.kind = kind;
      ignored_ = 0;
    }
  }
  tell(player, at);
  return heard;
}

void FillerRecords::skip(size_t size, cover::Player& player, Instant at) {
  splitter_.reset();
  received_ += size;
  tell(player, at);
}

void FillerRecords::seal(uint64_t offset, MutableBytes record, std::optional<tls::Alert> alert,
                         Instant /*now*/) {
  tunnel::write_filler(key_, offset, record, alert);
}

Records::Heard::Kind FillerRecords::open(ByteView record) {
  using enum Heard::Kind;
  const tunnel::Filler filler =
      tunnel::read_filler(key_, tunnel::kClientsFiller + received_ - record.size(), record);
  if (filler != tunnel::Filler::kNone && filler != tunnel::Filler::kCompleted) {
    client_sends_filler_ = true;
    return filler == tunnel::Filler::kWhole         ? kNothing
           : filler == tunnel::Filler::kCloseNotify ? kClose
                                                    : kFatalAlert;
  }
  const tls::RecordHeader header = tls::RecordHeader::parse(record).value();
  const bool may_be_sealed = header.type == tls::ContentType::kApplicationData &&
                             header.version == tls::kTls12 &&
                             record.size() >= tls::kHeaderSize + tls::kRecordOverhead;
  return may_be_sealed && !client_sends_filler_ ? kNothing : kOddity;
}

void FillerRecords::tell(cover::Player& player, Instant at) const {
  player.handle_bytes(received_ - std::min(received_, script_at_), at);
}

}  // namespace refract::relay
