#pragma once

// What a mix of decoys costs its users, found by running the real client on it in virtual time.

#include "wire/bytes.hpp"

namespace refract::model {

// Each is the median of a few users'. What never finishes takes infinitely long.
struct Costs {
  struct Use {
    double seconds = 0;
    double megabytes = 0;
    // Of the user who pays most.
    double most_megabytes = 0;
  };

  // A page of kPageMegabytes, and the same with no censor.
  Use page;
  Use direct_page;
  // The wait for nine answers in ten, and an hour, at a line every 7 s.
  Use chat;
  // The same for the pushes to an idle messenger.
  Use idling;
  // One megabyte.
  Use upload;
};

inline constexpr double kPageMegabytes = 2;

// `profiles` are in their stored form. Every decoy is taken to work for every user.
Costs costs_of(std::span<const Bytes> profiles);

}  // namespace refract::model
