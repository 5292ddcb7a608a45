#include "crowd/browser.hpp"

#include <fmt/format.h>

#include "web/pages.hpp"

namespace refract::crowd {
namespace {

constexpr size_t kLookup = 60;
constexpr size_t kHello = 517;
constexpr size_t kServerFlight = 1500;
constexpr size_t kPreface = 450;
constexpr size_t kTickets = 650;
constexpr size_t kRequestHead = 75;
constexpr size_t kAnswerHead = 120;

}  // namespace

Load::Load(web::Plan plan, Dial dial, Names names, std::function<void(std::string_view)> done)
    : plan_(std::move(plan)), dial_(std::move(dial)), names_(names), done_(std::move(done)) {
  next_stage();
}

void Load::next_stage() {
  while (stage_ < plan_.size() && plan_[stage_].requests.empty()) {
    ++stage_;
  }
  if (stage_ == plan_.size()) {
    return end({});
  }
  const web::Stage& stage = plan_[stage_++];
  unanswered_ = stage.requests.size();
  for (const web::Request& request : stage.requests) {
    start(request);
  }
}

void Load::start(const web::Request& request) {
  Host& host = hosts_[request.host];
  const uint64_t name = web::hash_name(request.path);
  if (host.secured) {
    const size_t size = request.answer_size.value_or(0);
    host.talk->ask(kRequestHead, kAnswerHead + size, name, [this, size] {
      bytes_ += size;
      if (--unanswered_ == 0) {
        if (stage_ == 1) {
          passed_mark();
        }
        next_stage();
      }
    });
    return;
  }
  host.waiting.push_back(&request);
  if (host.talk) {
    return;
  }
  host.talk = std::make_shared<Talk>(Talk::Role::kBrowser);
  host.talk->failed = [this](std::string_view why) { end(why); };
  if (names_ == Names::kLookedUpHere) {
    // The lab's name server is the origin, so a lookup is one more round trip.
    host.talk->ask(kLookup, kLookup, name, [this, &host, name] { shake_hands(host, name); });
  } else {
    shake_hands(host, name);
  }
  dial_(request.host, host.talk);
}

void Load::shake_hands(Host& host, uint64_t name) {
  host.talk->ask(kHello, kServerFlight, name, [this, &host, name] {
    host.secured = true;
    if (stage_ == 1) {
      passed_mark();
    }
    host.talk->ask(kPreface, kTickets, name, [] {});
    for (const web::Request* waiting : host.waiting) {
      start(*waiting);
    }
  });
}

void Load::end(std::string_view error) {
  hang_up();
  done_(error);
}

void Load::hang_up() {
  for (const auto& [name, host] : hosts_) {
    if (!host.talk->hung_up()) {
      host.talk->hang_up();
    }
  }
}

web::Plan numbered_page(uint64_t seed, uint64_t number) {
  web::Dice dice(fmt::format("{}-page{}", seed, number));
  return web::draw_page(seed, dice);
}

}  // namespace refract::crowd
