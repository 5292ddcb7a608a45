#pragma once

#include <functional>
#include <vector>

#include "config/bundle.hpp"
#include "io/system/files.hpp"

namespace refract::io {

// A client that is told to stop may hold its folder for this long.
inline constexpr Duration kLongestStop = 3s;

// What the client keeps between runs: the bundle that pins its publisher, a newer one from the
// tunnel, which decoys work, their profiles, and the day's bytes. Nothing in it names what the user
// has visited. The folder may also hold files of the user's, and none of those is changed.
class StateFolder {
 public:
  // Throws Error if another client has it: the cap and the spacing hold only within one process.
  explicit StateFolder(const Path& path);
  StateFolder(const StateFolder&) = delete;
  StateFolder& operator=(const StateFolder&) = delete;
  ~StateFolder();
  // $XDG_STATE_HOME/refract, or ~/.local/state/refract; on Windows, %LOCALAPPDATA%\refract.
  static Path default_path();

  // The bundle to run with: `text`, or a newer one that came through the tunnel. The first bundle
  // pins its publisher. Throws Error if `text` is bad, has another publisher, is older than one
  // given before, or has expired, or if the first would overwrite a user's file. `use` accepts the
  // result by returning, and is offered the next older one if it throws. Nothing is stored unless
  // it accepts one.
  config::Bundle admit(
      std::string_view text, WallTime now,
      const std::function<void(const config::Bundle&)>& use = [](auto&) {}) const;
  // Throws BundleError where admit() would for the publisher or a date, and changes nothing.
  void check(const config::Bundle& offered, WallTime now) const;
  // The bundle that has been in use, if `text` is newer. Only until that is admitted.
  [[nodiscard]] std::optional<config::Bundle> replaced_by(std::string_view text) const;
  // Not if its bundle is damaged. The next is then a first one, which the user must confirm.
  [[nodiscard]] bool has_publisher() const { return has_publisher(path_); }
  static bool has_publisher(const Path& folder);
  // After this, admit() takes any publisher. Returns the text for pin() to undo it with.
  [[nodiscard]] std::string unpin() const;
  void pin(std::string_view text) const;
  // Deletes all that a client stores, and nothing else.
  void wipe() const;
  // The text of the last bundle that was admitted. Only if it has a publisher.
  [[nodiscard]] std::string given_bundle() const;
  // Earlier ones are kept for as long as they have something that it lacks.
  void save_refreshed(std::string_view text) const;

  // Largest first, since unpacking one takes room on top of those before it. Deletes those of
  // all other decoys, and of these in another form.
  [[nodiscard]] std::vector<Path> find_profiles(
      std::span<const config::Bundle::Decoy> decoys) const;
  void save_profile(const config::Bundle::Decoy& decoy, ByteView stored) const;

  // Empty, with a warning, if it cannot be read.
  static std::string read_or_do_without(const Path& path);

  // What can be lost at little cost. Each is empty until it has been saved.
  enum class Note : uint8_t { kDecoys, kSpent, kBundlePart };
  [[nodiscard]] std::string read(Note note) const;
  void save(Note note, std::string_view content) const;
  // The file that says how far the device has counted out its addresses.
  [[nodiscard]] Path address_count() const;

 private:
  [[nodiscard]] Path profile_path(const config::Bundle::Decoy& decoy) const;

  Path path_;
  int lock_ = -1;
};

}  // namespace refract::io
