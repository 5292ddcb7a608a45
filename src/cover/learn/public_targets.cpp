#include "cover/learn/public_targets.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "cover/learn/learner.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

// Of a text that is "METHOD target". Fields and HTTP/2's preface have line ends, and no frame
// starts with a capital.
std::optional<std::string> target_in(const std::string& text) {
  const size_t end = text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ-");
  if (end == 0 || end == std::string::npos || text[end] != ' ' || text.ends_with('\n')) {
    return std::nullopt;
  }
  return text.substr(end + 1);
}

}  // namespace

Targets targets_of(const Profile& profile) {
  Targets targets;
  for (const std::string& text : profile.texts) {
    if (auto target = target_in(text)) {
      targets.insert(std::move(*target));
    }
  }
  return targets;
}

std::set<std::string> paths_in(const std::string& text) {
  const auto is_path = [](absl::string_view word) {
    // A fragment is dropped from a link, and so is a query that is empty.
    word = word.substr(0, word.find('#'));
    return word.find('/') != absl::string_view::npos || word.find_first_of(".?") < word.size() - 1;
  };
  // An end tag is no path either.
  return absl::StrSplit(
      absl::StrReplaceAll(text, {{"&amp;", "&"}, {"\\/", "/"}, {"</", " "}, {"<\\/", " "}}),
      absl::ByAnyChar(" \t\r\n\"'`()<>,"), is_path);
}

size_t withhold(Profile& profile, const Targets& targets) {
  const auto is_withheld = [&](const std::string& text) {
    const auto target = target_in(text);
    return target && targets.contains(*target);
  };
  const auto asks = [&](const Scene& scene) {
    return std::ranges::any_of(
        scene.parts, [&](const Part& part) { return is_withheld(profile.texts[part.text]); });
  };
  Profile rest = profile;
  const size_t count = std::erase_if(rest.recordings, [&](const Recording& visit) {
    return std::ranges::any_of(visit.scenes.client, asks) ||
           std::ranges::any_of(visit.scenes.server, asks) || asks(visit.ending);
  });
  if (100 * count > kNegligiblePercent * profile.recordings.size()) {
    throw Error("{} of its {} visits ask for them, and only {}% can be left out", count,
                profile.recordings.size(), kNegligiblePercent);
  }
  std::ranges::replace_if(rest.texts, is_withheld, "");
  profile = Profile::parse(rest.store());
  return count;
}

}  // namespace refract::cover
