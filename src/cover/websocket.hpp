#pragma once

// The little of RFC 6455 that learning a WebSocket, and visiting one, need.

#include "cover/http_reader.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

// A client's frame with no payload: two bytes and the mask.
inline constexpr size_t kShortestClientFrame = 6;

// A server refuses an upgrade that lacks one of these, so none makes room for an offer.
bool is_needed_by_socket(std::string_view field);

// Follows the frames in one direction. It keeps no message.
class FrameReader {
 public:
  explicit FrameReader(Side sender) : sender_(sender) {}

  // Adds a piece for each frame that `bytes` holds any of. False if they break the protocol.
  [[nodiscard]] bool read(ByteView bytes, uint32_t stream, std::vector<Piece>& pieces);

 private:
  [[nodiscard]] size_t header_size() const;
  [[nodiscard]] bool begin_payload();

  Side sender_;
  // Of the frame that has begun.
  Bytes header_;
  uint64_t left_ = 0;
  Bytes ping_;
};

// Fills a plain visit's records once the real decoy has accepted its upgrade.
//
// A message of ours would reach the site's program, as a line in its chat or a key pressed. So each
// is replaced by Pongs of the same size, which are no messages (RFC 6455, section 5.5.3).
class FrameWriter {
 public:
  explicit FrameWriter(crypto::Random& random) : random_(random) {}

  void handle(const Piece& from_server);
  // Appends part.size bytes, or none unless the socket is open.
  void write(const Part& part, Writer& out);

 private:
  void write_frame(uint8_t opcode, Bytes payload, Writer& out);

  crypto::Random& random_;
  bool is_open_ = false;
  // The payload of the newest Ping that has no answer yet.
  std::optional<Bytes> ping_;
};

}  // namespace refract::cover
