#pragma once

namespace refract::relay {

// What a flow's next turn will probably have to do. It decides which memory is fetched ahead, so a
// wrong guess costs only time.
struct Expected {
  bool acks = false;
  // A step of the visit.
  bool step = false;
  // To seal one or to open one, and the second of these.
  bool record = false;
  bool clients_record = false;
};

}  // namespace refract::relay
