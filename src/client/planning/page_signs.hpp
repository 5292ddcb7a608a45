#pragma once

// What the client can see of a page: sizes, counts and times, and never contents.

#include "client/fading.hpp"

namespace refract::client {

// The inputs of the page forecast. Each is the logarithm of an amount, so all are of like size.
struct PageSigns {
  enum Sign : uint8_t {
    // These first ones also set what waiting is worth.
    kAge,
    kAnnounced,
    kWritten,
    kAwaited,
    kLinkRate,
    kUpwardPrice,
    kLateness,
    kOverdue,
    kScarcity,
    kSmallness,
    kStreams,

    kRoundTrip,
    kUnsent,
    kUnsentLasts,
    kAwaitedLasts,
    kSinceSpoke,
    kSinceAnswered,
    kHostsPages,
    kHostIsKnown,
    kUsualHello,
    kConnecting,
    kGreeting,
    kOpenedNow,
    kOpenedLately,
    kGreetedNow,
    kGreetedLately,
    kAskedNow,
    kAskedLately,
    kAnnouncedNow,
    kAnnouncedLately,
    kReceivedNow,
    kReceivedLately,
    kCount
  };
  static constexpr size_t kOfWorth = kRoundTrip;

  // Amounts far below `unit` count as none. Those far above it all count alike, so that the
  // forecast is never asked about what it has not seen.
  void set(Sign sign, float amount, float unit) {
    values[sign] = std::min(std::log(1 + std::max(amount, 0.0F) / unit), 5.0F);
  }

  std::array<float, kCount> values{};
};

// A sum over the last round trip or two, and one over the last wave of requests.
class Recent {
 public:
  void add(float amount, Instant now) {
    now_.add(amount, now);
    lately_.add(amount, now);
  }
  // Sets `first` and the sign after it.
  void show(PageSigns& signs, PageSigns::Sign first, float unit, Instant now) const {
    signs.set(first, now_.at(now), unit);
    signs.set(static_cast<PageSigns::Sign>(first + 1), lately_.at(now), unit);
  }

 private:
  Fading now_{130ms};
  Fading lately_{650ms};
};

}  // namespace refract::client
