// Finds a bundle in a copied message. Its digits are letters too, so a sender's name between two
// parts looks like the short last line of one. A few readings are tried, and the signature decides.

#include <absl/strings/ascii.h>

#include <utility>

#include "config/bundle_text.hpp"
#include "config/invitation.hpp"

namespace refract::config {
namespace {

// So many digits in a row are no word of anybody's.
constexpr size_t kLongRun = 32;
// They hold the length.
constexpr size_t kHeadDigits = 80;
// These two bound the time, whatever the message holds.
constexpr size_t kMostStarts = 16, kMostWordsBeforeEnd = 24;
constexpr size_t kMostCharactersRead = 8 * kMaxMailedBundle;

// Which of the short runs of digits between two long ones belong to the bundle.
enum class Reading : uint8_t {
  // Those that fill a line. A label then has some other character.
  kWholeLines,
  kAll,
  kNone,
  // Each part was wrapped, and ends in a short line.
  kFirst,
  // It begins with one, behind its label.
  kLast,
  kFirstAndLast
};

bool is_digit(char letter) {
  return absl::ascii_islower(letter) || (letter >= '2' && letter <= '7');
}

// Takes the next run of digits off `text`. It is empty at the end.
std::string_view take_run(std::string_view& text) {
  const auto begin = std::ranges::find_if(text, is_digit);
  const auto end = std::find_if_not(begin, text.end(), is_digit);
  text = {end, text.end()};
  return {begin, end};
}

// Takes `word` off `text`, though lines may be broken and quoted within it.
bool take_word(std::string_view& text, std::string_view word) {
  constexpr size_t kLongestBreak = 16;
  std::string_view rest = text;
  for (const char letter : word) {
    const size_t at = rest.substr(0, kLongestBreak).find_first_not_of("\r\n> ");
    if (at == std::string::npos || rest[at] != letter) {
      return false;
    }
    rest.remove_prefix(at + 1);
  }
  text = rest;
  return true;
}

// Whether a bundle's digits may follow a scheme. Some sentences pass too.
bool begins_a_bundle(std::string_view text) {
  const auto is_long = [](std::string_view run) {
    return run.size() >= kLongRun && std::ranges::all_of(run.substr(0, kLongRun), is_digit);
  };
  const std::string joined = cleaned(text.substr(0, 8 * kLongRun));
  // The first byte, which is the format's number, is small.
  return is_long(text) || (is_long(joined) && joined[0] == 'a' && joined[1] <= 'h');
}

// The digits of one reading, up to the length that they state.
class Digits {
 public:
  explicit Digits(std::string_view scheme) : scheme_(scheme), line_(scheme) {}

  void add(std::string_view run) {
    line_ += run;
    if (!size_ && line_.size() >= scheme_.size() + kHeadDigits) {
      const Bytes head = from_base32(line_.substr(scheme_.size(), kHeadDigits), "bundle");
      const uint64_t bytes = scheme_ == kLinkScheme ? invitation_size(head) : bundle_size(head);
      size_ = scheme_.size() + (bytes * 8 + 4) / 5;
    }
    line_.resize(std::min<uint64_t>(line_.size(), size_.value_or(line_.size())));
  }

  [[nodiscard]] uint64_t missing() const { return size_ ? *size_ - line_.size() : UINT64_MAX; }
  [[nodiscard]] std::string line() const { return line_ + "\n"; }

