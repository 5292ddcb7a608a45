#include "io/relay/dns_answer.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  refract::io::addresses_in({data, size});
  return 0;
}
