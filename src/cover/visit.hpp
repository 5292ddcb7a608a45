#pragma once

#include <array>
#include <vector>

#include "tls/protocol.hpp"
#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::cover {

enum class Side : uint8_t { kClient, kServer };

constexpr Side other(Side side) { return side == Side::kClient ? Side::kServer : Side::kClient; }

inline constexpr std::array kSides{Side::kClient, Side::kServer};

template <typename T>
struct PerSide {
  T client{};
  T server{};

  T& operator[](Side side) { return side == Side::kClient ? client : server; }
  const T& operator[](Side side) const { return side == Side::kClient ? client : server; }
  bool operator==(const PerSide&) const = default;
};

// What a record adds to its content on the wire.
inline constexpr size_t kRecordFrame = tls::kHeaderSize + tls::kRecordOverhead;
inline constexpr size_t kAlertSize = kRecordFrame + 2;
// Of a record that holds one WINDOW_UPDATE.
inline constexpr size_t kWindowUpdateSize = kRecordFrame + 13;
inline constexpr size_t kMaxRecordSize = kRecordFrame + tls::kMaxPlaintext;

// A gap this long is no reaction: someone was waiting, or working elsewhere.
inline constexpr Duration kLongGap = 4ms;

enum class Action : uint8_t {
  kRecord,
  kCloseNotify,
  // close() on the socket. It is a side's last step, as kReset is.
  kClose,
  kReset,
};

// One thing that one side does. It is due `gap` after both of its causes, and never before the
// step in front of it.
struct Step {
  static constexpr uint16_t kSameGap = UINT16_MAX;

  Action action = Action::kRecord;
  // It leaves in the same write as the step in front of it.
  bool joined = false;
  // A server's record brings this many of: its first SETTINGS, a response's head, a response's end.
  // They stand in for record counts when the real decoy answers.
  uint8_t milestones = 0;
  // The server writes it before it has emptied its socket, which would send a bare ACK.
  bool unread = false;
  // A server's record that holds nothing of a response's body.
  bool bodiless = false;
  // On the wire, with the TLS header. Zero for kClose and kReset.
  uint16_t size = 0;
  // Microseconds that stand in for `gap` if the peer's cause came first: a program that is still
  // at work need not wake up.
  uint16_t busy_gap = kSameGap;
  // The causes: this many of the peer's steps have arrived, and this many of its own are done.
  uint32_t after_peer = 0;
  uint32_t after_own = 0;
  Duration gap{};
  // When it happens on a path with the seed's round trip and no other limit. For forecasts.
  Duration nominal{};

  // Given when its two causes were over.
  template <typename Time>
  [[nodiscard]] Time due(Time peer, Time own) const {
    return peer > own ? peer + gap : own + (busy_gap == kSameGap ? gap : 1us * busy_gap);
  }

  bool operator==(const Step&) const = default;
};

// A run of HTTP inside one of the client's records.
struct Part {
  enum class Kind : uint8_t {
    // HTTP/2's preface, or a frame about the whole connection. `text` holds it.
    kControl,
    // An HTTP/2 frame about `request`, such as WINDOW_UPDATE. `text` holds it with stream 0.
    kStreamControl,
    // `text` holds the method and the target, and `fields` a "name: value" line for each field.
    kHead,
    kBody,
    // A WebSocket's frames, or as much of one as lies in the record: data, a Pong, and the Close.
    kMessage,
    kHeartbeat,
    kSocketClose,
  };

  Kind kind = Kind::kControl;
  // Nothing more of its request follows.
  bool last : 1 = false;
  // A head that spells its cookie out.
  bool cookie : 1 = false;
  uint16_t size = 0;
  // An index into the client's steps.
  uint32_t step = 0;
  // Requests are numbered from 0.
  uint32_t request = 0;
  // Indexes into Profile::texts.
  uint32_t text = 0;
  uint32_t fields = 0;

  bool operator==(const Part&) const = default;
};

// The script of one connection from the end of its handshake: every record under the application
// keys, the server's tickets too. The client's clock starts as it sends its Finished, and the
// server's as that arrives. Each side's last step closes.
struct Visit {
  PerSide<std::vector<Step>> steps;
  // In the order of the client's steps.
  std::vector<Part> parts;
  // How many of the server's steps come before its answer to the first request.
  uint32_t preamble = 0;
  // The bytes of that answer's head, if it shares a record with its body and with nothing else.
  uint16_t head = 0;
  // The bytes that the visitor's cookie took in the first request.
  uint16_t cookie = 0;
  // Where each side's closing steps start.
  PerSide<uint32_t> ending;
  // Between its steps the client also sends records that are none: see cover/window_updates.hpp.
  bool has_window_updates = false;
  // Its one request opens a WebSocket.
  bool socket = false;

  // The bytes in a side's first `count` steps.
  [[nodiscard]] uint64_t offset(Side side, size_t count = SIZE_MAX) const;
  [[nodiscard]] Duration duration() const;
  // No two steps in a row are further apart than this, but for the path's own delay.
  [[nodiscard]] Duration longest_gap() const;
  // An index into the client's steps.
  [[nodiscard]] uint32_t first_request() const;
  // The client resets, and the server has no last words.
  [[nodiscard]] bool ends_in_bare_reset() const {
    return steps.client.back().action == Action::kReset && ending.server + 1 == steps.server.size();
  }

  bool operator==(const Visit&) const = default;
};

}  // namespace refract::cover
