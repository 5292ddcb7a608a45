#include "cover/limits.hpp"

#include "tls/record.hpp"

namespace refract::cover {

Oddity oddity_of(ByteView record) {
  using enum tls::ContentType;
  const tls::RecordHeader header = tls::RecordHeader::parse(record).value_or(tls::RecordHeader{});
  if (header.length > tls::kMaxRecordBody) {
    return Oddity::kOverlong;
  }
  // RFC 8446 section 5: only this very record may be taken for a ChangeCipherSpec.
  if (header.type == kChangeCipherSpec && header.length == 1 && record.back() == 1) {
    return Oddity::kChangeCipherSpec;
  }
  return header.type == kAlert       ? Oddity::kPlainAlert
         : header.type == kHandshake ? Oddity::kPlainHandshake
         : header.length == 0        ? Oddity::kEmpty
                                     : Oddity::kForged;
}

Bytes example_of(Oddity oddity) {
  constexpr std::array<std::string_view, kOddities> kExamples{
      "1703030018000102030405060708090a0b0c0d0e0f1011121314151617",
      "1703030000",
      "1703035000",
      "140303000101",
      "15030300020100",
      "160303000400000000"};
  return from_hex(kExamples.at(static_cast<size_t>(oddity))).value_or(Bytes());
}

}  // namespace refract::cover
