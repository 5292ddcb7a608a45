#include "sim/world/backplane.hpp"

#include <fmt/format.h>

#include "sim/world/faults.hpp"
#include "sim/world/playback.hpp"
#include "sim/world/relay_node.hpp"
#include "sim/world/tap_node.hpp"
#include "sim/world/warden_node.hpp"
#include "wire/backplane/priority.hpp"
#include "wire/backplane/unpack.hpp"

namespace refract::sim {
namespace {

using backplane::Kind;

constexpr size_t kIpAndUdpHeaders = 28;

// Without it a successor can only reset the flow.
void check_will(Judge& judge, const backplane::Message& message) {
  const auto reply =
      message.header.kind == Kind::kClaimReply ? message.as<backplane::ClaimReply>() : std::nullopt;
  if (reply && reply->status == backplane::Status::kOk && reply->epoch > 1 &&
      reply->will.size == 0 && !judge.find(reply->flow)->gate_lost_power) {
    judge.violation("P2 a successor got no will", *judge.find(reply->flow));
  }
}

void note_end(Judge& judge, const backplane::Message& message, Instant now) {
  const auto segment = message.header.kind == Kind::kEmit
                           ? tcp::parse_segment(message.body, tcp::Checksums::kIgnore)
                           : std::nullopt;
  Connection* connection =
      segment && segment->has(tcp::kRst | tcp::kFin) ? judge.find(*segment, false) : nullptr;
  if (connection == nullptr) {
    return;
  }
  const uint32_t epoch = epoch_of_emit(judge, message);
  if (segment->has(tcp::kFin)) {
    connection->owner_sent_fin |= connection->epoch == (epoch & ~backplane::kPlayedLoss);
  } else if (connection->epoch == epoch) {
    connection->relay_reset = std::min(connection->relay_reset, now);
    connection->aborted |= segment->has(tcp::kAck);
  }
}

void note_owner(Judge& judge, const backplane::Message& message) {
  const Kind kind = message.header.kind;
  const auto reply = message.as<backplane::Reply>();
  if ((kind == Kind::kOwnReply || kind == Kind::kReleaseReply || kind == Kind::kRestoreReply) &&
      reply->epoch != 0) {
    Connection& connection = *subject_of(judge, message);
    connection.told.insert(message.header.from.node);
    connection.forgotten = false;
  }
}

void note_release(Judge& judge, const backplane::Message& message) {
  if (message.header.kind == Kind::kRelease) {
    Connection& connection = *subject_of(judge, message);
    connection.released |= message.as<backplane::Release>()->epoch == connection.epoch;
  }
}

void trace(World& world, const backplane::Message& message) {
  const Connection* connection = subject_of(world.judge, message);
  if (connection == nullptr || !world.traces(connection->id.key)) {
    return;
  }
  const backplane::Header& header = message.header;
  // What follows the flow: a status, a count, an epoch.
  const ByteView rest = message.body.subspan(std::min(sizeof(FlowId), message.body.size()));
  const std::string fields = carries_packet(header.kind)
                                 ? std::to_string(header.number)
                                 : to_hex(rest.first(std::min<size_t>(rest.size(), 8)));
  world.trace(fmt::format("    node {} > {} {} {}", header.from.node, header.to.node,
                          name_of(header.kind), fields));
}

void trace(World& world, ByteView datagram) {
  if (world.scenario.trace) {
    for (const backplane::Message& message : messages_in(datagram)) {
      trace(world, message);
    }
  }
}

}  // namespace

Node::Node(World& world, const linksim::Stalls& stalls, unsigned number)
    : distance(world.scenario.backplane_ms > 0 ? 250us * world.scenario.backplane_ms
                                               : world.dice.between(50us, 250us)),
      loss(world.dice.chance(0.5) ? world.dice.unit() * world.scenario.loss : 0),
      room(world.dice.chance(0.5) ? backplane::kMaxDatagram : backplane::kMaxJoined),
      world_(world),
      stalls_(stalls) {
  stalls_.seed = world.scenario.seed << 32 | number;
  stalls_.from = Timeline::kStart + kFleetStart;
  stalls_.until = Timeline::kStart + world.scenario.busy;
  reset_clock();
  if (world.scenario.drift > 0) {
    constexpr std::array kShares{-1.0, -0.3, 0.3, 1.0};
    drift_ = world.scenario.drift * world.dice.pick(kShares);
  }
}

void Node::stop_clock(Duration lasting) {
  const Instant local = local_now();
  stopped_at_ = world_.now();
  stopped_for_ = lasting;
  clock_ahead_ += local - local_now();
}

Instant Node::to_local(Instant global) const {
  global -= std::clamp(global - stopped_at_, 0ns, stopped_for_);
  return global + clock_ahead_ + duration_cast<Duration>((global - Timeline::kStart) * drift_);
}

// No sooner than now, and no timer is early by its own clock. None runs during a stall.
Instant Node::to_global(Instant local) const {
  if (local == kNever || local <= local_now()) {
    return local == kNever ? kNever : resumes();
  }
  Instant global = std::max(world_.now(), stopped_at_ + stopped_for_) +
                   duration_cast<Duration>((local - local_now()) / (1 + drift_));
  while (to_local(global) < local) {
    global += 1ns;
  }
  return stalls_.resumes(global);
}

void Node::Outlet::send(std::span<const backplane::Datagram> datagrams) {
  for (const backplane::Datagram& datagram : datagrams) {
    node_.world_.backplane->send(node_, datagram.to, to_bytes(datagram.bytes));
  }
}

void Node::cut_until(Instant until, Ways ways) {
  mute_until = ways == Ways::kInward ? mute_until : std::max(mute_until, until);
  deaf_until = ways == Ways::kOutward ? deaf_until : std::max(deaf_until, until);
}

void Node::flush() {
  if (resumes() > world_.now()) {
    return departure_.set(resumes());
  }
  outlet_.flush(world_.now());
  departure_.set(outlet_.next_timer());
}

void Backplane::note_sent(const backplane::Message& message) {
  world_.faults->notice(message);
  check_will(world_.judge, message);
  note_end(world_.judge, message, world_.now());
  note_owner(world_.judge, message);
  note_release(world_.judge, message);
  if (message.header.kind == Kind::kClaim) {
    subject_of(world_.judge, message)->claimed_at =
        world_.taps.at(message.header.to.node - 1).get();
  } else if (message.header.kind == Kind::kWatchReply &&
             message.as<backplane::WatchReply>()->is_gate != 0) {
    subject_of(world_.judge, message)->watched_at =
        world_.taps.at(message.header.from.node - 1).get();
  }
}

bool Backplane::is_severed(const Node& from, const Node& to) const {
  const auto pair = severed_.find({&from, &to});
  return world_.now() < std::max(from.mute_until, to.deaf_until) ||
         (pair != severed_.end() && world_.now() < pair->second);
}

bool Backplane::squeeze(bool to_tap, size_t bytes, bool is_urgent, const Timeline::Action& onward) {
  constexpr size_t kEthernetOverhead = 38;
  const Capacity& capacity = world_.scenario.capacity;
  if (capacity.backplane_megabits == 0) {
    onward();
    return true;
  }
  return (to_tap ? to_taps_ : to_relays_)
      .carry(kEthernetOverhead + kIpAndUdpHeaders + bytes, is_urgent && capacity.has_priority,
             onward);
}

void Backplane::send(Node& from, const Endpoint& to, Bytes datagram) {
  if (world_.busy() && world_.now() + 1s >= Timeline::kStart + world_.scenario.busy) {
    Volume& volume = volumes_[message_in(datagram).header.kind];
    ++volume.datagrams;
    volume.bytes += kIpAndUdpHeaders + datagram.size();
  }
  std::vector<Connection*> connections;
  for (const backplane::Message& message : messages_in(datagram)) {
    note_sent(message);
    const Kind kind = message.header.kind;
    const bool is_of_connection = kind == Kind::kEmit || kind == Kind::kDiverted ||
                                  kind == Kind::kStraggler || kind == Kind::kReset;
    if (Connection* connection = is_of_connection ? subject_of(world_.judge, message) : nullptr) {
      connections.push_back(connection);
    }
  }

  const size_t number = number_of(to.address) - 1;
  const size_t taps = world_.taps.size();
  const size_t others = taps + world_.relays.size();
  Node& receiver = number < taps     ? static_cast<Node&>(*world_.taps[number])
                   : number < others ? static_cast<Node&>(*world_.relays[number - taps])
                                     : *world_.wardens.at(number - others);
  const auto meets_cut = [this, &from, &receiver, connections] {
    if (!is_severed(from, receiver)) {
      return false;
    }
    for (Connection* connection : connections) {
      world_.judge.met_outage(*connection);
    }
    return true;
  };
  if (meets_cut()) {
    return;
  }
  if (datagram.size() > std::min(from.room, receiver.room)) {
    return;
  }
  const auto [found, is_new] = links_.try_emplace({&from, &receiver});
  Link& link = found->second;
  if (is_new) {
    link = {from.distance + receiver.distance, 50us, from.loss, 3ms};
  }
  link.delay = from.distance + receiver.distance + (world_.now() < from.slow_until ? 250ms : 0ms);
  const size_t size = datagram.size();
  const bool is_urgent = backplane::is_urgent(message_in(datagram).header.kind);
  Timeline::Action arrive = [this, &receiver, meets_cut, datagram = std::move(datagram)] {
    // A script's cut also takes what is under way, so that it can fall between any two steps.
    if (world_.playback->lets_arrive(datagram) && !(world_.scenario.script && meets_cut())) {
      trace(world_, datagram);
      receiver.when_running([&receiver, datagram] { receiver.handle_datagram(datagram); });
    }
  };
  const bool arrives =
      link.carry(world_.timeline, world_.dice, [=, this, arrive = std::move(arrive)] {
        if (!squeeze(number < taps, size, is_urgent, arrive)) {
          world_.judge.count("datagrams that a full backplane dropped");
          note_lost(connections, number);
        }
      });
  if (!arrives) {
    note_lost(connections, number);
  }
}

void Backplane::note_lost(std::span<Connection* const> connections, size_t number) {
  for (Connection* connection : connections) {
    world_.judge.lost(*connection);
    if (world_.traces(connection->id.key)) {
      world_.trace(fmt::format("    a packet to node {} is lost on the backplane", number + 1));
    }
  }
}

void Backplane::conclude() {
  for (const auto& [kind, volume] : volumes_) {
    world_.judge.count("datagrams in the last busy second: " + name_of(kind), volume.datagrams);
    world_.judge.count("bytes in the last busy second: " + name_of(kind), volume.bytes);
  }
}

std::string name_of(Kind kind) {
  static const std::map<Kind, const char*> kNames{{Kind::kFromClient, "FromClient"},
                                                  {Kind::kFromDecoy, "FromDecoy"},
                                                  {Kind::kDiverted, "Diverted"},
                                                  {Kind::kSilenced, "Silenced"},
                                                  {Kind::kStray, "Stray"},
                                                  {Kind::kDetour, "Detour"},
                                                  {Kind::kEmit, "Emit"},
                                                  {Kind::kRecall, "Recall"},
                                                  {Kind::kRecalled, "Recalled"},
                                                  {Kind::kStraggler, "Straggler"},
                                                  {Kind::kReset, "Reset"},
                                                  {Kind::kPing, "Ping"},
                                                  {Kind::kPong, "Pong"},
                                                  {Kind::kWatch, "Watch"},
                                                  {Kind::kWatchReply, "WatchReply"},
                                                  {Kind::kClaim, "Claim"},
                                                  {Kind::kClaimReply, "ClaimReply"},
                                                  {Kind::kOwn, "Own"},
                                                  {Kind::kOwnReply, "OwnReply"},
                                                  {Kind::kRelease, "Release"},
                                                  {Kind::kReleaseReply, "ReleaseReply"},
                                                  {Kind::kRestore, "Restore"},
                                                  {Kind::kRestoreReply, "RestoreReply"},
                                                  {Kind::kDeposed, "Deposed"},
                                                  {Kind::kInquiry, "Inquiry"},
                                                  {Kind::kInquiryReply, "InquiryReply"},
                                                  {Kind::kDisowned, "Disowned"},
                                                  {Kind::kTagged, "Tagged"},
                                                  {Kind::kOrphan, "Orphan"},
                                                  {Kind::kPingRequest, "PingRequest"},
                                                  {Kind::kReactions, "Reactions"},
                                                  {Kind::kQueues, "Queues"},
                                                  {Kind::kRoom, "Room"},
                                                  {Kind::kCollect, "Collect"},
                                                  {Kind::kCollected, "Collected"},
                                                  {Kind::kMeasure, "Measure"},
                                                  {Kind::kMeasured, "Measured"},
                                                  {Kind::kHearsay, "Hearsay"},
                                                  {Kind::kHearsayReply, "HearsayReply"},
                                                  {Kind::kGateLink, "GateLink"},
                                                  {Kind::kReport, "Report"},
                                                  {Kind::kBriefing, "Briefing"},
                                                  {Kind::kStandIn, "StandIn"},
                                                  {Kind::kStandInReply, "StandInReply"},
                                                  {Kind::kWardenPing, "WardenPing"},
                                                  {Kind::kWardenPong, "WardenPong"}};
  const auto found = kNames.find(kind);
  return found != kNames.end() ? found->second : std::to_string(static_cast<int>(kind));
}

backplane::Message message_in(ByteView datagram) {
  backplane::Message message{.body = datagram.subspan(backplane::kHeaderSize)};
  std::memcpy(&message.header, datagram.data(), sizeof message.header);
  message.body = message.body.first(message.header.size);
  return message;
}

std::vector<backplane::Message> messages_in(ByteView datagram) {
  std::vector<backplane::Message> messages;
  const auto keep = [&](const backplane::Message& message) { messages.push_back(message); };
  backplane::for_each_message(datagram, [&](const backplane::Message& message) {
    message.header.kind == Kind::kCollected ? for_each_collected(message, keep) : keep(message);
  });
  return messages;
}

uint32_t epoch_of_emit(Judge& judge, const backplane::Message& message) {
  const Connection* connection = subject_of(judge, message);
  return message.header.number - (connection != nullptr ? connection->id.client_isn : 0);
}

Connection* subject_of(Judge& judge, const backplane::Message& message) {
  const Kind kind = message.header.kind;
  if (carries_packet(kind)) {
    const auto segment = tcp::parse_segment(message.body, tcp::Checksums::kIgnore);
    return segment ? judge.find(*segment, backplane::is_from_client(kind)) : nullptr;
  }
  const auto flow = kind == Kind::kPing || kind == Kind::kPong || kind >= Kind::kCollect
                        ? std::nullopt
                        : message.as<FlowId>();
  return flow ? judge.find(*flow) : nullptr;
}

}  // namespace refract::sim
