#pragma once

#include <map>
#include <memory>

#include "crowd/talk.hpp"
#include "web/plan.hpp"

namespace refract::crowd {

inline constexpr uint16_t kOriginPort = 8443;

// Carries a talk to the origin, which has this name.
using Dial = std::function<void(const std::string& host, std::shared_ptr<Talk> talk)>;

// One load of a page, with a connection to each of its hosts. Its round trips and sizes are those
// of libcurl and nginx, with TLS and HTTP/2.
class Load {
 public:
  enum class Names : uint8_t { kLookedUpByProxy, kLookedUpHere };

  // `done` gets an empty error if every byte came, and must not destroy the load.
  Load(web::Plan plan, Dial dial, Names names, std::function<void(std::string_view error)> done);
  Load(const Load&) = delete;
  Load& operator=(const Load&) = delete;
  ~Load() { hang_up(); }

  // Of the bodies that have arrived whole.
  [[nodiscard]] size_t bytes() const { return bytes_; }

  // Called when its first connection is secured, and again when its document has come.
  std::function<void()> passed_mark = [] {};

 private:
  struct Host {
    std::shared_ptr<Talk> talk;
    bool secured = false;
    std::vector<const web::Request*> waiting;
  };

  void next_stage();
  void start(const web::Request& request);
  void shake_hands(Host& host, uint64_t name);
  void end(std::string_view error);
  void hang_up();

  web::Plan plan_;
  Dial dial_;
  Names names_;
  std::function<void(std::string_view)> done_;
  std::map<std::string, Host> hosts_;
  size_t stage_ = 0;
  size_t unanswered_ = 0;
  size_t bytes_ = 0;
};

// The page of that number. `seed` generates the sites.
web::Plan numbered_page(uint64_t seed, uint64_t number);

}  // namespace refract::crowd
