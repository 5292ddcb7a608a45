#pragma once

#include "relay/handoff/handoff.hpp"
#include "relay/speaking/voice.hpp"

namespace refract::relay {

// The voice of a flow whose claim has just won. Its records carry the user's tunnel.
std::unique_ptr<Voice> take_over(Context& context, const Notices& notices, Takeover takeover,
                                 Instant now);

}  // namespace refract::relay
