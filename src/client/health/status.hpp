#pragma once

#include "client/health/assessment.hpp"
#include "client/health/shortage.hpp"
#include "client/host.hpp"
#include "tls/trust_store.hpp"

namespace refract::client {

// The state that the flows' outcomes show, with its likeliest cause. Empty if they show none yet.
// `met_station` if a relay has answered on this network, however long ago.
std::optional<Status> status_of(const Assessment& assessment, bool met_station,
                                const config::Bundle& bundle, const tls::TrustStore& roots,
                                WallTime today);

Status with_shortage(Status status, Shortage::Degree shortage);

// The network or the station seems to be away.
constexpr bool is_cut_off(Status status) {
  return status != Status::kConnecting && status != Status::kConnected &&
         status != Status::kLittleRoom && status != Status::kNoRoom && status != Status::kPagesWait;
}

}  // namespace refract::client
