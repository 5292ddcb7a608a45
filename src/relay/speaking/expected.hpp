#pragma once

namespace refract::relay {

// What a flow's next turn will probably have to do. It decides which memory is fetched ahead, so a
// wrong guess costs only time.
struct Expected {
  bool acks = false;
  // A step of the visit.
  bool step = false;
  // To seal one or to open one.
  bool record = false;
};

}  // namespace refract::relay
