#include "io/survey/net_log.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

namespace refract::io {

std::map<std::string, std::set<std::string>> fetched_by_pages(std::string_view net_log) {
  constexpr std::string_view kScheme = "https://";
  std::map<std::string, std::set<std::string>> urls;
  // Each event has a line.
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(net_log.data(), net_log.size()), '\n')) {
    if (!absl::StrContains(line, R"("initiator":"https://)")) {
      continue;
    }
    const auto event =
        nlohmann::json::parse(line.begin(), line.begin() + (line.rfind('}') + 1), nullptr, false);
    if (!event.contains("params") || event["params"].value("method", "") != "GET") {
      continue;
    }
    const std::string url = event["params"].value("url", "");
    const size_t end = url.find_first_of(":/@", kScheme.size());
    if (url.starts_with(kScheme) && end != std::string::npos && url[end] == '/') {
      urls[url.substr(kScheme.size(), end - kScheme.size())].insert(url);
    }
  }
  return urls;
}

bool names_socket(std::string_view log, std::string_view host) {
  return std::ranges::any_of(std::array{'/', ':'}, [&](char end) {
    return log.find("wss://" + std::string(host) + end) != std::string_view::npos;
  });
}

bool has_event_stream(std::string_view net_log) {
  return absl::StrContains(absl::AsciiStrToLower({net_log.data(), net_log.size()}),
                           R"("content-type: text/event-stream)");
}

}  // namespace refract::io