 private:
  std::string_view scheme_;
  std::string line_;
  std::optional<uint64_t> size_;
};

// Each takes what it uses off `text`.
void add_whole_lines(Digits& digits, std::string_view& text) {
  while (!text.empty() && digits.missing() > 0) {
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (const std::string whole = cleaned(line); std::ranges::all_of(whole, is_digit)) {
      digits.add(whole);
      continue;
    }
    while (!line.empty()) {
      const std::string_view run = take_run(line);
      digits.add(run.size() >= kLongRun ? run : "");
    }
  }
}

// Stops before a last run that is short.
void add_long_runs(Digits& digits, std::string_view& text, Reading reading) {
  using enum Reading;
  const bool keeps_first = reading == kFirst || reading == kFirstAndLast;
  const bool keeps_last = reading == kLast || reading == kFirstAndLast;
  digits.add(take_run(text));
  std::string_view last;
  for (bool first_is_due = keeps_first;
       !text.empty() && (digits.missing() >= kLongRun || first_is_due);) {
    const std::string_view run = take_run(text);
    const bool is_long = run.size() >= kLongRun;
    if (is_long || first_is_due || reading == kAll) {
      digits.add(keeps_last ? std::exchange(last, "") : "");
      digits.add(run);
    } else {
      last = run;
    }
    first_is_due = is_long && keeps_first;
  }
}

class Search {
 public:
  // Finds the reading of `text`, which follows `scheme`, whose signature is good. Takes it off.
  std::optional<std::string> take_signed(std::string_view scheme, std::string_view& text) {
    using enum Reading;
    for (const Reading reading : {kWholeLines, kAll, kNone, kFirst, kLast, kFirstAndLast}) {
      if (read_ > kMostCharactersRead) {
        break;
      }
      Digits digits(scheme);
      std::string_view rest = text;
      reading == kWholeLines ? add_whole_lines(digits, rest) : add_long_runs(digits, rest, reading);
      read_ += text.size() - rest.size();
      // A short end may stand behind a label too, and may itself be broken.
      for (size_t skipped = 0; skipped < kMostWordsBeforeEnd && digits.missing() < kLongRun;
           ++skipped, take_run(rest)) {
        if (auto line = signed_with_end(digits, rest)) {
          // By the digits, since a line may go on with another link.
          text.remove_prefix(std::min(text.size(), line->size() - scheme.size() - 1));
          return line;
        }
        if (digits.missing() == 0 || read_ > kMostCharactersRead) {
          break;
        }
      }
    }
    return std::nullopt;
  }

 private:
  std::optional<std::string> signed_with_end(Digits digits, std::string_view end) try {
    while (digits.missing() > 0 && !end.empty()) {
      digits.add(take_run(end));
    }
    std::string line = digits.line();
    read_ += line.size();
    open_bundle(line);
    return line;
  } catch (const Error&) {
    return std::nullopt;
  }

  size_t read_ = 0;
};

}  // namespace

std::optional<std::string> bundle_within(std::string_view message) {
  // Marks outside ASCII, such as a soft hyphen, may stand within a run.
  std::string plain = absl::AsciiStrToLower(std::string(message));
  std::erase_if(plain, [](char letter) { return !absl::ascii_isascii(letter); });

  Search search;
  std::optional<std::string> good, best_guess;
  // Of each link that has no good reading, as far as it is beyond doubt.
  std::vector<std::string> starts;
  size_t tried = 0;
  for (std::string_view text = plain; !text.empty() && tried < kMostStarts;) {
    if (text.front() != kScheme.front() || !take_word(text, kScheme)) {
      text.remove_prefix(1);
      continue;
    }
    const std::string_view scheme = take_word(text, "//") ? kLinkScheme : kScheme;
    if (!begins_a_bundle(text)) {
      continue;
    }
    ++tried;
    if (auto line = search.take_signed(scheme, text)) {
      starts.push_back(*(good = std::move(line)));
      continue;
    }
    std::string_view rest = text;
    // Words can be joined into what looks like digits. So without a signature only a long run
    // shows a link, and the first such start is a better guess than any other.
    const std::string_view run = take_run(rest);
    const bool is_link = run.size() >= kLongRun;
    if (is_link) {
      starts.push_back(std::string(scheme).append(run));
    }
    if (!best_guess || (is_link && starts.size() == 1)) {
      Digits digits(scheme);
      add_whole_lines(digits, rest = text);
      best_guess = digits.line();
    }
  }
  // A mail or a chat may spell a link twice, or quote its start.
  const auto longest = std::ranges::max_element(starts, {}, &std::string::size);
  if (!std::ranges::all_of(starts, [&](auto& start) { return longest->starts_with(start); })) {
    throw BundleError(Flaw::kSeveral,
                      "the text has more than one bundle or invitation: keep only the newest");
  }
  return good ? good : best_guess;
}

}  // namespace refract::config
