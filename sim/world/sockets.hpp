#pragma once

#include "cover/samples.hpp"

namespace refract::sim {

// A stored profile of WebSockets that last for about 20 s, on which the client replies to each
// push.
Bytes sample_sockets(const cover::SampleOptions& site);

}  // namespace refract::sim
