#pragma once

#include "io/system/files.hpp"

namespace refract::page {

// One page serves a state folder. It holds the folder page/ in that, and leaves its address there,
// so that a second start of the program shows the same page.
class Claim {
 public:
  // Throws Error.
  explicit Claim(const io::Path& state);
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim() { release(); }

  // The user's language and daily cap.
  static io::Path choices_in(const io::Path& state) { return state / "page" / "choices.json"; }

  // Otherwise another program has it.
  [[nodiscard]] bool is_held() const { return lock_ >= 0; }
  void publish(const std::string& url) const;
  // Throws Error if that program has yet to publish one.
  [[nodiscard]] std::string published() const;
  // Deletes the page's files, and the state folder if that is empty then.
  void wipe();

 private:
  void release();

  io::Path state_;
  io::Path folder_;
  int lock_ = -1;
};

}  // namespace refract::page
