#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace refract::cover {

// One response, in bytes with their HTTP framing.
struct Answer {
  uint32_t head = 0;
  // The server has its body in these portions, and flushes after each if the socket takes it.
  std::vector<uint32_t> portions;

  [[nodiscard]] uint64_t size() const;
};

// All that chance decides while a server answers a page's requests: when its socket is full.
struct Congestion {
  // The bytes that the socket takes at first, and each time that it has room again.
  uint32_t room = UINT32_MAX;
  uint32_t refill = UINT32_MAX;
  // A client sends ten requests in a round trip. The socket refills so often before the next ten.
  uint32_t refills_per_batch = 0;
};

// A single portion is cut alike however full the socket is.
inline bool depends_on_chance(std::span<const Answer> answers) {
  return answers.size() > 1 || answers.front().portions.size() > 1;
}

// The content of each record in which a server answers requests that were made together.
//
// While the socket has room, each portion leaves in records of its own. Once it is full, frames of
// up to `frame` bytes queue up: heads first, then two portions of each answer. They leave back to
// back in full records, which hides where one object ends. That is how nginx writes.
std::vector<uint16_t> write_answers(std::span<const Answer> answers, uint32_t frame,
                                    const Congestion& congestion);

}  // namespace refract::cover
