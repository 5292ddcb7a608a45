#pragma once

#include <deque>
#include <functional>

#include "web/content.hpp"
#include "wire/bytes.hpp"

namespace refract::crowd {

// One end of a connection between a browser and the origin, with no socket. A request begins with
// its own size and its answer's. All other bytes follow from that head, and each one is checked.
class Talk {
 public:
  enum class Role : uint8_t { kBrowser, kOrigin };

  explicit Talk(Role role) : role_(role) {}

  // Answers come in order. `name` chooses their bytes.
  void ask(size_t request, size_t answer, uint64_t name, std::function<void()> done);
  // Nothing more will be asked, and no callback is made.
  void hang_up();
  void fail(std::string_view why);

  // False if a byte is wrong.
  [[nodiscard]] bool take(ByteView bytes);
  // Once the last has been sent, it makes up about `wanted` bytes.
  ByteView output(size_t wanted = 64 << 10);
  [[nodiscard]] size_t unsent() const;
  void sent(size_t count) { sent_ += count; }
  [[nodiscard]] bool hung_up() const { return hung_up_; }
  [[nodiscard]] bool waiting() const { return !expected_.empty(); }

  // Tells the carrier that there is output, or that the talk has hung up.
  std::function<void()> wake = [] {};
  std::function<void(std::string_view)> failed = [](std::string_view) {};

 private:
  struct Body {
    std::string head;
    web::Content content;
    size_t left = 0;
    std::function<void()> done;
  };

  void expect_request();

  Role role_;
  std::deque<Body> expected_;
  std::deque<Body> owed_;
  std::string head_;
  Bytes output_;
  size_t sent_ = 0;
  bool hung_up_ = false;
};

}  // namespace refract::crowd
