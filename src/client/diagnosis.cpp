#include "client/diagnosis.hpp"

namespace refract::client {
namespace {

// This many flows in a row are not taken over before the state says so.
constexpr unsigned kSetbacksToReport = 4;
// After this many with no handshake among them, decoys that are yet to be tried are little hope.
constexpr size_t kHopeless = 8;
constexpr size_t kRemembered = 12;
// One site may deliver its proofs of logging outside its certificate.
constexpr size_t kUnloggedToReport = 2;

}  // namespace

void Diagnosis::handle_proof() {
  setbacks_ = 0;
  recent_.clear();
  set_reach(Status::kConnected);
}

void Diagnosis::handle_setback(Flow::Setback setback, Prospect prospect,
                               const config::Bundle& bundle, const tls::TrustStore& roots) {
  using enum Flow::Setback;
  recent_.push_front(setback);
  recent_.resize(std::min(recent_.size(), kRemembered));
  const auto seen = [&](Flow::Setback kind) { return std::ranges::count(recent_, kind) > 0; };
  const bool reports = prospect == Prospect::kNone
                           ? ++setbacks_ >= kSetbacksToReport
                           : prospect == Prospect::kUntriedDecoys && recent_.size() >= kHopeless &&
                                 !seen(kNotTakenOver);
  if (!reports) {
    return;
  }
  // The flow that got furthest says the most.
  const WallTime wall = host_.wall_time();
  const bool clock = (seen(kOutdatedCertificate) && !seen(kNotTakenOver)) ||
                     wall + crypto::kTagLife < bundle.issued || wall > bundle.expires;
  // A scanner's root is trusted as public ones are, but no log takes its certificates. Nor does any
  // take those under a bundle's own roots.
  const bool scanned = bundle.roots.empty() && roots.unlogged_in_a_row() >= kUnloggedToReport;
  const auto unless_scanned = [&](Status other) { return scanned ? Status::kIntercepted : other; };
  set_reach(clock                         ? Status::kClockWrong
            : seen(kNotTakenOver)         ? unless_scanned(Status::kNoStation)
            : seen(kUntrustedCertificate) ? Status::kIntercepted
            : seen(kOtherProtocol)        ? unless_scanned(Status::kHandshakesFail)
            : seen(kBadHandshake)         ? Status::kHandshakesFail
                                          : Status::kNoNetwork);
}

void Diagnosis::set_reach(Status reach) {
  reach_ = reach;
  report();
}

void Diagnosis::set_shortage(Shortage::Degree shortage) {
  shortage_ = shortage;
  report();
}

void Diagnosis::report() {
  using enum Shortage::Degree;
  const Status status = reach_ != Status::kConnected || shortage_ == kNone ? reach_
                        : shortage_ == kSlow                               ? Status::kLittleRoom
                                                                           : Status::kNoRoom;
  if (std::exchange(status_, status) != status) {
    host_.status_changed(status);
  }
}

}  // namespace refract::client
