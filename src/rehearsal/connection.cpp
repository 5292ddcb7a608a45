#include "rehearsal/connection.hpp"

namespace refract::model {
namespace {

using client::Pipe;
using client::World;

// Wherever it is cut, it begins as a TLS hello does.
ByteView filling(size_t count) {
  static const Bytes kFilling(1 << 20, static_cast<uint8_t>(tls::ContentType::kHandshake));
  return ByteView(kFilling).first(std::min(count, kFilling.size()));
}

size_t drain(auto& source, uint64_t id) {
  size_t total = 0;
  for (size_t size = source.peek(id).size(); size > 0; size = source.peek(id).size()) {
    source.consume(id, size);
    total += size;
  }
  return total;
}

class Direct : public Connection {
 public:
  Direct(World& world, Duration round_trip, crypto::Random& random)
      : agenda_(world.agenda),
        connected_(world.now() + round_trip),
        up_(std::make_shared<Pipe>(agenda_, world.up, world.down, round_trip, random)),
        down_(std::make_shared<Pipe>(agenda_, world.down, world.up, round_trip, random)) {
    up_->deliver = [this](ByteView bytes) { arrived_up(bytes.size()); };
    down_->deliver = [this](ByteView bytes) { arrived_down(bytes.size()); };
  }
  ~Direct() override {
    up_->deliver = down_->deliver = [](ByteView) {};
  }

 private:
  void send_up(size_t bytes) override { send(up_, bytes); }
  void send_down(size_t bytes) override { send(down_, bytes); }
  void send(const std::shared_ptr<Pipe>& pipe, size_t bytes) {
    pipe->write(Bytes(bytes));
    agenda_.at(connected_, [pipe] { pipe->pump(); });
  }

  client::Agenda& agenda_;
  Instant connected_;
  std::shared_ptr<Pipe> up_;
  std::shared_ptr<Pipe> down_;
};

// The relay's leg to the origin is fast, so only its round trip and slow start are modelled.
class Proxied : public Connection, public std::enable_shared_from_this<Proxied> {
 public:
  Proxied(World& world, const tunnel::Destination& destination, Tally written)
      : world_(world),
        written_(std::move(written)),
        id_(world.client().open(destination, world.now())) {}
  ~Proxied() override {
    if (world_.client().writable(id_) > 0) {
      world_.client().write(id_, filling(kGoodbye), world_.now());
    }
    world_.client().close(id_, tunnel::Ending::kReset, world_.now());
  }

  [[nodiscard]] client::StreamId id() const { return id_; }

  void serve_user() {
    while (const size_t size =
               filling(std::min(unsent_up_, world_.client().writable(id_))).size()) {
      world_.client().write(id_, filling(size), world_.now());
      written_(cover::Side::kClient, size);
      unsent_up_ -= size;
    }
    arrived_down(drain(world_.client(), id_));
  }

  // While a relay is in doubt a stream is dialled through two tunnels, and its bytes go by one.
  void serve_origin(const std::shared_ptr<tunnel::Tunnel>& tunnel, const tunnel::Event& event) {
    const std::pair dial(tunnel, event.stream);
    if (event.kind == tunnel::Event::Kind::kOpened) {
      dials_.push_back(dial);
      world_.agenda.at(world_.now() + kOriginRoundTrip, [weak = weak_from_this(), dial] {
        if (const auto self = weak.lock(); self && std::ranges::count(self->dials_, dial) > 0) {
          dial.first->confirm(dial.second);
        }
      });
    } else if (tunnel->ending(event.stream)) {
      std::erase(dials_, dial);
    }
    if (event.kind == tunnel::Event::Kind::kOpened ? !tunnel_
                                                   : !tunnel->peek(event.stream).empty()) {
      std::tie(tunnel_, far_id_) = dial;
    }
    arrived_up(drain(*tunnel, event.stream));
  }

 private:
  static constexpr size_t kGoodbye = 24;

  void send_up(size_t bytes) override {
    unsent_up_ += bytes;
    world_.agenda.at(world_.now(), [weak = weak_from_this()] {
      if (const auto self = weak.lock()) {
        self->serve_user();
      }
    });
  }

  void send_down(size_t bytes) override {
    if (std::exchange(unsent_down_, unsent_down_ + bytes) == 0) {
      next_round();
    }
  }

  void next_round() {
    world_.agenda.at(world_.now() + kOriginRoundTrip, [weak = weak_from_this()] {
      if (const auto self = weak.lock()) {
        self->deliver_round();
      }
    });
  }

  void deliver_round() {
    const ByteView round = filling(std::min({unsent_down_, window_, tunnel_->writable(far_id_)}));
    tunnel_->write(far_id_, round);
    written_(cover::Side::kServer, round.size());
    window_ = std::max(window_, 2 * round.size());
    unsent_down_ -= round.size();
    if (unsent_down_ > 0) {
      next_round();
    }
  }

  World& world_;
  Tally written_;
  client::StreamId id_;
  std::vector<std::pair<std::shared_ptr<tunnel::Tunnel>, tunnel::StreamId>> dials_;
  std::shared_ptr<tunnel::Tunnel> tunnel_;
  tunnel::StreamId far_id_ = 0;
  size_t unsent_up_ = 0;
  size_t unsent_down_ = 0;
  size_t window_ = 14'400;
};

}  // namespace

void Connection::ask(size_t request, size_t answer, std::function<void()> done) {
  asked_.push_back({request, answer, std::move(done)});
  send_up(request);
}

void Connection::push(size_t bytes, std::function<void()> done) {
  answered_.push_back({0, bytes, std::move(done)});
  send_down(bytes);
}

void Connection::arrived_up(size_t bytes) {
  for (; !asked_.empty() && bytes >= asked_.front().request_left; asked_.pop_front()) {
    bytes -= asked_.front().request_left;
    send_down(asked_.front().answer_left);
    answered_.push_back(std::move(asked_.front()));
  }
  if (!asked_.empty()) {
    asked_.front().request_left -= bytes;
  }
}

void Connection::arrived_down(size_t bytes) {
  for (; !answered_.empty() && bytes >= answered_.front().answer_left; answered_.pop_front()) {
    bytes -= answered_.front().answer_left;
    answered_.front().done();
  }
  if (!answered_.empty()) {
    answered_.front().answer_left -= bytes;
  }
}

Dialer direct(World& world, Duration round_trip, crypto::Random& random) {
  return [&world, round_trip, &random](const std::string&) {
    return std::make_shared<Direct>(world, round_trip, random);
  };
}

// The relay's side finds a connection by its destination's port.
Dialer proxied(World& world, const Tally& written) {
  const auto dialled = std::make_shared<std::vector<std::weak_ptr<Proxied>>>();
  world.connects_at_once = false;
  world.application = [dialled](const client::Event& event) {
    dialled->at(event.stream - 1).lock()->serve_user();
  };
  world.destination = [dialled](const auto& tunnel, const tunnel::Event& event) {
    if (const auto connection = dialled->at(tunnel->destination(event.stream).port - 1).lock()) {
      connection->serve_origin(tunnel, event);
    }
  };
  return [&world, dialled, written](const std::string& host) {
    written(cover::Side::kClient, host.size());
    const auto connection = std::make_shared<Proxied>(
        world, tunnel::Destination{host, static_cast<uint16_t>(dialled->size() + 1)}, written);
    dialled->push_back(connection);
    return connection;
  };
}

}  // namespace refract::model
