#pragma once

#include "client/client.hpp"
#include "crowd/browser.hpp"
#include "sim/world/timeline.hpp"

namespace refract::crowd {

// What a user who has been here before has on disk.
struct Memory {
  void add_profile(ByteView stored) {
    profiles.emplace_back(to_bytes(stored),
                          std::make_shared<cover::Profile>(cover::Profile::parse(stored)));
  }

  config::Bundle bundle;
  std::vector<std::pair<Bytes, std::shared_ptr<const cover::Profile>>> profiles;
};

// A real client core that carries talks. A subclass gives it sockets, and calls settle() after
// each call to the core.
class Proxy : protected client::Host {
 public:
  Proxy(const Memory& memory, sim::Timeline& timeline, crypto::Random random);
  ~Proxy() override = default;

  void dial(const std::string& host, std::shared_ptr<Talk> talk);

  // Called when a relay first answers.
  std::function<void()> joined = [] {};

 protected:
  void settle();
  [[nodiscard]] Instant now() const { return timeline_.now(); }
  sim::Timeline& timeline() { return timeline_; }
  client::Client& core() { return core_; }

 private:
  struct Stream {
    std::shared_ptr<Talk> talk;
    bool finished = false;
  };

  void status_changed(client::Status status) override;
  void move_bytes(client::StreamId id);
  void end(client::StreamId id, tunnel::Ending ending, std::string_view why);

  sim::Timeline& timeline_;
  crypto::Random random_;
  client::Client core_;
  sim::Alarm alarm_;
  std::map<client::StreamId, Stream> streams_;
  std::deque<client::StreamId> woken_;
};

}  // namespace refract::crowd
