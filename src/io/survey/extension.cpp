#include "io/survey/extension.hpp"

#include <nlohmann/json.hpp>

namespace refract::io {
namespace {

using nlohmann::json;

constexpr size_t kLargestSample = 10'000'000;

constexpr std::string_view kManifest = R"({
  "name": "Survey", "version": "1", "manifest_version": 3,
  "permissions": ["declarativeNetRequest"], "host_permissions": ["<all_urls>"],
  "declarative_net_request": {"rule_resources": [{"id": "get", "enabled": true, "path": "rules.json"}]}
})";

constexpr std::string_view kRules = R"([
  {"id": 1, "action": {"type": "block"}, "condition": {"excludedRequestMethods": ["get"]}},
  {"id": 2, "action": {"type": "block"},
   "condition": {"excludedRequestMethods": ["get"], "resourceTypes": ["main_frame"]}},
  {"id": 3, "action": {"type": "redirect", "redirect": {"regexSubstitution": "\\1"}},
   "condition": {"regexFilter": "^https://[^/]*/(.*)$", "requestDomains": ["filter.invalid"],
                 "resourceTypes": ["main_frame"]}}
])";

// It does what a person would, so the page itself makes the request. The page that answers a form
// has a referrer, and is left alone.
constexpr std::string_view kUploader = R"(
const field = document.querySelector('input[type=file]');
if (field && !document.referrer) {
  fetch(chrome.runtime.getURL(sample)).then(answer => answer.blob()).then(blob => {
    const chosen = new DataTransfer();
    chosen.items.add(new File([blob], sample, {type: blob.type}));
    field.files = chosen.files;
    const buttons = '[type=submit], button:not([type])';
    const button = (field.form ?? field.closest(`div:has(${buttons})`))?.querySelector(buttons);
    for (const kind of ['input', 'change']) field.dispatchEvent(new Event(kind, {bubbles: true}));
    button?.click();
  });
})";

}  // namespace

void Extension::write_to(const Path& folder) const {
  json manifest = json::parse(kManifest);
  json rules = json::parse(kRules);
  if (!may_post_to.empty()) {
    const json condition{{"urlFilter", "|" + may_post_to},
                         {"requestMethods", {"post"}},
                         {"resourceTypes", {"main_frame", "sub_frame", "xmlhttprequest", "ping"}}};
    rules.push_back(
        {{"id", 4}, {"priority", 2}, {"action", {{"type", "allow"}}}, {"condition", condition}});
  }
  if (may_open_sockets) {
    const json condition{{"urlFilter", "|wss" + may_post_to.substr(may_post_to.find(':'))},
                         {"resourceTypes", {"websocket"}}};
    rules.push_back(
        {{"id", 5}, {"priority", 2}, {"action", {{"type", "allow"}}}, {"condition", condition}});
  }
  if (!upload.empty()) {
    const std::string name = "sample" + upload.extension().string();
    write_file(folder / name, read_file(upload, kLargestSample));
    write_file(folder / "upload.js",
               fmt::format("const sample = {};{}", json(name).dump(), kUploader));
    manifest["content_scripts"] = {{{"matches", {"https://*/*"}},
                                    {"include_globs", {may_post_to + "*"}},
                                    {"js", {"upload.js"}}}};
    manifest["web_accessible_resources"] = {{{"matches", {"https://*/*"}}, {"resources", {name}}}};
  }
  write_file(folder / "manifest.json", manifest.dump());
  write_file(folder / "rules.json", rules.dump());
}

std::vector<Path> samples_in(const Path& folder) {
  std::vector<Path> files;
  std::error_code cause;
  for (const auto& entry : std::filesystem::directory_iterator(folder, cause)) {
    if (entry.is_regular_file() && !entry.path().filename().string().starts_with('.')) {
      if (entry.file_size() > kLargestSample) {
        throw Error("{} is over {} MB", entry.path().string(), kLargestSample / 1'000'000);
      }
      // A slip of the hand must not send the station's keys to a site.
      if ((entry.status().permissions() & std::filesystem::perms::others_read) ==
          std::filesystem::perms::none) {
        throw Error("{} is private; a sample must be readable by all", entry.path().string());
      }
      files.push_back(entry);
    }
  }
  if (files.empty()) {
    throw Error("{} holds no file to upload{}", folder.string(),
                cause ? ": " + cause.message() : "");
  }
  return files;
}

}  // namespace refract::io
