#include "crowd/proxy.hpp"

namespace refract::crowd {
namespace {

std::string_view name_of(tunnel::Ending ending) {
  using enum tunnel::Ending;
  switch (ending) {
    case kFinished:
      return "cut short";
    case kRefused:
      return "refused";
    case kUnreachable:
      return "unreachable";
    case kUnknownHost:
      return "unknown host";
    case kForbidden:
      return "forbidden";
    case kOverLimit:
      return "over a limit";
    case kTunnelLost:
      return "tunnel lost";
    default:
      return "reset";
  }
}

}  // namespace

Proxy::Proxy(const Memory& memory, sim::Timeline& timeline, crypto::Random random)
    : timeline_(timeline),
      random_(std::move(random)),
      core_(memory.bundle, {}, *this, random_, now()),
      alarm_(timeline, [this] {
        if (core_.next_timer() <= now()) {
          core_.handle_timer(now());
        }
        settle();
      }) {
  for (const auto& [stored, parsed] : memory.profiles) {
    core_.use_profile(stored, parsed);
  }
  alarm_.set(now());
}

void Proxy::dial(const std::string& host, std::shared_ptr<Talk> talk) {
  const client::StreamId id = core_.open({host, kOriginPort}, now());
  talk->wake = [this, id] {
    woken_.push_back(id);
    alarm_.set(now());
  };
  streams_[id] = {std::move(talk)};
  alarm_.set(now());
}

void Proxy::status_changed(client::Status status) {
  if (status == client::Status::kConnected) {
    std::exchange(joined, [] {})();
  }
}

void Proxy::settle() {
  for (;;) {
    if (const auto event = core_.poll_event()) {
      move_bytes(event->stream);
    } else if (!woken_.empty()) {
      const client::StreamId id = woken_.front();
      woken_.pop_front();
      move_bytes(id);
    } else {
      return alarm_.set(core_.next_timer());
    }
  }
}

void Proxy::move_bytes(client::StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) {
    return;
  }
  Talk& talk = *found->second.talk;
  for (ByteView bytes; !(bytes = core_.peek(id)).empty(); core_.consume(id, bytes.size())) {
    if (!talk.take(bytes)) {
      return end(id, tunnel::Ending::kReset, "wrong bytes");
    }
  }
  if (const auto ending = core_.ending(id)) {
    return end(id, *ending, name_of(*ending));
  }
  if (talk.hung_up() && talk.waiting()) {
    return end(id, tunnel::Ending::kReset, "abandoned");
  }
  for (size_t size = 0; !talk.output().empty(); talk.sent(size)) {
    size = std::min(talk.output().size(), core_.writable(id));
    if (size == 0) {
      return;
    }
    core_.write(id, talk.output().first(size), now());
  }
  if (talk.hung_up() && !std::exchange(found->second.finished, true)) {
    core_.finish(id, now());
  }
}

void Proxy::end(client::StreamId id, tunnel::Ending ending, std::string_view why) {
  core_.close(id, ending, now());
  streams_.extract(id).mapped().talk->fail(why);
}

}  // namespace refract::crowd
