#include "wire/http1.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <utility>

namespace refract {

namespace http = boost::beast::http;
using boost::beast::error_code;

class Http1Parser::Engine {
 public:
  virtual ~Engine() = default;
  virtual size_t take(std::string_view text, error_code& error) = 0;
  [[nodiscard]] virtual State progress() const = 0;

  Http1Head head;
  ByteView payload;
  uint64_t chunk_left = 0;
};

namespace {

template <bool kRequests>
class Beast final : public Http1Parser::Engine, private http::basic_parser<kRequests> {
 public:
  Beast() {
    this->header_limit(UINT32_MAX);
    this->body_limit(UINT64_MAX);
  }

  size_t take(std::string_view text, error_code& error) override {
    return this->put(boost::asio::const_buffer(text.data(), text.size()), error);
  }

  [[nodiscard]] Http1Parser::State progress() const override {
    using enum Http1Parser::State;
    return this->is_done() ? kDone : this->is_header_done() ? kBody : kHead;
  }

 private:
  using Text = boost::beast::string_view;

  void on_request_impl(http::verb /*verb*/, Text method, Text target, int version,
                       error_code& /*error*/) override {
    head.method = std::string(method);
    head.target = std::string(target);
    head.version = version;
  }

  void on_response_impl(int status, Text reason, int version, error_code& /*error*/) override {
    head.status = status;
    head.reason = std::string(reason);
    head.version = version;
  }

  void on_field_impl(http::field /*field*/, Text name, Text value, error_code& /*error*/) override {
    head.fields.push_back({std::string(name), std::string(value)});
  }

  void on_header_impl(error_code& /*error*/) override {
    if (const auto length = this->content_length()) {
      head.content_length = *length;
    }
    head.chunked = this->chunked();
    head.upgrade = this->upgrade();
    head.keep_alive = this->keep_alive();
  }

  size_t on_body_impl(Text body, error_code& /*error*/) override {
    payload = as_bytes({body.data(), body.size()});
    return body.size();
  }

  void on_chunk_header_impl(uint64_t size, Text /*extensions*/, error_code& /*error*/) override {
    chunk_left = size;
  }

  size_t on_chunk_body_impl(uint64_t /*left*/, Text body, error_code& error) override {
    chunk_left -= body.size();
    return on_body_impl(body, error);
  }

  void on_body_init_impl(const boost::optional<uint64_t>& /*size*/,
                         error_code& /*error*/) override {}
  void on_finish_impl(error_code& /*error*/) override {}
};

}  // namespace

std::optional<std::string_view> Http1Head::find(std::string_view name) const {
  const auto found = std::ranges::find_if(fields, [&](const Field& field) {
    return absl::EqualsIgnoreCase(field.name, {name.data(), name.size()});
  });
  return found == fields.end() ? std::nullopt : std::optional<std::string_view>(found->value);
}

Http1Parser::Http1Parser(Kind kind, size_t longest_head)
    : kind_(kind), longest_head_(longest_head) {
  restart();
}

Http1Parser::Http1Parser(Http1Parser&& other) noexcept = default;
Http1Parser::~Http1Parser() = default;

void Http1Parser::restart() {
  if (kind_ == Kind::kRequests) {
    engine_ = std::make_unique<Beast<true>>();
  } else {
    engine_ = std::make_unique<Beast<false>>();
  }
  state_ = State::kHead;
  held_ = {};
  started_ = follows_payload_ = false;
}

const Http1Head& Http1Parser::head() const { return engine_->head; }

ByteView Http1Parser::read(ByteView& input) {
  if (state_ == State::kHead) {
    while (state_ == State::kHead && take_line(input)) {
      handle_head_line();
    }
  } else if (state_ == State::kBody && head().chunked && engine_->chunk_left == 0) {
    if (take_line(input)) {
      handle_framing_line();
    }
  } else if (state_ == State::kBody && !input.empty()) {
    held_ = {};
    follows_payload_ = true;
    input = input.subspan(put(as_text(input)));
  }
  return std::exchange(engine_->payload, {});
}

// True if line_ is whole.
bool Http1Parser::take_line(ByteView& input) {
  // However short, each takes the room of a field.
  constexpr size_t kMostLines = 1000;
  if (held_.lines == kMostLines) {
    state_ = State::kTooLong;
    return false;
  }
  const std::string_view text = as_text(input).substr(0, longest_head_ - held_.bytes);
  const size_t end = text.find('\n');
  const size_t size = end == std::string_view::npos ? text.size() : end + 1;
  line_ += text.substr(0, size);
  input = input.subspan(size);
  held_.bytes += size;
  if (end != std::string_view::npos) {
    ++held_.lines;
    line_.resize(line_.size() - (line_.ends_with("\r\n") ? 2 : 1));
  } else if (held_.bytes == longest_head_) {
    state_ = State::kTooLong;
  }
  return end != std::string_view::npos;
}

void Http1Parser::handle_head_line() {
  constexpr size_t kBareStatusLine = std::string_view("HTTP/1.1 200").size();
  std::string line = std::exchange(line_, {});
  if (line.empty() && !started_) {
    return;
  }
  const bool first = !std::exchange(started_, true);
  if (first) {
    absl::RemoveExtraAsciiWhitespace(&line);
    line += kind_ != Kind::kRequests && line.size() == kBareStatusLine ? " " : "";
  } else if (const size_t gap = line.find_first_of(" \t:"); kind_ != Kind::kRequests && gap > 0) {
    const size_t next = line.find_first_not_of(" \t", gap);
    if (next != std::string::npos && line[next] == ':') {
      line.erase(gap, next - gap);
    }
  }
  lines_ += line + "\r\n";
  if (first || line.empty()) {
    lines_.erase(0, put(lines_));
  }
  if (line.empty() && state_ == State::kHead) {
    state_ = State::kMalformed;
  }
  if (state_ != State::kHead) {
    held_ = {};
  }
}

// Beast asserts what follows from lines that end with CR LF, so it is given no others.
void Http1Parser::handle_framing_line() {
  std::string line = std::exchange(line_, {});
  if (const size_t last = line.find_last_not_of(" \t"); last != std::string::npos) {
    line.resize(last + 1);
  }
  if (std::exchange(follows_payload_, false) && !line.empty()) {
    state_ = State::kMalformed;
    return;
  }
  // Programs skip spaces before a chunk's size, and any extension. Beast takes fewer.
  const bool is_trailer = lines_.find_first_not_of("\r\n") != std::string::npos;
  if (const size_t size_at = line.find_first_not_of(" \t");
      kind_ != Kind::kRequests && !is_trailer && size_at < line.find(';')) {
    line = std::string(absl::StripAsciiWhitespace(line.substr(0, line.find(';'))));
  }
  lines_ += line + "\r\n";
  lines_.erase(0, put(lines_));
}

size_t Http1Parser::put(std::string_view text) {
  error_code error;
  const size_t taken = engine_->take(text, error);
  state_ = error && error != http::error::need_more ? State::kMalformed : engine_->progress();
  return taken;
}

std::string http_status(unsigned code) {
  const http::status status = http::int_to_status(code);
  return fmt::format(
      "{} {}", code,
      status == http::status::unknown ? "Error" : std::string(http::obsolete_reason(status)));
}

}  // namespace refract
