#include "client/proxy/http_forwarder.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <set>

namespace refract::client {
namespace {

constexpr unsigned kContinue = 100;
constexpr unsigned kSwitchingProtocols = 101;
constexpr unsigned kPasswordNeeded = 407;
// The site may have done the request, and programs repeat one that draws a 502.
constexpr unsigned kUnreadableAnswer = 520;
constexpr std::string_view kCloses = "Connection: close\r\n";
constexpr std::string_view kStays = "Connection: keep-alive\r\n";
constexpr std::string_view kUpgrades = "Connection: Upgrade\r\nUpgrade: websocket\r\n";

// A program would take any other protocol, such as h2c, for the proxy's, and use it for all sites.
bool is_for_websocket(const Http1Head& head) {
  return head.upgrade &&
         absl::EqualsIgnoreCase(std::string(head.find("upgrade").value_or("")), "websocket");
}

// RFC 9110 section 7.6.1. A body passes as it came, so its framing must too, whoever names it.
std::set<std::string> fields_of_one_connection(const Http1Head& head) {
  std::set<std::string> names{"host", "connection", "keep-alive", "upgrade", "http2-settings"};
  for (const auto& [name, value] : head.fields) {
    if (absl::EqualsIgnoreCase(name, "connection")) {
      for (const absl::string_view option : absl::StrSplit(value, ',')) {
        names.insert(absl::AsciiStrToLower(absl::StripAsciiWhitespace(option)));
      }
    }
  }
  names.erase("content-length");
  names.erase("transfer-encoding");
  return names;
}

// The fields that concern more than one connection.
std::string passed_fields(const Http1Head& head) {
  const std::set<std::string> left_out = fields_of_one_connection(head);
  std::string text;
  for (const auto& [name, value] : head.fields) {
    const std::string lower = absl::AsciiStrToLower(name);
    if (!left_out.contains(lower) && !lower.starts_with("proxy-")) {
      text += fmt::format("{}{}{}\r\n", name, name.empty() ? "" : ": ", value);
    }
  }
  return text;
}

// Ours come first, so that a program which gives up on some odd line has seen them.
Bytes answer_head(const Http1Head& head, std::string_view ours) {
  return to_bytes(as_bytes(fmt::format("HTTP/1.{} {} {}\r\n{}{}\r\n", head.version % 10,
                                       head.status, head.reason, ours, passed_fields(head))));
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

}  // namespace

Bytes http_refusal(unsigned status, std::string_view why) {
  return to_bytes(as_bytes(
      fmt::format("HTTP/1.1 {}\r\n{}Content-Type: text/plain\r\nContent-Length: {}\r\n{}\r\n{}\n",
                  http_status(status),
                  status == kPasswordNeeded ? "Proxy-Authenticate: Basic realm=\"proxy\"\r\n" : "",
                  why.size() + 1, kCloses, why)));
}

HttpForwarder::HttpForwarder(Http1Parser request, std::string_view authority, std::string_view path)
    : request_(std::move(request)) {
  const Http1Head& head = request_.head();
  awaits_continue_ = head.find("expect").has_value();
  // Told to close, a site may stop reading at its answer, or leave that answer's end unmarked.
  const std::string_view ours = is_for_websocket(head) ? kUpgrades
                                : head.keep_alive      ? kStays
                                                       : kCloses;
  request_head_ = to_bytes(as_bytes(fmt::format(
      "{} {}{} HTTP/1.{}\r\nHost: {}\r\n{}{}\r\n", head.method, path.starts_with('/') ? "" : "/",
      path, head.version % 10, authority, passed_fields(head), ours)));
}

ByteView HttpForwarder::own_part(ByteView from_program) {
  if (stage_ == Stage::kWebSocket) {
    return from_program;
  }
  const ByteView own = take_body(request_, from_program);
  awaits_continue_ &= own.empty();
  has_sent_more_ |= !from_program.empty();
  return own;
}

Bytes HttpForwarder::read_answer(ByteView from_site) {
  Bytes passed;
  while (stage_ == Stage::kHead && !from_site.empty()) {
    append(passed, read_head(from_site));
  }
  if (request_.state() == Http1Parser::State::kDone) {
    append(passed, stop_waiting());
  }
  if (early_) {
    append(passed, early_->pass(from_site));
  } else if (stage_ != Stage::kRefused) {
    append(passed, from_site);
  }
  return passed;
}

bool HttpForwarder::may_wait_in_vain() const {
  return early_ && early_->holds_end() && answer_.head().status / 100 != 2;
}

bool HttpForwarder::has_accepted_body() const {
  constexpr unsigned kFound = 302, kSeeOther = 303;
  const unsigned status = answer_.head().status;
  return status / 100 == 2 || status == kFound || status == kSeeOther;
}

// A program sees for itself that a body is cut, or that no answer has come. But a browser takes
// the first bytes of one for a whole page in HTTP/0.9.
Bytes HttpForwarder::read_end(bool has_begun) {
  return stage_ == Stage::kHead && (has_begun || has_hidden_answer_ || answer_.has_begun())
             ? refuse("The site closed the connection without a whole answer.")
             : stop_waiting();
}

// Java repeats a request that has drawn nothing but a 100. The end of an early 2xx stays held:
// with a whole answer, curl would take its cut upload for a success.
Bytes HttpForwarder::read_failure(tunnel::Ending ending) {
  const bool is_sites = ending == tunnel::Ending::kReset;
  if (stage_ == Stage::kHead && std::exchange(has_hidden_answer_, false)) {
    if (is_sites) {
      return refuse("The site reset the connection without a final answer.");
    }
    // For want of its last byte, the program goes on to read the reset.
    Bytes cut = http_refusal(kUnreadableAnswer, "The proxy lost its connection to the site.");
    cut.pop_back();
    return cut;
  }
  return is_sites && may_wait_in_vain() ? stop_waiting() : Bytes();
}

Bytes HttpForwarder::read_head(ByteView& from_site) {
  const AnswerHead::State state = answer_.read(from_site);
  if (state != AnswerHead::State::kDone) {
    return state == AnswerHead::State::kReading ? Bytes()
                                                : refuse("The site's answer is not valid HTTP.");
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
    return begin_body(head);
  }
  // A program needs the sign of life, but may take any other interim answer for the final one, and
  // the final one for the next site's.
  // One that asked for a 100 may send its body at each.
  const bool passes = request_.head().find("expect")
                          ? head.status == kContinue && std::exchange(awaits_continue_, false)
                          : request_.head().version > 10;
  has_hidden_answer_ |= passes && head.status != kContinue;
  answer_ = {};
  return passes ? to_bytes(as_bytes("HTTP/1.1 100 Continue\r\n\r\n")) : Bytes();
}

Bytes HttpForwarder::begin_body(Http1Head head) {
  constexpr unsigned kNoContent = 204, kNotModified = 304, kFirstError = 400;
  stage_ = Stage::kBody;
  // Otherwise the upload would stop on plain TCP too, or the site has refused it.
  const bool awaits_upload = request_.is_reading() && !awaits_continue_ && head.keep_alive &&
                             head.status < kFirstError && request_.head().version > 10;
  if (!awaits_upload) {
    return answer_head(head, kCloses);
  }
  if (head.status == kNoContent || head.status == kNotModified ||
      request_.head().method == "HEAD") {
    return early_.emplace().pass(answer_head(head, kCloses));
  }
  if (head.chunked) {
    early_.emplace();
  } else if (head.content_length) {
    early_.emplace(*head.content_length);
    head.version = 11;
    std::erase_if(head.fields, [](const Http1Head::Field& field) {
      return absl::EqualsIgnoreCase(field.name, "content-length");
    });
    head.fields.push_back({"Transfer-Encoding", "chunked"});
  }
  return answer_head(head, kCloses);
}

Bytes HttpForwarder::refuse(std::string_view why) {
  stage_ = Stage::kRefused;
  return http_refusal(kUnreadableAnswer, why);
}

}  // namespace refract::client
