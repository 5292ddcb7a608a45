#include <cstdlib>

#include "census/candidates.hpp"
#include "census/counter.hpp"
#include "census/hellos.hpp"
#include "census/step.hpp"
#include "census/tallier.hpp"
#include "wire/error.hpp"

// The input is tried as a hello, as frames that may be cut short, and as a stored census or tally.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  const ByteView input(data, size);
  census::name_asked_for(input);
  census::Counter counter({}, {});
  census::Tallier tallier;
  for (Reader frames(input); !frames.empty();) {
    Bytes start = to_bytes(frames.prefixed(1));
    const uint32_t whole = start.size() + frames.u8();
    tallier.count(start, whole, {});
    Head head = Head::of(start);
    head.size = whole;
    Layout layout;
    const bool is_clients = census::sender_of(census::step_of(head, layout)) == Side::kClient;
    // From enough of the client's ports to be reported.
    const size_t port = layout.transport + (is_clients ? 1 : 3);
    for (size_t i = 0; i < census::Counter::kLeastReported; ++i) {
      if (port < start.size()) {
        ++start[port];
      }
      counter.count(start, whole, {});
    }
  }
  if (const auto taken = counter.census({}); census::Census::parse(taken.to_text()) != taken) {
    std::abort();
  }
  try {
    census::Tally::parse(as_text(input));
    return 0;
  } catch (const Error&) {
    std::ignore = tallier.tally();
  }
  try {
    census::find_candidates({{census::Census::parse(as_text(input))}}, 3ms);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
