#include "client/diagnosis.hpp"

namespace refract::client {
namespace {

// This many flows in a row are not taken over before the state says so.
constexpr unsigned kSetbacksToReport = 4;

}  // namespace

void Diagnosis::handle_proof() {
  setbacks_ = 0;
  decoy_answered_ = outdated_certificate_ = false;
  set_status(Status::kConnected);
}

void Diagnosis::handle_setback(Flow::Setback setback, bool relay_speaks,
                               const config::Bundle& bundle) {
  decoy_answered_ |= setback == Flow::Setback::kNotTakenOver;
  outdated_certificate_ |= setback == Flow::Setback::kOutdatedCertificate;
  if (relay_speaks || ++setbacks_ < kSetbacksToReport) {
    return;
  }
  const WallTime wall = host_.wall_time();
  const bool clock = (outdated_certificate_ && !decoy_answered_) ||
                     wall + crypto::kTagLife < bundle.issued || wall > bundle.expires;
  set_status(clock             ? Status::kClockWrong
             : decoy_answered_ ? Status::kNoStation
                               : Status::kNoNetwork);
}

void Diagnosis::set_status(Status status) {
  if (std::exchange(status_, status) != status) {
    host_.status_changed(status);
  }
}

}  // namespace refract::client
