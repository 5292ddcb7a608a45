#include "apps/refractctl/site_lists.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <map>
#include <regex>

#include "config/section.hpp"
#include "wire/address.hpp"

namespace refract::ctl {
namespace {

// A # between quotes is part of a cell, unless a spreadsheet has quoted a whole comment.
std::string without_comment(absl::string_view line) {
  bool is_quoted = false;
  for (size_t at = 0; at < line.size(); ++at) {
    if (line[at] == '#' && !is_quoted) {
      return std::string(line.substr(0, at));
    }
    is_quoted ^= line[at] == '"' && (at > 0 || line.substr(0, 2) != "\"#");
  }
  return std::string(line);
}

// The columns may come in any order. A rank, a date or a remark looks like neither a name nor an
// address, and whatever has the like of an address in it has to be one.
Listing read_row(const std::vector<std::string>& words, const io::Path& folder) {
  static const std::regex like_address(R"(\d\w*(\.+\w{1,3}){3}|\d+(\.+\d+){2}|::|([\da-f]+:){3})",
                                       std::regex::icase);
  static const std::regex like_name(R"([\w.-]+\.[a-z]{2}[\w-]*\.?)", std::regex::icase);
  Listing row;
  for (const std::string& word : words) {
    if (word.size() > 253) {
      throw Error("a word of {} characters is neither a name nor an address", word.size());
    }
    if (const auto address = IpAddress::parse(word)) {
      row.addresses.push_back(address->to_string());
    } else if (std::regex_match(word, like_name)) {
      const std::string host = config::host_name(word);
      const io::Path profile = folder / (host + ".profile");
      if (row.host.empty()) {
        row.host = host;
        row.profile = profile;
      } else if (host != row.host && exists(profile)) {
        throw Error("give {} and {} a line each", row.host, host);
      }
    } else if (std::regex_search(word, like_address)) {
      throw Error("\"{}\" is not an address", word);
    }
  }
  return row;
}

}  // namespace

void read_lines(const io::Path& path, const std::function<void(std::vector<std::string>)>& handle) {
  std::string text = io::read_text(path);
  // What a spreadsheet puts in a cell that it cannot compute begins no comment.
  for (const std::string error : {"N/A", "REF!", "VALUE!", "NAME?", "NUM!", "DIV/0!"}) {
    absl::StrReplaceAll({{"#" + error, error}}, &text);
  }
  // The spaces and quotes of text that was pasted from a page or a letter.
  for (const char* mark : {"\u00a0", "\u200b", "\ufeff", "\u2018", "\u2019", "\u201c", "\u201d"}) {
    absl::StrReplaceAll({{mark, " "}}, &text);
  }
  size_t number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    std::vector<std::string> words = absl::StrSplit(
        without_comment(line), absl::ByAnyChar(" \t,;|\"'[]()<>{}"), absl::SkipEmpty());
    try {
      if (!words.empty()) {
        handle(std::move(words));
      }
    } catch (const Error& error) {
      throw Error("{}:{}: {}", path.string(), number, error.what());
    }
  }
}

std::vector<Listing> read_listings(const io::Path& path) {
  std::vector<Listing> listings;
  std::map<std::string, size_t> places;
  read_lines(path, [&](const std::vector<std::string>& words) {
    const Listing row = read_row(words, path.parent_path());
    const bool is_heading = listings.empty() && row.host.empty() && row.addresses.empty();
    if (is_heading) {
      return;
    }
    if (row.host.empty() || row.addresses.empty()) {
      throw Error("expected a host name and its addresses");
    }
    const auto [place, is_new] = places.try_emplace(row.host, listings.size());
    if (is_new) {
      listings.push_back({.host = row.host, .profile = row.profile});
    }
    std::vector<std::string>& addresses = listings[place->second].addresses;
    for (const std::string& address : row.addresses) {
      if (std::ranges::count(addresses, address) == 0) {
        addresses.push_back(address);
      }
    }
  });
  if (listings.empty()) {
    throw Error("{} lists no decoy", path.string());
  }
  return listings;
}

}  // namespace refract::ctl
