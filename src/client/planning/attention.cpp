#include "client/planning/attention.hpp"

#include "client/planning/need.hpp"

namespace refract::client {
namespace {

constexpr Duration kLongestAnswer = 2s;
constexpr Duration kSilenceAfterALine = 800ms;
constexpr Duration kConversation = 20s;
// A stream must still learn of its relay's death within 5 s.
constexpr Duration kSilenceOfTheIdle = 4600ms;

}  // namespace

void Attention::observe(const tunnel::Tunnel& tunnel, Instant spoke, Instant now) {
  const uint64_t count = tunnel.counters().user_bytes + tunnel.datagrams_sent().count +
                         tunnel.datagrams_received().count;
  heard_ = std::exchange(count_, count) == count ? heard_ : now;
  spoke_ = spoke;
}

Duration Attention::longest_silence(Instant now) const {
  if (spoke_ > std::max(heard_, now - kLongestAnswer)) {
    return kSilenceAfterALine;
  }
  return std::max(spoke_, heard_) > now - kConversation ? kLongestSilence : kSilenceOfTheIdle;
}

}  // namespace refract::client
