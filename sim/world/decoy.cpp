#include "sim/world/decoy.hpp"

#include "sim/world/network.hpp"
#include "sim/world/page_server.hpp"

namespace refract::sim {
namespace {

constexpr Duration kIdleTimeout = 60s;

}  // namespace

class Decoy::Visit {
 public:
  Visit(Decoy& decoy, const tcp::Segment& syn)
      : socket(
            decoy.world_.timeline, syn.destination, syn.source,
            decoy.world_.initial_seq(syn.destination, syn.source),
            [&world = decoy.world_](const tcp::Segment& sent) { world.network->from_decoy(sent); }),
        world_(decoy.world_),
        served_from_(decoy.busy_until_),
        connection_(world_.judge.find(syn, true)),
        server_(decoy.site_, decoy.random_),
        writer_(world_.timeline, [this] { write(); }),
        timeout_(world_.timeline, [this] { hang_up(); }) {
    socket.on.data = [this](ByteView bytes) { read(bytes); };
    socket.on.ended = [this] { hang_up(); };
    timeout_.set(world_.now() + kIdleTimeout);
  }

  Socket socket;

 private:
  void read(ByteView bytes) {
    const size_t from = std::exchange(received_, received_ + bytes.size());
    if (!server_.read(bytes)) {
      world_.judge.violation("P4 the decoy got a request that is not HTTP", *connection_);
    }
    if (server_.failed()) {
      note_bad_record(from);
      return hang_up();
    }
    writer_.set(std::max(world_.now(), served_from_) + world_.dice.between(20us, 400us));
    timeout_.set(world_.now() + kIdleTimeout);
  }

  void note_bad_record(size_t from) {
    if (connection_->censor == Connection::Censor::kAltered) {
      return;
    }
    const auto was_just_read = [&](const auto& range) {
      return range.first < received_ && from < range.second;
    };
    if (std::ranges::any_of(connection_->crossed_wiped_tap, was_just_read)) {
      world_.judge.count("counted apart: dark-link, records that reached a silenced decoy");
    } else if (std::ranges::any_of(connection_->crossed_untold_tap, was_just_read)) {
      world_.judge.count(
          "harmless: a silenced decoy got a record past a tap that missed the owner");
    } else {
      world_.judge.violation("P4 the decoy got bytes that were not for it", *connection_);
    }
  }

  void write() {
    const Bytes output = server_.take_output();
    connection_->before_page += server_.has_answered() ? 0 : output.size();
    socket.write(output);
  }

  void hang_up() {
    write();
    socket.close();
  }

  World& world_;
  Instant served_from_;
  Connection* connection_;
  PageServer server_;
  Alarm writer_;
  Alarm timeout_;
  size_t received_ = 0;
};

Decoy::Decoy(World& world, unsigned number)
    : world_(world), site_(world.station.sites[number]), random_(world.dice.fork()) {}

Decoy::~Decoy() = default;

// A server that is a second behind has a full queue, and drops the SYN.
bool Decoy::take_handshake() {
  const unsigned rate = world_.scenario.capacity.decoy_handshakes;
  if (busy_until_ > world_.now() + 1s) {
    world_.judge.count("SYNs that a full decoy dropped");
    return false;
  }
  if (rate > 0) {
    busy_until_ = std::max(busy_until_, world_.now()) + Duration(1s) / rate;
  }
  return true;
}

void Decoy::handle_segment(const tcp::Segment& segment) {
  if (world_.now() > next_sweep_) {
    next_sweep_ = world_.now() + 1s;
    std::erase_if(visits_, [](const auto& each) { return each.second->socket.gone(); });
  }
  const FlowKey key{segment.source, segment.destination};
  const auto found = visits_.find(key);
  const Socket* socket = found == visits_.end() ? nullptr : &found->second->socket;
  if (segment.flags == tcp::kSyn && (socket == nullptr || socket->over())) {
    if (!take_handshake()) {
      return;
    }
    (visits_[key] = std::make_unique<Visit>(*this, segment))->socket.handle(segment);
  } else if (socket != nullptr && !socket->gone()) {
    found->second->socket.handle(segment);
  } else if (const auto refusal = refusal_of(segment)) {
    world_.network->from_decoy(*refusal);
  }
}

bool Decoy::idle() const {
  return std::ranges::all_of(visits_, [](const auto& each) { return each.second->socket.over(); });
}

}  // namespace refract::sim
