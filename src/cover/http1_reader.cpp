#include <absl/strings/match.h>

#include "cover/http_reader.hpp"
#include "cover/request_writer.hpp"
#include "cover/websocket.hpp"
#include "wire/http1.hpp"

namespace refract::cover {
namespace {

using State = Http1Parser::State;

// Any other answer may name an upgrade too, as an offer.
bool switches(const Http1Head& head) {
  return head.status == 0 ? head.upgrade : head.status == 101;
}

Head convert(const Http1Head& parsed) {
  Head head{.method = parsed.method, .target = parsed.target, .status = parsed.status};
  head.opens_socket =
      switches(parsed) &&
      absl::EqualsIgnoreCase(std::string(parsed.find("upgrade").value_or("")), "websocket");
  for (const auto& [name, value] : parsed.fields) {
    head.fields.push_back({name, value});
    if (absl::EqualsIgnoreCase(name, "cookie")) {
      head.cookie_size += std::string_view("Cookie: \r\n").size() + value.size();
    } else if (yields_to_offer(name) && !(head.opens_socket && is_needed_by_socket(name))) {
      head.minor_size += name.size() + std::string_view(": \r\n").size() + value.size();
    }
  }
  return head;
}

class Http1Reader final : public HttpReader {
 public:
  explicit Http1Reader(Side sender)
      : parser_(
            sender == Side::kClient ? Http1Parser::Kind::kRequests : Http1Parser::Kind::kResponses,
            kMaxHead),
        frames_(sender) {}

  std::optional<std::vector<Piece>> read(ByteView bytes) override {
    std::vector<Piece> pieces;
    while (!bytes.empty() && !is_socket_) {
      const State part = parser_.state();
      Piece& piece = pieces.emplace_back(
          part == State::kHead ? Piece::Kind::kHead : Piece::Kind::kBody, stream_, bytes.size());
      while (!bytes.empty() && parser_.state() == part && !parser_.failed()) {
        piece.payload += parser_.read(bytes).size();
      }
      piece.size -= bytes.size();
      if (parser_.failed() || !finish(piece)) {
        return std::nullopt;
      }
    }
    return frames_.read(bytes, stream_, pieces) ? std::optional(std::move(pieces)) : std::nullopt;
  }

 private:
  // False at an upgrade to anything but a WebSocket.
  bool finish(Piece& piece) {
    if (piece.kind == Piece::Kind::kHead && parser_.state() != State::kHead) {
      piece.head = convert(parser_.head());
      if (switches(parser_.head())) {
        is_socket_ = piece.last = piece.head->opens_socket && parser_.state() == State::kDone;
        return is_socket_;
      }
    }
    if (parser_.state() == State::kDone) {
      // An interim response is followed by another to the same request.
      piece.last = parser_.head().status / 100 != 1;
      stream_ += piece.last ? 1 : 0;
      parser_.restart();
    }
    return true;
  }

  Http1Parser parser_;
  uint32_t stream_ = 1;
  FrameReader frames_;
  bool is_socket_ = false;
};

}  // namespace

std::unique_ptr<HttpReader> HttpReader::http1(Side sender) {
  return std::make_unique<Http1Reader>(sender);
}

}  // namespace refract::cover
