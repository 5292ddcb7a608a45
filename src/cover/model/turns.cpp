#include "cover/model/turns.hpp"

#include <map>

namespace refract::cover {
namespace {

bool is_control(const Piece& piece) { return piece.kind == Piece::Kind::kControl; }

uint32_t control_bytes(const Event& event) {
  uint32_t bytes = 0;
  for (const Piece& piece : event.pieces) {
    bytes += is_control(piece) ? piece.size : 0;
  }
  return bytes;
}

class Splitter {
 public:
  explicit Splitter(bool multiplexed) : multiplexed_(multiplexed) {}

  bool add_client(const Event& event) {
    if (std::ranges::all_of(event.pieces, is_control)) {
      const bool opens = places_.empty() || (made_.turns.size() == 1 && is_greeting(event));
      (opens ? made_.opening.records : made_.turns.back().afterword.records)
          .client.push_back(event.size);
      made_.opening.before_request += places_.empty() ? 1 : 0;
      return true;
    }
    if (!made_.turns.empty()) {
      made_.turns.back().afterword.carried += control_bytes(event);
    }
    return std::ranges::all_of(event.pieces,
                               [&](const Piece& piece) { return is_control(piece) || ask(piece); });
  }

  bool add_server(const Event& event) {
    if (std::ranges::all_of(event.pieces, is_control)) {
      (turn_ == nullptr ? made_.opening.records : turn_->afterword.records)
          .server.push_back(event.size);
      return true;
    }
    const bool takes_head = turn_ == nullptr && is_control(event.pieces.front()) &&
                            event.pieces.back().kind == Piece::Kind::kHead;
    if (!std::ranges::all_of(
            event.pieces, [&](const Piece& piece) { return is_control(piece) || answer(piece); })) {
      return false;
    }
    if (takes_head) {
      made_.opening.takes_head = true;
      made_.opening.records.server.push_back(kRecordFrame + control_bytes(event));
    } else {
      turn_->answers.push_back(event.size - kRecordFrame);
    }
    flushed_ = event.size < kMaxRecordSize;
    return true;
  }

  std::optional<Turns> finish() && {
    return places_.empty() || finished_ != places_.size() ? std::nullopt
                                                          : std::optional(std::move(made_));
  }

 private:
  // The acknowledgement of the server's SETTINGS may follow the first request.
  static bool is_greeting(const Event& event) {
    return !event.pieces.empty() && event.pieces.front().stream == 0;
  }

  bool ask(const Piece& piece) {
    if (!piece.head || !piece.last) {
      return false;
    }
    Turns::Fetch fetch{.request = piece.head->method + " " + piece.head->target,
                       .request_size = static_cast<uint32_t>(piece.size),
                       .cookie = static_cast<uint32_t>(piece.head->cookie_size)};
    std::vector<Turns::Turn>& turns = made_.turns;
    const bool page = turns.empty() || is_page(fetch.request, turns[0].fetches[0].request);
    if (page || !multiplexed_ || turns.back().is_page) {
      turns.push_back({.is_page = page});
    }
    places_[piece.stream] = {turns.size() - 1, turns.back().fetches.size()};
    turns.back().fetches.push_back(std::move(fetch));
    return true;
  }

  bool answer(const Piece& piece) {
    const auto place = places_.find(piece.stream);
    if (place == places_.end()) {
      return false;
    }
    turn_ = &made_.turns[place->second.first];
    Turns::Fetch& fetch = turn_->fetches[place->second.second];
    finished_ += piece.last ? 1 : 0;
    if (piece.kind == Piece::Kind::kHead) {
      fetch.head += piece.size;
      fetch.portions = {0};
    } else {
      if (piece.stream != stream_) {
        fetch.portions.clear();
      } else if (!fetch.portions.empty()) {
        if (flushed_ && fetch.body > 0) {
          fetch.portions.push_back(0);
        }
        fetch.portions.back() += piece.size;
      }
      fetch.body += piece.size;
      made_.longest_piece = std::max<uint32_t>(made_.longest_piece, piece.size);
    }
    stream_ = piece.stream;
    flushed_ = false;
    return true;
  }

  bool multiplexed_;
  Turns made_;
  // By stream: its turn, and its place in that.
  std::map<uint32_t, std::pair<size_t, size_t>> places_;
  // Of the server's last piece.
  Turns::Turn* turn_ = nullptr;
  uint32_t stream_ = 0;
  bool flushed_ = false;
  size_t finished_ = 0;
};

}  // namespace

std::string extension(std::string_view request) {
  request = request.substr(0, request.find('?'));
  const size_t dot = request.find_last_of("./");
  return std::string(dot != std::string_view::npos && request[dot] == '.' ? request.substr(dot)
                                                                          : "");
}

bool is_page(std::string_view request, std::string_view first_request) {
  return extension(request) == extension(first_request);
}

std::optional<Turns> Turns::of(const Transcript& transcript, bool census) {
  Splitter splitter(transcript.protocol == Protocol::kHttp2 && !census);
  for (const Side side : kSides) {
    for (const Event& event : transcript.events[side]) {
      if (event.size > 0 &&
          !(side == Side::kClient ? splitter.add_client(event) : splitter.add_server(event))) {
        return std::nullopt;
      }
    }
  }
  return std::move(splitter).finish();
}

}  // namespace refract::cover
