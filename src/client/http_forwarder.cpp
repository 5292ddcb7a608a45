#include "client/http_forwarder.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

namespace refract::client {
namespace {

constexpr unsigned kContinue = 100;
constexpr unsigned kSwitchingProtocols = 101;
constexpr unsigned kNoContent = 204;
constexpr unsigned kResetContent = 205;
constexpr unsigned kNotModified = 304;
constexpr unsigned kPasswordNeeded = 407;
constexpr unsigned kBadGateway = 502;
constexpr std::string_view kCloses = "Connection: close\r\n";
constexpr std::string_view kStays = "Connection: keep-alive\r\n";
constexpr std::string_view kUpgrades = "Connection: Upgrade\r\nUpgrade: websocket\r\n";

// A program would take any other protocol, such as h2c, for the proxy's, and use it for all sites.
bool is_for_websocket(const Http1Head& head) {
  return head.upgrade &&
         absl::EqualsIgnoreCase(std::string(head.find("upgrade").value_or("")), "websocket");
}

// The close of a connection is what tells a program that its upload has arrived.
bool may_follow(const Http1Head& request) {
  const std::string wish(request.find("proxy-connection").value_or(""));
  return request.version == 11 && request.keep_alive && !absl::EqualsIgnoreCase(wish, "close") &&
         !request.upgrade && !request.chunked && request.content_length.value_or(0) == 0 &&
         !request.find("expect");
}

// Parsers differ over repeated or unusual fields, lengths past 31 bits, and whether a 205 has a
// body. Trailers would be lost in rewriting.
bool has_plain_end(const Http1Head& answer) {
  const auto framings = std::ranges::count_if(answer.fields, [](const Http1Head::Field& field) {
    return absl::EqualsIgnoreCase(field.name, "content-length") ||
           absl::EqualsIgnoreCase(field.name, "transfer-encoding");
  });
  if (answer.version != 11 || answer.status < 200 || answer.status == kResetContent ||
      framings > 1 || answer.find("trailer")) {
    return false;
  }
  if (answer.status == kNotModified || answer.status == kNoContent) {
    return framings == 0 || answer.find("content-length") == "0";
  }
  return answer.content_length
             ? *answer.content_length <= INT32_MAX &&
                   answer.find("content-length") == std::to_string(*answer.content_length)
             : answer.find("transfer-encoding") == "chunked";
}

// Ends a head with its fields, and with `ours` in place of those that concern only one connection.
Bytes with_fields(std::string text, const Http1Head& head, std::string_view ours) {
  constexpr std::array kOwn{"host", "connection", "keep-alive", "upgrade", "http2-settings"};
  for (const auto& [name, value] : head.fields) {
    const std::string lower = absl::AsciiStrToLower(name);
    const bool own = std::ranges::count(kOwn, lower) > 0 || lower.starts_with("proxy-");
    text += own ? "" : fmt::format("{}: {}\r\n", name, value);
  }
  return to_bytes(as_bytes(fmt::format("{}{}\r\n", text, ours)));
}

Bytes answer_head(const Http1Head& head, std::string_view ours) {
  return with_fields(
      fmt::format("HTTP/1.{} {:03} {}\r\n", head.version % 10, head.status, head.reason), head,
      ours);
}

// Takes the front of `input` that is sound and belongs to the parser's message.
ByteView take_body(Http1Parser& parser, ByteView& input) {
  const ByteView offered = input;
  size_t sound = 0;
  while (!input.empty() && parser.is_reading()) {
    parser.read(input);
    sound = parser.failed() ? sound : offered.size() - input.size();
  }
  return offered.first(sound);
}

// The same for chunks, which come out in their plainest form.
Bytes rewrite_chunks(Http1Parser& parser, ByteView& input) {
  Bytes chunks;
  while (!input.empty() && parser.is_reading()) {
    const ByteView payload = parser.read(input);
    if (!payload.empty() || parser.state() == Http1Parser::State::kDone) {
      append(chunks, as_bytes(fmt::format("{:x}\r\n{}\r\n", payload.size(), as_text(payload))));
    }
  }
  return chunks;
}

}  // namespace

Bytes http_refusal(unsigned status, std::string_view why) {
  return to_bytes(as_bytes(
      fmt::format("HTTP/1.1 {}\r\n{}Content-Type: text/plain\r\nContent-Length: {}\r\n{}\r\n{}\n",
                  http_status(status),
                  status == kPasswordNeeded ? "Proxy-Authenticate: Basic realm=\"proxy\"\r\n" : "",
                  why.size() + 1, kCloses, why)));
}

HttpForwarder::HttpForwarder(Http1Parser request, std::string_view authority, std::string_view path)
    : request_(std::move(request)),
      answer_(request_.head().method == "HEAD" ? Http1Parser::Kind::kResponsesToHead
                                               : Http1Parser::Kind::kResponses,
              kLongestHead),
      may_keep_(may_follow(request_.head())) {
  const Http1Head& head = request_.head();
  request_head_ =
      with_fields(fmt::format("{} {}{} HTTP/1.{}\r\nHost: {}\r\n", head.method,
                              path.starts_with('/') ? "" : "/", path, head.version % 10, authority),
                  head,
                  is_for_websocket(head) ? kUpgrades
                  : may_keep_            ? kStays
                                         : kCloses);
}

ByteView HttpForwarder::own_part(ByteView from_program) {
  if (stage_ == Stage::kWebSocket) {
    return from_program;
  }
  const ByteView own = take_body(request_, from_program);
  has_sent_more_ |= !from_program.empty();
  // A program that is further ahead than this asks again when the connection closes.
  may_keep_ &= stage_ == Stage::kKept || later_bytes_.size() + from_program.size() <= kLongestHead;
  if (may_keep_) {
    append(later_bytes_, from_program);
  }
  if (request_.failed()) {
    error_ = "the chunks of a program's HTTP request are malformed";
  }
  return own;
}

Bytes HttpForwarder::read_answer(ByteView from_site) {
  Bytes passed;
  may_go_unanswered_ = false;
  while (stage_ == Stage::kHead && !from_site.empty()) {
    append(passed, read_head(from_site));
  }
  if (stage_ == Stage::kWebSocket) {
    append(passed, from_site);
  } else if (stage_ == Stage::kBody) {
    append(passed, read_body(from_site));
  }
  if (stage_ == Stage::kKept && is_followed_) {
    left_over_ = from_site.size();
  } else if (stage_ == Stage::kKept && !from_site.empty()) {
    stage_ = Stage::kAnswered;
  }
  return passed;
}

Bytes HttpForwarder::read_body(ByteView& from_site) {
  Bytes passed = rewrites_chunks_ ? rewrite_chunks(answer_, from_site)
                                  : to_bytes(take_body(answer_, from_site));
  if (answer_.state() == Http1Parser::State::kDone) {
    stage_ = may_keep_ ? Stage::kKept : Stage::kAnswered;
  } else if (answer_.failed()) {
    error_ = "the chunks of a site's HTTP answer are malformed";
  }
  return passed;
}

// A program sees for itself that a body is cut.
Bytes HttpForwarder::read_end() {
  stage_ = stage_ == Stage::kKept || may_go_unanswered_ ? Stage::kAnswered : stage_;
  return stage_ == Stage::kHead ? refuse("The site closed the connection without a whole answer.")
                                : Bytes();
}

Bytes HttpForwarder::read_head(ByteView& from_site) {
  answer_.read(from_site);
  if (answer_.failed()) {
    return refuse("The site's answer is not valid HTTP.");
  }
  if (answer_.state() == Http1Parser::State::kHead) {
    return {};
  }
  const Http1Head& head = answer_.head();
  if (head.status == kSwitchingProtocols) {
    if (!is_for_websocket(request_.head()) || !is_for_websocket(head)) {
      return refuse("The site changed to a protocol that it was not offered.");
    }
    if (has_sent_more_ || request_.state() != Http1Parser::State::kDone) {
      return refuse("The program did not wait for the site to agree to a WebSocket.");
    }
    stage_ = Stage::kWebSocket;
    return answer_head(head, kUpgrades);
  }
  if (head.status / 100 != 1) {
    stage_ = Stage::kBody;
    may_keep_ &= head.keep_alive && has_plain_end(head);
    rewrites_chunks_ = may_keep_ && head.chunked;
    return answer_head(head, may_keep_ ? kStays : kCloses);
  }
  // Some programs take an interim answer that they did not ask for as the final one, and would
  // then take the final one as the next site's.
  const bool is_awaited = head.status == kContinue && request_.head().find("expect");
  Bytes interim = is_awaited ? answer_head(head, "") : Bytes();
  answer_.restart();
  return interim;
}

Bytes HttpForwarder::refuse(std::string_view why) {
  stage_ = Stage::kAnswered;
  return http_refusal(kBadGateway, why);
}

}  // namespace refract::client
