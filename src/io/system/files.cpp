#include "io/system/files.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <list>

#include "io/system/os.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

constexpr std::string_view kDraftMark = ".draft-", kDraftBlank = "XXXXXX";

[[noreturn]] void fail(std::string_view verb, const Path& path) {
  throw Error("cannot {} {}: {}", verb, path.string(), std::strerror(errno));
}

// A name lasts through a power cut only once its folder is synced.
void sync_folder(const Path& path) {
  if (!os::sync_folder(path)) {
    fail("write", path);
  }
}

void make_folder(const Path& path) {
  if (!exists(path)) {
    make_folder(path.parent_path());
    create_directory(path);
    sync_folder(path.parent_path());
  }
}

// A file's next content, under another name beside it.
class Draft {
 public:
  // Through a symbolic link, so that the link stays one.
  explicit Draft(const Path& path)
      : path_(path), target_(weakly_canonical(std::filesystem::absolute(path))) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() { unlink(name_.c_str()); }

  void fill(std::string_view content, Access access) {
    make_folder(target_.parent_path());
    name_ = target_.string().append(kDraftMark).append(kDraftBlank);
    const int file = os::create_unique(name_);
    if (file < 0) {
      fail("write", path_);
    }
    const absl::Cleanup closer = [&] { close(file); };
    while (!content.empty()) {
      const ssize_t count = write(file, content.data(), content.size());
      if (count < 0) {
        fail("write", path_);
      }
      content.remove_prefix(count);
    }
    if (!os::seal(file, access == Access::kPrivate)) {
      fail("write", path_);
    }
  }

  // One that was never filled deletes the file.
  void commit() const {
    if (name_.empty()) {
      if (remove(path_)) {
        sync_folder(absolute(path_).parent_path());
      }
    } else if (os::rename_over(name_, target_)) {
      sync_folder(target_.parent_path());
    } else {
      fail("write", path_);
    }
  }

 private:
  Path path_;
  Path target_;
  std::string name_;
};

}  // namespace

std::string read_file(const Path& path, size_t limit) {
  const int file = os::open_to_read(path);
  if (file < 0) {
    fail("read", path);
  }
  const absl::Cleanup closer = [&] { close(file); };
  std::string content;
  std::array<char, 65536> block;
  while (const ssize_t count = read(file, block.data(), block.size())) {
    if (count < 0) {
      fail("read", path);
    }
    if (content.append(block.data(), count).size() > limit) {
      throw Error("{} is larger than the limit of {} bytes", path.string(), limit);
    }
  }
  return content;
}

std::string read_text(const Path& path, size_t limit) {
  std::string text = read_file(path, limit);
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    throw Error("{} is saved as UTF-16; save it as UTF-8", path.string());
  }
  if (text.starts_with("\xef\xbb\xbf")) {
    text.erase(0, 3);
  }
  return absl::StrReplaceAll(text, {{"\r\n", "\n"}, {"\r", "\n"}});
}

Path without_draft_ending(const Path& path) {
  const std::string ending = path.extension().string();
  const std::string_view filled = std::string_view(ending).substr(
      ending.starts_with(kDraftMark) ? kDraftMark.size() : std::min<size_t>(1, ending.size()));
  const auto all = [](std::string_view text, auto is) { return std::ranges::all_of(text, is); };
  if (filled.size() != kDraftBlank.size() || !all(filled, absl::ascii_isalnum)) {
    return path;
  }
  // Stored drafts may lack the mark. A word or a date, as in ".backup", is then a person's ending.
  const bool is_persons = all(filled.substr(1), absl::ascii_islower) ||
                          all(filled, absl::ascii_isupper) || all(filled, absl::ascii_isdigit);
  return ending.starts_with(kDraftMark) || !is_persons ? Path(path).replace_extension() : path;
}

void write_file(const Path& path, std::string_view content, Access access) {
  Draft draft(path);
  draft.fill(content, access);
  draft.commit();
}

void write_files(std::span<const FileWrite> writes) {
  std::list<Draft> drafts;
  for (const FileWrite& write : writes) {
    Draft& draft = drafts.emplace_back(write.path);
    if (write.content) {
      draft.fill(*write.content, write.access);
    }
  }
  std::ranges::for_each(drafts, &Draft::commit);
}

}  // namespace refract::io
