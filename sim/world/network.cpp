#include "sim/world/network.hpp"

#include <fmt/format.h>

#include "sim/world/decoy.hpp"
#include "sim/world/playback.hpp"
#include "sim/world/tap_node.hpp"
#include "sim/world/user.hpp"
#include "sim/world/warden_node.hpp"
#include "tls/protocol.hpp"

namespace refract::sim {
namespace {

FlowKey key_of(const tcp::Segment& segment, Side toward) {
  return toward == Side::kDecoy ? FlowKey{segment.source, segment.destination}
                                : FlowKey{segment.destination, segment.source};
}

}  // namespace

Network::Network(World& world) : world_(world) {
  const Scenario& scenario = world.scenario;
  Dice& dice = world.dice;
  const auto path = [&](Duration least, Duration most, Duration jitter) {
    const double loss = dice.chance(0.5) ? dice.unit() * scenario.loss : 0;
    const Link link{dice.between(least, most), jitter, loss, 4 * jitter};
    return Path{link, link};
  };
  for (unsigned user = 0; user < scenario.users; ++user) {
    user_paths_.push_back(path(15ms, 45ms, 1500us));
    for (unsigned decoy = 0; decoy < scenario.decoys; ++decoy) {
      routes_.push_back(draw_route(user, decoy));
    }
  }
  // Some decoys are so near that claims and answers race closely.
  for (unsigned decoy = 0; decoy < scenario.decoys; ++decoy) {
    const bool near = decoy >= 2 && !scenario.crowd && dice.chance(0.4);
    decoy_paths_.push_back(near ? path(100us, 500us, 300us) : path(2ms, 20ms, 300us));
    decoy_paths_.back().up.others = {500us * scenario.queue_ms, scenario.seed << 8 | decoy};
    decoy_paths_.back().down.others = {500us * scenario.queue_ms, ~(scenario.seed << 8 | decoy)};
  }
  if (const auto& script = scenario.script) {
    reroute_all(script->route);
    std::ranges::fill(decoy_paths_, path(script->to_decoy, script->to_decoy, 100us));
  }
}

// In a large group the first links are far busier than the last.
unsigned Network::draw_tap(unsigned user) {
  const unsigned groups = world_.scenario.groups;
  const unsigned group = user % groups;
  const unsigned taps = (world_.scenario.taps - group + groups - 1) / groups;
  unsigned place = world_.dice.below(taps <= 3 ? taps : 1 + world_.dice.below(taps));
  for (unsigned tries = 1; tries < taps && is_closed(group + groups * place); ++tries) {
    place = (place + 1) % taps;
  }
  return group + groups * place;
}

// The first two decoys always have a gate, so that every user can be served. A crowd's all do.
Route Network::draw_route(unsigned user, unsigned decoy) {
  const unsigned one = draw_tap(user);
  const unsigned other = draw_tap(user);
  switch (world_.dice.below(decoy < 2 || world_.scenario.crowd ? 7 : 10)) {
    case 0:
    case 1:
      return {{one}, {one}};
    case 7:
      return {{one}, {}};
    case 8:
      return {};
    case 9:
      return one != other ? Route{{one, other}, {other, one}} : Route{{one}, {one}};
    default:
      return {{one}, {other}};
  }
}

Route& Network::route_of(const FlowKey& key) {
  return routes_.at(number_of(key.client.address) * world_.scenario.decoys +
                    number_of(key.decoy.address));
}

void Network::reroute(unsigned user) {
  for (Route& route :
       std::span(routes_).subspan(user * world_.scenario.decoys, world_.scenario.decoys)) {
    for (auto* taps : {&route.up, &route.down}) {
      if (taps->size() == 1 && world_.dice.chance(0.7)) {
        taps->front() = draw_tap(user);
      }
    }
  }
}

void Network::avoid(unsigned tap) {
  for (size_t i = 0; i < routes_.size(); ++i) {
    for (auto* taps : {&routes_[i].up, &routes_[i].down}) {
      for (int tries = 0; tries < 16 && *taps == std::vector{tap}; ++tries) {
        taps->front() = draw_tap(i / world_.scenario.decoys);
      }
    }
  }
}

void Network::close(unsigned tap, Closer by) {
  closed_.emplace(tap, by);
  if (WardenNode* warden = world_.warden_of(tap)) {
    bool has_link = false;
    for (unsigned other = 0; other < world_.scenario.taps; ++other) {
      has_link |= may_route(tap, other);
    }
    if (!has_link) {
      warden->hook().take_back_at_once();
    }
  }
  for (Route& route : routes_) {
    for (auto* taps : {&route.up, &route.down}) {
      if (taps->size() > 1) {
        std::erase(*taps, tap);
      }
    }
  }
  avoid(tap);
}

void Network::open(unsigned tap, Closer by) {
  closed_.erase({tap, by});
  reroute_everyone();
}

void Network::reroute_everyone() {
  for (unsigned user = 0; user < world_.scenario.users; ++user) {
    reroute(user);
  }
}

bool Network::censor(Connection& connection, tcp::Segment& segment, Bytes& scratch) {
  using enum Connection::Censor;
  const bool starts_finished =
      !segment.payload.empty() &&
      segment.payload[0] == static_cast<uint8_t>(tls::ContentType::kChangeCipherSpec) &&
      segment.payload.size() > 20 && segment.payload[1] == 3 && segment.payload[2] == 3;
  if (starts_finished && (connection.censor == kWillAlter || connection.censor == kAltered)) {
    connection.censor = kAltered;
    scratch = to_bytes(segment.payload);
    scratch[20] ^= 1;
    segment.payload = scratch;
    connection.struck = true;
  } else if (connection.censor == kResets && !segment.has(tcp::kSyn | tcp::kRst)) {
    segment.flags = tcp::kRst;
    segment.payload = {};
    world_.judge.struck(connection.id.key);
    world_.timeline.after(
        1ms,
        [this, answer = tcp::Segment{
                   {.seq = segment.ack, .flags = tcp::kRst}, segment.destination, segment.source}] {
          world_.users[number_of(answer.destination.address)]->handle_segment(answer);
        });
  }
  return !is_frozen(connection);
}

bool Network::is_frozen(const Connection& connection) {
  if (connection.censor == Connection::Censor::kFreezes) {
    world_.judge.struck(connection.id.key);
  }
  return connection.censor == Connection::Censor::kFreezes;
}

void Network::from_client(tcp::Segment segment) {
  const FlowKey key = key_of(segment, Side::kDecoy);
  Bytes scratch;
  Connection* connection = world_.judge.find(segment, true);
  trace("client sends", key, segment);
  if (connection == nullptr || censor(*connection, segment, scratch)) {
    const bool arrives = user_paths_[number_of(key.client.address)].up.carry(
        world_.timeline, world_.dice,
        [this, key, packet = to_packet(segment)] { advance(key, Side::kDecoy, 0, packet); });
    if (!arrives) {
      trace_loss(key);
    }
    if (connection != nullptr) {
      connection->tries += segment.payload.empty() ? 0 : 1;
      connection->losses += arrives ? 0 : 1;
    }
  }
}

void Network::from_decoy(tcp::Segment segment) {
  const FlowKey key = key_of(segment, Side::kClient);
  // Each decoy is a different number of routers away.
  segment.ttl -= 1 + number_of(key.decoy.address) % 20;
  trace("decoy sends", key, segment);
  decoy_paths_[number_of(key.decoy.address)].down.carry(
      world_.timeline, world_.dice,
      [this, key, packet = to_packet(segment)] { advance(key, Side::kClient, 0, packet); });
}

void Network::from_tap(unsigned tap, Side toward, ByteView packet, std::optional<uint32_t> epoch) {
  const auto segment = tcp::parse_segment(packet);
  if (!segment) {
    return world_.judge.violation("a tap sent a malformed packet", to_hex(packet));
  }
  const FlowKey key = key_of(*segment, toward);
  const auto& taps = toward == Side::kDecoy ? route_of(key).up : route_of(key).down;
  const size_t next = std::ranges::find(taps, tap) - taps.begin() + 1;
  Connection* connection = toward == Side::kClient ? world_.judge.find(*segment, false) : nullptr;
  if (connection != nullptr && next >= taps.size()) {
    trace(epoch ? "relay is heard" : "decoy is heard", key, *segment);
    const Path& path = decoy_paths_[number_of(key.decoy.address)];
    world_.judge.server_passed(*connection, *segment, path.up.delay + path.down.delay,
                               world_.taps[tap]->stood_within(ServerView::kReordering));
    epoch ? world_.judge.relay_heard(*connection, *segment, *epoch)
          : world_.judge.decoy_heard(*connection, *segment);
  }
  if (connection == nullptr && toward == Side::kClient && epoch) {
    world_.judge.flaw("no decoy sends: numbers of no connection", world_.judge.newest(key));
  }
  if (connection == nullptr || !is_frozen(*connection)) {
    advance(key, toward, next, to_bytes(packet));
  }
}

void Network::advance(const FlowKey& key, Side toward, size_t hop, Bytes packet) {
  const auto& taps = toward == Side::kDecoy ? route_of(key).up : route_of(key).down;
  if (hop < taps.size()) {
    const Side from = toward == Side::kDecoy ? Side::kClient : Side::kDecoy;
    world_.timeline.after(
        hop == 0 ? 0us : 100us, [this, tap = taps[hop], from, packet = std::move(packet)] {
          if (world_.playback->lets_arrive(tap, from, packet)) {
            TapNode& node = *world_.taps[tap];
            node.when_running([&node, from, packet] { node.handle_packet(from, packet); });
          }
        });
    return;
  }
  const unsigned user = number_of(key.client.address);
  const unsigned decoy = number_of(key.decoy.address);
  Link& link = toward == Side::kDecoy ? decoy_paths_[decoy].up : user_paths_[user].down;
  const bool arrives = link.carry(
      world_.timeline, world_.dice, [this, toward, user, decoy, packet = std::move(packet)] {
        const tcp::Segment segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore).value();
        if (toward == Side::kDecoy) {
          trace("decoy gets", key_of(segment, toward), segment);
          world_.decoys[decoy]->handle_segment(segment);
        } else {
          world_.judge.delivered(packet);
          world_.users[user]->handle_segment(segment);
        }
      });
  if (!arrives && toward == Side::kClient) {
    trace_loss(key);
    world_.judge.lost(world_.judge.newest(key));
  }
}

void Network::trace_loss(const FlowKey& key) {
  if (world_.traces(key)) {
    world_.trace("that is lost between tap and client");
  }
}

void Network::trace(const char* where, const FlowKey& key, const tcp::Segment& segment) {
  if (!world_.traces(key)) {
    return;
  }
  std::string flags;
  for (const auto& [bit, letter] :
       {std::pair{tcp::kSyn, 'S'}, {tcp::kFin, 'F'}, {tcp::kRst, 'R'}, {tcp::kAck, '.'}}) {
    flags += segment.has(bit) ? letter : ' ';
  }
  world_.trace(fmt::format("{:15} {} seq {} ack {} length {} id {}", where, flags,
                           segment.seq.value, segment.ack.value, segment.payload.size(),
                           segment.ip_id));
}

}  // namespace refract::sim
