#pragma once

#include "relay/speaking/voice.hpp"

namespace refract::relay {

// A relay that has been away may lack the newest profiles, which the others have.
bool lacks_visit(Context& context, const backplane::Orphan& orphan);

// The voice of a dead relay's flow, which plays the rest of the visit with filler. Without a will
// that it can carry out, it resets the connection as the decoy would and returns null.
std::unique_ptr<Voice> succeed(Context& context, const Notices& notices,
                               const backplane::ClaimReply& won, Tap& gate, Instant now);

}  // namespace refract::relay
