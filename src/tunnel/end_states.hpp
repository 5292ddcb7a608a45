#pragma once

// How each direction of a stream ends, as one end of the tunnel sees it. An event is a fact that
// stays true, so it may be reported again, and changes nothing until its time has come.

#include <array>
#include <cstdint>

namespace refract::tunnel {

// From the connection into the tunnel.
struct Sending {
  enum State : uint8_t {
    kOpen,
    // The connection's other side sends no more. Some of its bytes have yet to be read.
    kFinishing,
    // Its FIN is in the tunnel.
    kFinished,
    // Every byte has reached its reader's TCP.
    kDelivered,
    // The connection has broken, and that has cut the stream in either direction.
    kBroken,
  };
  enum Event : uint8_t { kFinSeen, kAllRead, kReceipt, kBreak };

  static constexpr std::array<std::array<State, 4>, 5> kNext{{
      // kFinSeen, kAllRead, kReceipt, kBreak
      {kFinishing, kFinished, kDelivered, kBroken},   // kOpen
      {kFinishing, kFinished, kDelivered, kBroken},   // kFinishing
      {kFinished, kFinished, kDelivered, kBroken},    // kFinished
      {kDelivered, kDelivered, kDelivered, kBroken},  // kDelivered
      {kBroken, kBroken, kBroken, kBroken},           // kBroken
  }};
};

// From the tunnel to the connection.
struct Receiving {
  enum State : uint8_t {
    kOpen,
    // The connection has been given every byte, and the end is clean.
    kEnded,
    // Its other side has taken them all, or has been sent the FIN, or both.
    kTaken,
    kFinSent,
    kFinUnderWay,
    // It has taken the FIN too, or never will.
    kDone,
    // An error will follow the bytes that are still to come.
    kFailing,
    // The error is here, and waits only for the reader of the bytes before it.
    kCut,
  };
  // kMayFin: the reader is still sending, or what it sent has been delivered. To any other a FIN
  // would say too much.
  enum Event : uint8_t { kCleanEnd, kMayFin, kAllTaken, kFinTaken, kWarning, kError };

  static constexpr std::array<std::array<State, 6>, 8> kNext{{
      // kCleanEnd, kMayFin, kAllTaken, kFinTaken, kWarning, kError
      {kEnded, kOpen, kOpen, kOpen, kFailing, kCut},                      // kOpen
      {kEnded, kFinSent, kTaken, kEnded, kFailing, kCut},                 // kEnded
      {kTaken, kFinUnderWay, kTaken, kTaken, kFailing, kCut},             // kTaken
      {kFinSent, kFinSent, kFinUnderWay, kFinSent, kFailing, kCut},       // kFinSent
      {kFinUnderWay, kFinUnderWay, kFinUnderWay, kDone, kFailing, kCut},  // kFinUnderWay
      {kDone, kDone, kDone, kDone, kFailing, kCut},                       // kDone
      {kFailing, kFailing, kFailing, kFailing, kFailing, kCut},           // kFailing
      {kCut, kCut, kCut, kCut, kCut, kCut},                               // kCut
  }};
};

}  // namespace refract::tunnel
