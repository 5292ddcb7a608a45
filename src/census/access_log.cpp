#include "census/access_log.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>
#include <optional>

namespace refract::census {
namespace {

using Text = absl::string_view;
using Words = std::vector<Text>;

struct Request {
  // Empty if the line does not say. It may have a port.
  std::string host;
  std::string method;
  std::string target;
  unsigned status = 0;
  std::string agent;
};

Words words_of(Text text) { return absl::StrSplit(text, ' ', absl::SkipEmpty()); }

std::optional<Request> from_json(Text line) try {
  const auto entry = nlohmann::json::parse(line);
  const auto& request = entry.at("request");
  const auto& status = entry.at("status");
  return Request{request.at("host"), request.at("method"), request.at("uri"),
                 status == 200 ? 200U : 0U,
                 request.value(nlohmann::json::json_pointer("/headers/User-Agent/0"), "")};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

// Apache escapes a quote with a backslash, and the others spell it in hex.
Words split_at_quotes(Text line) {
  Words parts;
  size_t start = 0;
  for (size_t i = 0; i < line.size(); ++i) {
    if (line[i] == '\\') {
      ++i;
    } else if (line[i] == '"') {
      parts.push_back(line.substr(start, i - start));
      start = i + 1;
    }
  }
  parts.push_back(line.substr(start));
  return parts;
}

// [HOST:PORT] CLIENT - USER [TIME] "REQUEST" STATUS BYTES ["REFERRER" "AGENT"], or HAProxy's
// ... T/T/T/T/T STATUS BYTES ... "REQUEST"
std::optional<Request> from_text(Text line) {
  const Words parts = split_at_quotes(line);
  if (parts.size() < 3) {
    return std::nullopt;
  }
  const Words before = words_of(parts[0]);
  const Words asked = words_of(parts[1]);
  const Words after = words_of(parts[2]);
  const auto timers =
      std::ranges::find_if(before, [](Text word) { return std::ranges::count(word, '/') == 4; });
  const bool is_haproxy = after.empty() && before.end() - timers > 1;
  Request request;
  if (!absl::SimpleAtoi(is_haproxy ? timers[1] : after.empty() ? "" : after[0], &request.status)) {
    return std::nullopt;
  }
  // Anything at all may have been sent as a request.
  if (asked.size() == 3) {
    request.method = std::string(asked[0]);
    Text target = asked[1];
    if (absl::ConsumePrefix(&target, "https://") || absl::ConsumePrefix(&target, "http://")) {
      request.host = std::string(target.substr(0, target.find('/')));
      target.remove_prefix(request.host.size());
    } else if (!is_haproxy && before.size() == 6 && before[2] == "-") {
      request.host = std::string(before[0]);
    }
    request.target = std::string(target);
  }
  request.agent = std::string(parts.size() > 5 ? parts[5] : "");
  return request;
}

bool is_robot(Text agent) {
  const std::string lower = absl::AsciiStrToLower(agent);
  return std::ranges::any_of(std::array{"bot", "crawl", "spider"},
                             [&](const char* word) { return absl::StrContains(lower, word); });
}

// It goes into requests as it is.
bool is_plain(Text target) {
  return absl::StartsWith(target, "/") && target.size() <= AccessLog::kLongestTarget &&
         std::ranges::all_of(
             target, [](char c) { return absl::ascii_isgraph(c) && c != '\\' && c != '"'; });
}

}  // namespace

void AccessLog::add(std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t end = bytes.find('\n');
    line_ += bytes.substr(0, std::min(end, kLongestLine + 1 - line_.size()));
    if (end == std::string_view::npos) {
      return;
    }
    end_line();
    bytes.remove_prefix(end + 1);
  }
}

void AccessLog::end_file() { end_line(); }

void AccessLog::end_line() {
  const std::string whole = std::exchange(line_, {});
  const Text line = absl::StripAsciiWhitespace(whole);
  if (line.empty()) {
    return;
  }
  const std::optional<Request> request = whole.size() > kLongestLine ? std::nullopt
                                         : line[0] == '{'            ? from_json(line)
                                                                     : from_text(line);
  if (!request) {
    ++lines_.unreadable;
    return;
  }
  const std::string host = request->host.substr(0, request->host.find(':'));
  if (request->method != "GET" || request->status != 200 || !is_plain(request->target) ||
      is_robot(request->agent) || !(host.empty() || absl::EqualsIgnoreCase(host, host_))) {
    ++lines_.left_out;
    return;
  }
  ++lines_.counted;
  ++counts_[request->target];
  if (counts_.size() > kMostTargets) {
    for (uint64_t least = 2; counts_.size() > kMostTargets / 2; least *= 2) {
      absl::erase_if(counts_, [&](const auto& each) { return each.second < least; });
    }
  }
}

}  // namespace refract::census
