#pragma once

#include "relay/speaking/voice.hpp"
#include "tls/record.hpp"
#include "tunnel/filler.hpp"

namespace refract::relay {

// A successor's records. It has no key to a user's data, so it finds its place in the visit by
// counting bytes. It still knows an odd record by its header. And a client that has seen filler
// answers in filler, so from then on every record can be verified.
class FillerRecords final : public Records {
 public:
  // `received` and `script_at` count the client's bytes: so far, and before its visit.
  FillerRecords(std::shared_ptr<const cover::Profile> profile, const tunnel::FillerKey& key,
                uint64_t received, uint64_t script_at)
      : profile_(std::move(profile)), key_(key), received_(received), script_at_(script_at) {}

  Heard read(ByteView bytes, cover::Player& player, Instant at) override;
  void skip(size_t size, cover::Player& player, Instant at) override;
  void seal(uint64_t offset, MutableBytes record, std::optional<tls::Alert> alert,
            Instant now) override;

 private:
  // It ends at `received_`.
  Heard::Kind open(ByteView record);
  void tell(cover::Player& player, Instant at) const;

  std::shared_ptr<const cover::Profile> profile_;
  tunnel::FillerKey key_;
  uint64_t received_;
  uint64_t script_at_;
  // Nothing while we do not know where the client's records start.
  std::optional<tls::RecordSplitter> splitter_;
  bool client_sends_filler_ = false;
  // Since the last sound record.
  uint8_t ignored_ = 0;
};

}  // namespace refract::relay
