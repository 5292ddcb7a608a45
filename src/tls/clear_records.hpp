#pragma once

#include "tls/handshake.hpp"

namespace refract::tls {

inline constexpr Failure kUnexpectedRecord{Alert::kUnexpectedMessage,
                                           "a record of the wrong type came"};
inline constexpr Failure kLongRecord{Alert::kRecordOverflow, "a record is too long"};
inline constexpr Failure kLongMessage{Alert::kIllegalParameter, "a handshake message is too long"};

// What a library refuses by the header alone, once it has TLS 1.3's keys.
Fault judge_keyed_header(bool as_boringssl, const RecordHeader& header, bool in_handshake);

// Anyone on the path can forge a record that no key protects, and watch the answer. So such records
// are judged as the persona's library does it, and not by the RFCs.
class ClearRecords {
 public:
  struct Verdict {
    Fault fault;
    bool is_skipped = false;
  };

  ClearRecords(const Persona& persona, Handshake& handshake)
      : handshake_(handshake), boring_(persona.is_boringssl()) {}

  // For sealed records too.
  [[nodiscard]] Fault judge_header(const RecordHeader& header) const;
  Verdict judge(const Plaintext& record, uint16_t version);
  // For a handshake message of which only the start may have come.
  [[nodiscard]] Verdict judge_message(ByteView start) const;

 private:
  [[nodiscard]] bool awaits_hello() const {
    return !handshake_.reader() && !handshake_.downgrade();
  }
  Verdict judge_change_of_cipher(ByteView content);
  Verdict judge_alert(ByteView content);
  Verdict skip_empty();

  Handshake& handshake_;
  bool boring_;
  // Each in a row.
  int empty_records_ = 0;
  int warnings_ = 0;
};

}  // namespace refract::tls
