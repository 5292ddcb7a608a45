#include "client/health/status.hpp"

namespace refract::client {
namespace {

// One site may deliver its proofs of logging outside its certificate.
constexpr size_t kUnloggedToReport = 2;

}  // namespace

std::optional<Status> status_of(const Assessment& assessment, bool met_station,
                                const config::Bundle& bundle, const tls::TrustStore& roots,
                                WallTime today) {
  if (!assessment.reach) {
    return std::nullopt;
  }
  // A station that has taken flows from this network has shown that the clock is good enough.
  const bool is_misdated =
      !met_station && (today + crypto::kTagLife < bundle.issued || today > bundle.expires);
  // A scanner's root is trusted as public ones are, but no log takes its certificates. Nor does any
  // take those under a bundle's own roots.
  const bool scanned = bundle.roots.empty() && roots.unlogged_in_a_row() >= kUnloggedToReport;
  if (is_misdated) {
    return Status::kClockWrong;
  }
  switch (*assessment.reach) {
    case Progress::kTakenOver:
      return Status::kConnected;
    case Progress::kNotTakenOver:
      return scanned       ? Status::kIntercepted
             : met_station ? Status::kStationBusy
                           : Status::kNoStation;
    case Progress::kTooSlow:
      return Status::kSlowNetwork;
    case Progress::kOutdatedCertificate:
      return Status::kClockWrong;
    case Progress::kUntrustedCertificate:
      return Status::kIntercepted;
    case Progress::kOtherProtocol:
      return scanned ? Status::kIntercepted : Status::kHandshakesFail;
    case Progress::kBadHandshake:
      return Status::kHandshakesFail;
    case Progress::kUnreachable:
      return Status::kNoNetwork;
  }
  return std::nullopt;
}

Status with_shortage(Status status, Shortage::Degree shortage) {
  using enum Shortage::Degree;
  return status != Status::kConnected || shortage == kNone ? status
         : shortage == kSlow                               ? Status::kLittleRoom
                                                           : Status::kNoRoom;
}

}  // namespace refract::client
