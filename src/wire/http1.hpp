#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "wire/bytes.hpp"

namespace refract {

struct Http1Head {
  struct Field {
    std::string name;
    std::string value;
  };

  // Of a request.
  std::string method;
  std::string target;
  // Of a response.
  unsigned status = 0;
  std::string reason;

  // 10 or 11.
  unsigned version = 0;
  // Names are as they were sent.
  std::vector<Field> fields;
  std::optional<uint64_t> content_length;
  bool chunked = false;
  bool upgrade = false;
  // Its sender means to keep the connection.
  bool keep_alive = false;

  // The first field of that name, in any letter case.
  [[nodiscard]] std::optional<std::string_view> find(std::string_view name) const;
};

// Reads HTTP/1 messages from bytes that come in any pieces, with Boost.Beast. It takes what
// RFC 9112 lets a recipient take: bare line feeds, leading empty lines, extra spaces in the first
// line, and spaces before the colon of a response's field. It also takes spaces behind a chunk's
// size, as servers do.
class Http1Parser {
 public:
  enum class Kind : uint8_t { kRequests, kResponses };
  enum class State : uint8_t { kHead, kBody, kDone, kMalformed, kTooLong };

  // `longest_head` also bounds a chunk's framing. Neither may have over 1,000 lines.
  Http1Parser(Kind kind, size_t longest_head);
  Http1Parser(Http1Parser&& other) noexcept;
  ~Http1Parser();

  // Takes bytes from the front of `input`, and stops where a head or a message ends. Returns those
  // that are payload. Takes nothing unless is_reading().
  ByteView read(ByteView& input);
  // Starts on the next message.
  void restart();

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool is_reading() const { return state_ < State::kDone; }
  [[nodiscard]] bool failed() const { return state_ > State::kDone; }
  // In kBody and kDone.
  [[nodiscard]] const Http1Head& head() const;

  class Engine;

 private:
  bool take_line(ByteView& input);
  void handle_head_line();
  void handle_framing_line();
  size_t put(std::string_view text);

  Kind kind_;
  size_t longest_head_;
  std::unique_ptr<Engine> engine_;
  State state_ = State::kHead;
  // A whole one has lost its ending.
  std::string line_;
  // Whole lines that Beast has yet to take.
  std::string lines_;
  // Of the head, or of the framing since the last payload.
  struct {
    size_t bytes = 0;
    size_t lines = 0;
  } held_;
  bool started_ = false;
  bool follows_payload_ = false;
};

// "404 Not Found".
std::string http_status(unsigned code);

}  // namespace refract
