#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cover/profile.hpp"

namespace refract::cover {

struct Head {
  struct Field {
    std::string name;
    std::string value;
  };

  std::string method;
  std::string target;
  unsigned status = 0;
  // Without HTTP/2's pseudo-fields. Names are as they were sent.
  std::vector<Field> fields;
  // The bytes that Cookie fields took on the wire.
  size_t cookie_size = 0;
  // The same for a Date field, under HTTP/2 only.
  size_t date_size = 0;
  // The same for all fields but cookies that would yield to an offer.
  size_t minor_size = 0;
  // It asks for a WebSocket, or grants one. Frames follow it.
  bool opens_socket = false;

  // In any letter case.
  [[nodiscard]] std::optional<std::string> find(const char* name) const;
  [[nodiscard]] std::optional<uint64_t> content_length() const;
};

// The bytes of one head, body or control frame that lay in one record.
struct Piece {
  // The last three are a WebSocket's: data, a Ping or Pong, and the Close.
  enum class Kind : uint8_t { kControl, kHead, kBody, kMessage, kHeartbeat, kSocketClose };

  Kind kind = Kind::kControl;
  // HTTP/2's stream. Under HTTP/1.1, the number of the request, from 1.
  uint32_t stream = 0;
  size_t size = 0;
  // Of a body: its size without framing.
  size_t payload = 0;
  // Its message ends here.
  bool last = false;
  // Set in the piece that completes a head.
  std::optional<Head> head;
  // Set in the piece that completes a control frame, or the preface.
  Bytes frame;
  // A WebSocket's frame ends here, and its payload if it is a server's Ping.
  bool ends_frame = false;
  std::optional<Bytes> ping;

  [[nodiscard]] bool is_frame() const { return kind >= Kind::kMessage; }
  // What it adds to Step::milestones, if the server sent it.
  [[nodiscard]] unsigned milestones() const;
};

// Follows one direction of an HTTP connection, record by record. It keeps no body.
class HttpReader {
 public:
  static std::unique_ptr<HttpReader> make(Protocol protocol, Side sender);
  virtual ~HttpReader() = default;

  // Nothing if `bytes` breaks the protocol. The reader is of no use after that.
  virtual std::optional<std::vector<Piece>> read(ByteView bytes) = 0;

 protected:
  static constexpr size_t kMaxHead = 1 << 16;

 private:
  static std::unique_ptr<HttpReader> http1(Side sender);
  static std::unique_ptr<HttpReader> http2(Side sender);
};

}  // namespace refract::cover
