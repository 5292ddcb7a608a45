#include "census/access_log.hpp"

#include <algorithm>
#include <cstdlib>

// Random bytes seldom make a line, so the input is also tried in the midst of sound ones.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  const std::string text =
      input + "\n::1 - - [1 +0] \"GET /" + input + " HTTP/1.1\" 200 6\n" +
      R"({"status":200,"request":{"host":"a.example","method":"GET","uri":"/)" + input + "\"}}\n";
  refract::census::AccessLog whole("a.example");
  refract::census::AccessLog cut("a.example");
  whole.add(text);
  cut.add(text.substr(0, size / 2));
  cut.add(text.substr(size / 2));
  // What is counted goes into requests as it is.
  for (const auto& [target, count] : whole.counts()) {
    if (!target.starts_with('/') || std::ranges::any_of(target, [](char c) { return c <= ' '; })) {
      std::abort();
    }
  }
  if (whole.counts() != cut.counts()) {
    std::abort();
  }
  return 0;
}
