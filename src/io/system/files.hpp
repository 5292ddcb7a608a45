#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "wire/error.hpp"

namespace refract::io {

using Path = std::filesystem::path;

// Throws Error, naming the file and the cause, also if it is longer than `limit` bytes.
std::string read_file(const Path& path, size_t limit = size_t{256} << 20);

// A file that people edit, as UTF-8 with plain line feeds and no byte-order mark.
std::string read_text(const Path& path, size_t limit = size_t{16} << 20);

enum class Access : uint8_t { kPublic, kPrivate };

// A file is first written as a draft beside its place, and a power cut may leave that. Returns the
// file that `path` is a draft of, or else `path`.
Path without_draft_ending(const Path& path);

// Replaces the file whole or not at all, even across a power cut, and makes its folder.
void write_file(const Path& path, std::string_view content, Access access = Access::kPublic);

struct FileWrite {
  Path path;
  // Nothing deletes the file.
  std::optional<std::string> content;
  Access access = Access::kPublic;
};

// The same for several files. All are written out before the first is replaced, so a full disk
// changes none. They are replaced in the order given, so a power cut leaves the first few done.
void write_files(std::span<const FileWrite> writes);

// Puts the file's name before whatever its parser objects to.
template <typename Parse>
auto parse_file(const Path& path, Parse parse) {
  const std::string content = read_file(path);
  try {
    return parse(content);
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

}  // namespace refract::io
