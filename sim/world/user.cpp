#include "sim/world/user.hpp"

#include "rehearsal/tls_server/persona.hpp"
#include "sim/world/faults.hpp"
#include "sim/world/network.hpp"
#include "sim/world/page_server.hpp"

namespace refract::sim {
namespace {

// As with Linux's tcp_tw_reuse.
constexpr Duration kReuseAfter = 1s;

// A request that either protocol's server answers with a page.
Bytes plain_request(bool http2) {
  Writer out;
  if (!http2) {
    return out.bytes(as_bytes("GET / HTTP/1.1\r\nHost: decoy\r\n\r\n")).take();
  }
  out.bytes(as_bytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")).u24(0).u8(4).u8(0).u32(0);
  return out.u24(3).u8(1).u8(5).u32(1).u24(0x828784).take();
}

std::pair<Duration, Duration> arrival_of(unsigned user, const Scenario& scenario) {
  const Duration start = kFleetStart;
  if (const auto& crowd = scenario.crowd) {
    return user < crowd->newcomers ? std::pair(crowd->gathers, scenario.busy)
                                   : std::pair(start, std::max(start, crowd->gathers));
  }
  return {start, scenario.idle || scenario.lingering ? scenario.busy - 1s : start + 400ms};
}

}  // namespace

User::User(World& world, unsigned number)
    : world_(world),
      number_(number),
      address_(user_address(number, number % world.scenario.groups)),
      random_(world.dice.fork()),
      alarm_(world.timeline, [this] {
        core_->handle_timer(world_.now());
        settle();
      }) {
  const auto [earliest, latest] = arrival_of(number, world.scenario);
  world.timeline.after(world.dice.between(earliest, latest), [this] { start(); });
}

void User::start() {
  client::Host& host = *this;
  client::Options options;
  if (world_.scenario.script) {
    options.scheduler.spacing = 200ms;  // for fewer flows beside the one whose steps count
  }
  core_.emplace(world_.station.bundle, options, host, random_, world_.now());
  if (world_.scenario.crowd) {
    habits_.emplace(world_, number_, *core_, [this] { settle(); });
    world_.timeline.at(Timeline::kStart + world_.scenario.busy, [this] { habits_->conclude(); });
    return settle();
  }
  if (world_.scenario.idle) {
    world_.timeline.after(1s, [this] { vanish(); });
  } else {
    roots_.emplace(world_.station.bundle.roots);
  }
  browse();
}

// Its relay keeps the tunnel for minutes.
void User::vanish() {
  alarm_.set(kNever);
  flows_.clear();
  ports_.clear();
  core_.reset();
}

void User::quit() {
  conclude();
  streams_.clear();
  vanish();
}

const Transfer& User::come_anew() {
  constexpr size_t kSmall = 1000;
  client::Host& host = *this;
  offline_ = false;
  core_.emplace(world_.station.bundle, client::Options{}, host, random_, world_.now());
  Transfer& transfer = world_.origin->plan(number_);
  transfer.up.size = transfer.down.size = kSmall;
  transfer.doomed = false;
  open(transfer);
  settle();
  return transfer;
}

void User::open(Transfer& transfer) {
  const tunnel::Destination origin{origin_address(transfer.number).to_string(), kOriginPort};
  streams_[core_->open(origin, world_.now())] = &transfer;
}

void User::browse() {
  if (!world_.busy() || world_.scenario.idle) {
    return settle();
  }
  const uint64_t streams = world_.scenario.script ? 1 : 4 - world_.dice.below(4);
  for (uint64_t i = 0; i < streams; ++i) {
    open(world_.origin->plan(number_));
  }
  settle();
  visit_ordinarily();
  if (!world_.scenario.lingering) {
    world_.timeline.after(world_.dice.between(10ms, 4s), [this] { browse(); });
  }
}

void User::visit_ordinarily() {
  struct Browser {
    tls::Client tls;
    tls::RecordSplitter splitter;
    size_t received = 0;
  };
  const unsigned decoy = world_.dice.below(world_.decoys.size());
  const tls::ClientOptions options{world_.station.fleet.decoys[decoy].name, random_.key(),
                                   random_.key(), std::nullopt, world_.wall_time()};
  const auto browser = std::make_shared<Browser>(
      Browser{tls::Client(persona(), *roots_, options, random_, world_.now())});
  Port& port = open_port({decoy_address(decoy, address_.is_v4()), 443}, false);
  Socket& socket = *port.socket;
  socket.on.connected = [browser, &socket] { socket.write(browser->tls.poll_output()); };
  socket.on.ended = [&socket] { socket.close(); };
  socket.on.data = [this, browser, &socket, connection = port.connection](ByteView bytes) {
    while (const auto record = browser->splitter.next(bytes)) {
      const bool was_shaking = browser->tls.state() == tls::Client::State::kHandshaking;
      browser->received += browser->tls.handle_record(*record, world_.now()).size();
      if (was_shaking && browser->tls.state() == tls::Client::State::kEstablished) {
        browser->tls.write(plain_request(browser->tls.session().protocol == "h2"));
      }
    }
    socket.write(browser->tls.poll_output());
    if (browser->received > PageServer::kPageSize) {
      connection->served = connection->left_by_client = true;
      socket.close();
    }
  };
  socket.connect();
}

// Half the time it takes the ports of a connection that has just ended.
User::Port& User::open_port(const Endpoint& decoy, bool tagged) {
  FlowKey key{{address_, next_port_++}, decoy};
  Instant newest;
  for (const auto& [used, port] : ports_) {
    const Instant over_at = port.socket->over_at();
    if (used.decoy == decoy && over_at > newest && over_at < world_.now() - kReuseAfter &&
        port.connection->left_by_client && port.connection->censor == Connection::Censor::kNone &&
        next_port_ % 2 == 0) {
      key = used;
      newest = over_at;
    }
  }
  Port& port = ports_[key];
  retire(port);
  const tcp::Seq isn = world_.initial_seq(key.client, decoy);
  port.connection = &world_.judge.opened({key, isn.value}, tagged);
  port.socket = std::make_unique<Socket>(
      world_.timeline, key.client, decoy, isn,
      [this](const tcp::Segment& segment) { world_.network->from_client(segment); });
  return port;
}

void User::retire(Port& port) {
  if (port.socket) {
    world_.judge.ended(*port.connection, *port.socket);
  }
}

void User::connect(client::SocketId id, const Endpoint& decoy) {
  if (offline_ || decoy.address.is_v4() != address_.is_v4()) {
    world_.timeline.after(10us, [this, id] {
      if (core_) {
        core_->handle_closed(id, world_.now());
        settle();
      }
    });
    return;
  }
  Port& port = open_port(decoy, true);
  flows_[id] = &port;
  world_.faults->notice(*port.connection);
  port.socket->on.connected = [this, id] { core_->handle_connected(id, world_.now()); };
  port.socket->on.data = [this, id, connection = port.connection](ByteView bytes) {
    world_.judge.client_read(*connection);
    connection->bytes_read += bytes.size();
    if (connection->shows_refusal()) {
      world_.origin->note_refusal(number_);
    }
    reading_ = id;
    core_->handle_data(id, bytes, world_.now());
    reading_ = 0;
  };
  port.socket->on.ended = [this, id] {
    core_->handle_closed(id, world_.now());
    settle();
  };
  port.socket->connect();
}

bool User::send(client::SocketId id, ByteView bytes) {
  flows_.at(id)->socket->write(bytes);
  return true;
}

void User::close(client::SocketId id, bool reset, const client::FlowReport& report) {
  if (const auto flow = flows_.extract(id)) {
    Port& port = *flow.mapped();
    port.connection->served = report.outcome == client::Outcome::kFallback;
    port.connection->client_saw_close = report.was_closed;
    world_.judge.left(*port.connection, reading_ == id);
    reset ? port.socket->reset() : port.socket->close();
  }
}

void User::handle_segment(const tcp::Segment& segment) {
  const auto found = ports_.find({segment.destination, segment.source});
  if (found != ports_.end() && !found->second.socket->gone()) {
    found->second.socket->handle(segment);
    settle();
  } else if (const auto refusal = refusal_of(segment)) {
    world_.network->from_client(*refusal);
  }
}

void User::settle() {
  if (!core_) {
    return;
  }
  while (const auto event = core_->poll_event()) {
    if (habits_ && !streams_.contains(event->stream)) {
      habits_->handle_event(event->stream);
    } else if (world_.origin->move_bytes(*streams_.at(event->stream), *core_, event->stream)) {
      streams_.erase(event->stream);
    }
  }
  if (habits_) {
    habits_->note_seat();
  }
  alarm_.set(core_->next_timer());
}

bool User::idle() const {
  return std::ranges::all_of(ports_, [](const auto& each) { return each.second.socket->over(); });
}

void User::conclude() {
  for (auto& [key, port] : ports_) {
    retire(port);
  }
}

}  // namespace refract::sim
