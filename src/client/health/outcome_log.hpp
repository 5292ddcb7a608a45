#pragma once

#include <deque>
#include <variant>

#include "client/decoys/addresses.hpp"
#include "wire/time.hpp"

namespace refract::client {

// How far a flow got, from the least to the most.
enum class Progress : uint8_t {
  kUnreachable,
  kBadHandshake,
  // The handshake worked, but chose the other version of HTTP than the profile's.
  kOtherProtocol,
  kUntrustedCertificate,
  kOutdatedCertificate,
  // As the next, but the handshake took longer than a station waits.
  kTooSlow,
  // The handshake worked, and then the decoy answered or nobody did.
  kNotTakenOver,
  kTakenOver,
};

constexpr bool reached_decoy(Progress progress) { return progress >= Progress::kTooSlow; }

// A decoy that is dropped and later tried again has a new one.
using DecoyId = uint64_t;

// What became of one flow, and what the client knew at that moment. Nothing here is a judgement.
struct FlowOutcome {
  // What else could still serve the user when it failed.
  enum class Hope : uint8_t { kNone, kUntriedDecoys, kRelayIsHeard };

  Progress progress = Progress::kTakenOver;
  Instant started{};
  Instant ended{};
  // kTryAnother if a failure says nothing of the decoy: it has another address to try, or the flow
  // led to a relay that may be dead.
  Addresses::Verdict verdict = Addresses::Verdict::kTryAnother;
  // It was for a relay that seemed alive, by a decoy that had worked, and the decoy answered.
  bool lost_race = false;
  // The same, by a decoy that does no worse than the others. So the station declined it.
  bool refused = false;
  // In place of that: the path's steady share of plain flows explains it.
  bool by_chance = false;
  // Its relay had said that it is crowded.
  bool was_crowded = false;
  Hope hope = Hope::kNone;
  Instant relay_last_heard = Instant::min();
  // The longest that its handshake waited for an answer which then came.
  Duration longest_wait{};
  Instant last_answer = ended;

  DecoyId decoy = 0;
  // A hash of the decoy's name.
  size_t site = 0;
  bool decoy_had_worked = false;
};

// Bytes have come from past a handshake, which no sign-in page can forge.
struct DecoyHeard {
  Instant at;
};

// A relay had refused flows until it seemed dead, and is not.
struct FalseAlarm {
  Instant at;
};

// The latest outcomes on this network, oldest first.
class OutcomeLog {
 public:
  using Entry = std::variant<FlowOutcome, DecoyHeard, FalseAlarm>;

  // About forty pages' worth. A decoy whose failures are older is tried again early.
  static constexpr size_t kMostEntries = 512;

  void add(const Entry& entry) {
    if (entries_.size() == kMostEntries) {
      entries_.pop_front();
    }
    entries_.push_back(entry);
  }
  [[nodiscard]] const std::deque<Entry>& entries() const { return entries_; }

 private:
  std::deque<Entry> entries_;
};

}  // namespace refract::client
