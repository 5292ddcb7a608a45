#include "rehearsal/world.hpp"

#include <fmt/format.h>

#include "cover/summary.hpp"
#include "crypto/elligator.hpp"
#include "crypto/offer.hpp"
#include "rehearsal/tls_server/persona.hpp"
#include "tunnel/cookie_frames.hpp"
#include "tunnel/filler.hpp"
#include "wire/absence.hpp"

namespace refract::client {
namespace {

constexpr WallTime kToday{1'800'000'000s};
constexpr crypto::Key kTagKey{1, 1};
constexpr crypto::Key kRelayKey{2, 2};
constexpr size_t kSendBuffer = 100'000;
// As a fleet file sets them by default.
constexpr tunnel::Limits kRelayLimits{.send_budget = 8 << 20, .receive_budget = 4 << 20};
constexpr size_t kTagOffset = 11;
// Taps go on sending hellos to a dead relay for this long.
constexpr Duration kUnnoticed = 60ms;

bool is_banned(Site& site, Instant now) {
  if (!site.bans.empty() && now < site.bans.back() + 1min) {
    return true;
  }
  std::erase_if(site.syns, [&](Instant at) { return at < now - 1s; });
  site.syns.push_back(now);
  if (site.syns.size() > 3) {
    site.bans.push_back(now);
  }
  return site.syns.size() > 3;
}

}  // namespace

// What is costly to make of a site, and so is shared between worlds.
struct World::Hosted {
  explicit Hosted(const Bytes& stored)
      : full(cover::Profile::parse(stored)),
        stored_starter(starter_profile(full)),
        starter(std::make_shared<cover::Profile>(cover::Profile::parse(stored_starter))),
        shares(shares_of_listed(full)),
        credentials(sim::Credentials::make(full.host, kToday)) {}

  static std::shared_ptr<const Hosted> of(const Bytes& stored) {
    static std::map<Bytes, std::shared_ptr<const Hosted>> made;
    auto& hosted = made[stored];
    return hosted ? hosted : hosted = std::make_shared<const Hosted>(stored);
  }

  cover::Profile full;
  Bytes stored_starter;
  std::shared_ptr<const cover::Profile> starter;
  std::vector<cover::Share> shares;
  sim::Credentials credentials;
};

// The other end of one connection: the decoy, and after an offer the relay or its successor.
class World::FarEnd : public std::enable_shared_from_this<FarEnd> {
 public:
  FarEnd(World& world, size_t site, const IpAddress& address)
      : up(std::make_shared<Pipe>(world.agenda, world.up, world.down, world.sites[site].round_trip,
                                  world.random_)),
        down(std::make_shared<Pipe>(world.agenda, world.down, world.up,
                                    world.sites[site].round_trip, world.random_)),
        world_(world),
        site_(world.sites[site]),
        hosted_(*world.hosted_[site]),
        address_(address),
        tls_(hosted_.credentials,
             {.protocol =
                  (hosted_.full.protocol == cover::Protocol::kHttp2) != site_.has_changed_protocol
                      ? "h2"
                      : "http/1.1"},
             world.random_) {}

  void receive(ByteView bytes) {
    if (received_ == 0 && site_.route >= Site::Route::kStalled) {
      if (site_.route == Site::Route::kClosing) {
        down->close();
        down->pump();
      }
      return;
    }
    if (bytes.empty() && player_) {
      player_->handle_close(world_.now());
    } else if (bytes.empty()) {
      down->close();
    }
    while (const auto record = splitter_.next(bytes)) {
      if (player_) {
        if (!lane_->open(received_, *record, world_.now())) {
          receive_early(*record);
        }
        player_->handle_record(world_.now());
      } else {
        receive_as_decoy(*record);
      }
      received_ += record->size();
    }
    if (const auto tunnel = tunnel_.lock()) {
      world_.serve(tunnel, relay_);
    }
    play();
  }

  // Fills the next record at the last moment.
  void refill() {
    if (due_.empty()) {
      return;
    }
    const cover::Step step = due_.front();
    due_.pop_front();
    const bool closes = step.action == cover::Action::kCloseNotify;
    Bytes record(step.size);
    if (record.empty()) {
      down->close();
    } else if (orphaned_) {
      tunnel::write_filler(tunnel::filler_key(verdict_.secret), sent_, record,
                           closes ? std::optional(tls::Alert::kCloseNotify) : std::nullopt);
    } else if (closes) {
      lane_->seal_alert(sent_, record, tls::Alert::kCloseNotify);
    } else {
      lane_->seal(sent_, record, world_.now());
    }
    write(record);
    if (record.size() < 1448) {
      refill();
    }
  }

  void orphan() {
    if (lane_) {
      orphaned_ = true;
      lane_->detach();
    }
  }

  void leave_tunnel() {
    if (lane_) {
      lane_->detach();
    }
  }

  // The client's kernel resets a server that goes on sending.
  void abandon() { reset_after_ = delivered_ + kSendBuffer; }

  void delivered(size_t bytes) {
    delivered_ += bytes;
    down->frozen = delivered_ > std::min(site_.freeze_after, reset_after_);
    if (lane_) {
      lane_->delivered(delivered_, world_.now());
    }
  }

  std::shared_ptr<Pipe> up;
  std::shared_ptr<Pipe> down;
  bool blocked = false;
  bool is_closed = false;

 private:
  void write(ByteView bytes) {
    down->write(bytes);
    sent_ += bytes.size();
  }

  void check_tag(ByteView hello) {
    Reader in(hello.subspan(kTagOffset));
    hello_.random = in.array<32>();
    in.u8();
    hello_.session_id = in.array<32>();
    hello_.decoy = address_;
    verdict_ = world_.mint_.check(hello_, kToday);
    world_.tokens_seen += verdict_.tagged() ? 1 : 0;
    if (!verdict_.tagged()) {
      world_.checker_.check({&hello_, 1}, kToday, {&verdict_, 1});
    }
    tagged_ = world_.now();
    // As at a tap.
    rehomed_ = verdict_.home.relay < world_.relay_ && tagged_ < world_.away_until_ &&
               tagged_ > world_.left_ + kRelayGone;
    relay_ = verdict_.home.relay != 0 && !rehomed_ ? verdict_.home.relay : world_.chosen_relay();
  }

  void receive_early(ByteView record) {
    if (const auto plain = tls_.handle_record(record)) {
      lane_->open_early(received_ + record.size(), plain->content, world_.now());
    }
  }

  void receive_as_decoy(ByteView record) {
    const auto offer = crypto::find_offer(record.subspan(tls::kHeaderSize),
                                          offer_key(verdict_.secret, random_, transcript_));
    transcript_.add(record);
    const auto plain = tls_.handle_record(record);
    const Bytes output = tls_.outbox().take();
    if (received_ == 0 && site_.handshake_delay > 0ns) {
      world_.agenda.at(world_.now() + site_.handshake_delay, [self = shared_from_this(), output] {
        self->write(output);
        self->down->pump();
      });
    } else {
      write(output);
    }
    if (received_ == 0) {
      check_tag(record);
      random_ = Reader(ByteView(output).subspan(kTagOffset)).array<32>();
    }
    if (!plain) {
      finished_at_ = world_.now();
      return;
    }
    arrivals_.push_back(world_.now());
    const bool tapped =
        address_.is_v4() ? site_.route == Site::Route::kTapped : site_.ipv6 == Site::Ipv6::kTapped;
    if (offer && verdict_.tagged() && tapped && take_over(offer->offer)) {
      open_cookie(
          *lane_, received_ + record.size(),
          plain->content.subspan(offer->end, offer->offer.frame_groups * tunnel::kGroupChars),
          world_.now());
      lane_->open_early(received_ + record.size(), plain->content, world_.now());
      return;
    }
    site_.heard += as_text(plain->content);
    if (offer || as_text(plain->content).ends_with("\r\n\r\n")) {
      tls_.outbox().send(
          tls::ContentType::kApplicationData,
          as_bytes(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", site_.answer_size,
                               std::string(site_.answer_size, 'x'))));
      write(tls_.outbox().take());
    }
  }

  bool take_over(const crypto::Offer& offer) {
    const bool full = offer.profile != hosted_.starter->id;
    const auto& current = world_.pools_.at(hosted_.full.host)->current;
    const auto known = world_.tunnels_.find(rehomed_ ? 0 : offer.tunnel);
    if ((site_.refused > 0 && world_.random_.unit() < site_.refused) ||
        (full && !(world_.relay_has_profiles && current.contains(offer.profile))) ||
        (relay_ < world_.relay_ && tagged_ < world_.away_until_) ||
        (known == world_.tunnels_.end() && ((world_.fleet_is_full && offer.tunnel == 0) ||
                                            verdict_.kind == crypto::Verdict::Kind::kToken))) {
      return false;
    }
    lane_.emplace(tunnel::Role::kRelay, verdict_.secret);
    const bool is_token = verdict_.kind == crypto::Verdict::Kind::kToken;
    const bool forges = !is_token && world_.greetings_to_forge > 0;
    world_.greetings_to_forge -= forges ? 1 : 0;
    const bool posing = forges || (world_.tap_poses_as_relay && is_token);
    const auto tunnel = posing ? pose() : known != world_.tunnels_.end() ? known->second : greet();
    lane_->attach(tunnel);
    tunnel_ = tunnel;
    site_.resumed += tls_.resumed() ? 1 : 0;
    const auto profile = full ? current.at(offer.profile) : hosted_.starter;
    site_.played.push_back({profile, {offer.seed}});
    ++world_.shares_.flows;
    player_.emplace(draw(*profile, {offer.seed}), cover::Side::kServer, finished_at_);
    for (const Instant arrival : arrivals_) {
      player_->handle_record(arrival);
    }
    player_->take_over(0, world_.now());
    tls_.outbox().send(tls::ContentType::kHandshake, tls_.ticket(265));
    tunnel->send_message(tunnel::MessageType::kSilenced,
                         Writer().u32(lane_->id()).bytes(tls_.outbox().take()).view());
    return true;
  }

  std::shared_ptr<tunnel::Tunnel> greet() {
    const auto made = tunnel::welcome({world_.random_.u64(), relay_}, verdict_.secret,
                                      crypto::reveal(hello_.random), kRelayKey, world_.random_);
    const auto tunnel = host(made->greeting, made->secret);
    if (world_.fleet_is_full) {
      world_.surplus_.insert(tunnel);
      tunnel->send_message(tunnel::MessageType::kGoAway, {});
    }
    return tunnel;
  }

  // Uses only what a tap knows: a token's tag has no private key, so anyone can take its side.
  std::shared_ptr<tunnel::Tunnel> pose() {
    const tunnel::Greeting greeting{world_.random_.u64(), relay_, 0,
                                    crypto::public_key(world_.random_.key())};
    return host(greeting,
                *accept_welcome(greeting, verdict_.secret, {}, world_.bundle.relay_public));
  }

  std::shared_ptr<tunnel::Tunnel> host(const tunnel::Greeting& greeting,
                                       const tunnel::Secret& secret) {
    lane_->greet(greeting);
    return world_.tunnels_[greeting.tunnel] =
               std::make_shared<tunnel::Tunnel>(tunnel::Role::kRelay, secret, kRelayLimits);
  }

  void play() {
    while (const auto write = player_ ? player_->poll(world_.now()) : std::nullopt) {
      due_.insert(due_.end(), write->steps.begin(), write->steps.end());
    }
    down->pump();
    if (player_ && player_->next_timer() != kNever && player_->next_timer() != armed_) {
      world_.agenda.at(armed_ = player_->next_timer(),
                       [self = shared_from_this()] { self->play(); });
    }
  }

  World& world_;
  Site& site_;
  const Hosted& hosted_;
  IpAddress address_;
  sim::TlsServer tls_;
  tls::RecordSplitter splitter_;
  crypto::Candidate hello_;
  crypto::Verdict verdict_;
  crypto::Key random_{};
  crypto::Hasher transcript_;
  uint16_t relay_ = 0;
  Instant tagged_;
  Instant finished_at_;
  std::vector<Instant> arrivals_;

  std::optional<tunnel::Lane> lane_;
  std::weak_ptr<tunnel::Tunnel> tunnel_;
  std::optional<cover::Player> player_;
  std::deque<cover::Step> due_;
  Instant armed_ = kNever;
  uint64_t received_ = 0;
  uint64_t sent_ = 0;
  uint64_t delivered_ = 0;
  uint64_t reset_after_ = UINT64_MAX;
  bool orphaned_ = false;
  bool rehomed_ = false;
};

World::World(std::vector<Site> listed, uint64_t seed, Scheduler scheduler)
    : sites(std::move(listed)),
      first_turn_(seed),
      options_{scheduler},
      random_(seed),
      checker_({kTagKey}),
      mint_(kRelayKey) {
  bundle = {.publisher = crypto::verifying_key(publisher),
            .serial = 5,
            .issued = kToday - 24h,
            .expires = kToday + 2400h,
            .tag_public = crypto::public_key(kTagKey),
            .relay_public = crypto::public_key(kRelayKey),
            .persona = sim::persona().to_json()};
  for (const Site& site : sites) {
    const ByteArray<4> address{198, 19, 0, static_cast<uint8_t>(hosted_.size())};
    const Hosted& hosted = *hosted_.emplace_back(Hosted::of(site.profile));
    drop_batches(hosted_.size() - 1);
    bundle.roots += hosted.credentials.root;
    IpAddress ipv6 = *IpAddress::parse("2001:db8::");
    ipv6.bytes.back() = address.back();
    const std::vector addresses{ipv6, IpAddress::from_bytes(address)};
    if (bundle.decoys.size() < config::kMaxStarters) {
      bundle.decoys.push_back({hosted.full.host, addresses, 443, hosted.stored_starter});
    } else {
      const cover::Summary mean = summarise(hosted.full, 24);
      listings_.push_back({hosted.full.host, 443, addresses, hosted.full.id,
                           static_cast<uint32_t>(mean.bytes.client),
                           static_cast<uint32_t>(mean.bytes.server),
                           static_cast<uint32_t>(mean.duration / 1ms), mean.requests});
    }
  }
  restart_client();
}

void World::Pool::add(const cover::Dealer::Deal& deal) {
  dealer.add(deal);
  current[deal.share->profile.id] = {deal.share, &deal.share->profile};
}

void World::add_batch(size_t site, ByteView stored) {
  Pool& pool = *pools_.at(hosted_[site]->full.host);
  const auto batch =
      std::make_shared<cover::Dealer::Batch>(cover::Profile::parse(stored), cover::Dealer::Place());
  for (const cover::Share& share : batch->shares()) {
    pool.add({cover::ShareKind::kPlayed, {batch, &share}});
  }
  pool.dealer.add_unplayed(batch);
}

void World::drop_batches(size_t site) {
  const auto& hosted = hosted_[site];
  Pool& pool = *(pools_[hosted->full.host] = std::make_unique<Pool>(first_turn_));
  pool.current[hosted->full.id] = {hosted, &hosted->full};
  for (const cover::Share& share : hosted->shares) {
    pool.add({cover::ShareKind::kLasting, {hosted, &share}});
  }
}

void World::restart_client(std::optional<config::Bundle> former) {
  options_.former = std::move(former);
  if (client_) {
    options_.learned = client_->poll_learned().value_or(options_.learned);
  }
  client_.emplace(bundle, options_, static_cast<Host&>(*this), random_, now());
  for (const auto& [name, stored] : stored_profiles_) {
    client_->use_profile(stored);
  }
}

void World::profile_received(const config::Bundle::Decoy& decoy, ByteView stored) {
  ++profiles_received;
  stored_profiles_[decoy.name] = to_bytes(stored);
}

World::~World() = default;

std::map<std::string, std::vector<std::array<double, 3>>> measure_visits(const Site& site) {
  const cover::Profile profile = cover::Profile::parse(site.profile);
  const auto measure = [](const cover::Profile& from, cover::Seed seed) {
    const cover::Visit visit = draw(from, seed.with_round_trip(80ms));
    const cover::Recording& outline = outline_of(from, seed);
    return std::array<double, 3>{static_cast<double>(visit.offset(cover::Side::kClient) +
                                                     visit.offset(cover::Side::kServer)),
                                 std::chrono::duration<double>(visit.duration()).count(),
                                 static_cast<double>(outline.length(cover::Side::kClient) +
                                                     outline.length(cover::Side::kServer))};
  };
  std::map<std::string, std::vector<std::array<double, 3>>> visits{{"played", {}}, {"blind", {}}};
  for (const auto& [from, seed] : site.played) {
    visits["played"].push_back(measure(*from, seed));
    crypto::Random random(seed.bits);
    for (int count = 0; count < 4; ++count) {
      visits["blind"].push_back(measure(profile, cover::Seed::fresh(profile, true, random)));
    }
  }
  return visits;
}

bool World::run(Duration limit, const std::function<bool()>& done) {
  const Instant end = now() + limit;
  while (true) {
    while (const auto event = client_->poll_event()) {
      application(*event);
    }
    const Instant timer = client_->next_timer();
    if (done()) {
      return true;
    }
    if (std::min(timer, agenda.next()) > end) {
      agenda.move_to(end);
      return false;
    }
    if (timer < agenda.next()) {
      agenda.move_to(timer);
      client_->handle_timer(now());
    } else {
      agenda.run_next();
    }
  }
}

void World::kill_relay(Duration dead_for) {
  tunnels_.clear();
  pause_relay(dead_for);
}

void World::pause_relay(Duration span) {
  for (const auto& [socket, far] : far_ends_) {
    far->orphan();
  }
  ++relay_;
  away_until_ = now() + span;
  left_ = now();
}

void World::lose_network(Duration span, bool route_is_gone) {
  for (const auto& [socket, far] : std::exchange(far_ends_, {})) {
    far->orphan();
    far->up->frozen = far->down->frozen = true;
  }
  offline_until_ = now() + span;
  route_is_gone_ = route_is_gone;
}

void World::reset_flows() {
  for (const auto& [socket, far] : std::exchange(far_ends_, {})) {
    far->orphan();
    far->up->frozen = far->down->frozen = true;
    if (!far->is_closed) {
      reset_sockets.insert(socket);
      client_->handle_closed(socket, now());
    }
  }
}

void World::drop_flows_from_tunnels() {
  for (const auto& [socket, far] : far_ends_) {
    far->leave_tunnel();
  }
}

uint16_t World::chosen_relay() const { return now() < left_ + kUnnoticed ? relay_ - 1 : relay_; }

void World::tell_client(tunnel::MessageType type, ByteView body) {
  for (const auto& [id, tunnel] : tunnels_) {
    tunnel->send_message(type, body);
  }
}

void World::serve(const std::shared_ptr<tunnel::Tunnel>& tunnel, uint16_t relay) {
  using tunnel::MessageType;
  while (const auto event = tunnel->poll_event()) {
    const tunnel::StreamId id = event->stream;
    if (surplus_.contains(tunnel)) {
      tunnel->close(id, tunnel::Ending::kTunnelLost);
      continue;
    }
    const bool failing = tunnel->failing(id);
    if (event->kind == tunnel::Event::Kind::kOpened && connects_at_once && !failing) {
      tunnel->confirm(id);
    }
    destination(tunnel, *event);
    while (failing && !tunnel->peek(id).empty()) {
      tunnel->consume(id, tunnel->peek(id).size());
    }
    if (failing && tunnel->ending(id)) {
      tunnel->close(id, tunnel::Ending::kReset);
    }
  }
  while (const auto message = tunnel->poll_message()) {
    answer(*tunnel, *message);
    if (message->type == MessageType::kWantTokens) {
      Writer tokens;
      for (int count = 0; count < 32; ++count) {
        const crypto::Token token = mint_.issue({relay}, kToday, random_);
        tokens.bytes(token.block).bytes(token.secret);
      }
      tunnel->send_message(MessageType::kTokens, tokens.view());
    }
  }
}

void World::answer(tunnel::Tunnel& tunnel, const tunnel::Message& message) {
  using tunnel::MessageType;
  const auto send = [&](MessageType type, ByteView body) {
    fetched_bytes += body.size();
    tunnel.send_message(type, body);
  };
  if (message.type == MessageType::kWantBundle && !newest_bundle.empty()) {
    send(MessageType::kBundle, as_bytes(newest_bundle));
  }
  if (message.type == MessageType::kWantCatalogue && !listings_.empty()) {
    send(MessageType::kCatalogue, config::write_listings(listings_));
  }
  Reader in(message.body);
  std::vector<uint32_t> held(message.type == MessageType::kCheckShares ? in.u8() : 0);
  std::ranges::generate(held, [&] { return in.u32(); });
  const std::string_view name = as_text(in.rest());
  for (size_t site = 0; site < sites.size(); ++site) {
    const Hosted& hosted = *hosted_[site];
    if (hosted.full.host != name) {
      continue;
    }
    Pool& pool = *pools_.at(hosted.full.host);
    const auto is_current = [&](uint32_t id) { return pool.current.contains(id); };
    if (message.type == MessageType::kWantStarter) {
      send(MessageType::kProfile, hosted.stored_starter);
    } else if (message.type == MessageType::kWantShare ||
               (held == std::vector{hosted.starter->id} && pool.dealer.prefers_pool())) {
      if (const auto deal = pool.dealer.next(shares_)) {
        send(MessageType::kShare,
             Writer().u8(static_cast<uint8_t>(deal->kind)).bytes(deal->share->stored).view());
      }
    } else if (!std::ranges::all_of(held, is_current) && relay_has_profiles) {
      const auto deal = pool.dealer.lasting();
      send(MessageType::kProfile, deal ? deal->share->stored : sites[site].profile);
    }
  }
}

void World::connect(SocketId socket, const Endpoint& decoy) {
  const size_t site = decoy.address.bytes.back();
  dialled += decoy.address.is_v4() ? 1 : 0;
  sites[site].ipv6_dials += decoy.address.is_v4() ? 0 : 1;
  dial_times.push_back(now());
  if (now() < offline_until_) {
    if (route_is_gone_) {
      agenda.at(now(), [this, socket] { client_->handle_closed(socket, now()); });
    }
    return;
  }
  if (decoy.address.is_v4() ? sites[site].route == Site::Route::kSilent
                            : sites[site].ipv6 == Site::Ipv6::kSilent) {
    return;
  }
  if (decoy.address.is_v4() ? sites[site].route == Site::Route::kBlocked
                            : sites[site].ipv6 == Site::Ipv6::kNone) {
    agenda.at(now() + (decoy.address.is_v4() ? sites[site].round_trip : 0ms),
              [this, socket] { client_->handle_closed(socket, now()); });
    return;
  }
  if (sites[site].bans_bursts && is_banned(sites[site], now())) {
    return;
  }
  ++sites[site].flows;
  const auto far = far_ends_[socket] = std::make_shared<FarEnd>(*this, site, decoy.address);
  far->down->policed_rate = sites[site].policed_rate;
  const auto with_far = [this, socket](auto action) {
    if (const auto found = far_ends_.find(socket); found != far_ends_.end()) {
      action(*std::shared_ptr(found->second));
    }
  };
  far->up->deliver = [=](ByteView bytes) { with_far([&](FarEnd& end) { end.receive(bytes); }); };
  far->down->hungry = [=] { with_far([](FarEnd& end) { end.refill(); }); };
  far->down->deliver = [=, this](ByteView bytes) {
    with_far([&](FarEnd& end) { end.delivered(bytes.size()); });
    if (bytes.empty()) {
      client_->handle_closed(socket, now());
      agenda.at(now() + 2s, [this, socket] { far_ends_.erase(socket); });
    } else {
      client_->handle_data(socket, bytes, now());
    }
  };
  far->up->hungry = [=, this] {
    with_far([&](FarEnd& end) {
      if (std::exchange(end.blocked, false)) {
        agenda.at(now(), [this, socket] { client_->handle_drained(socket, now()); });
      }
    });
  };
  agenda.at(std::max({now(), down.free_at, sites[site].loses_syns_until}) + sites[site].round_trip,
            [this, socket] { client_->handle_connected(socket, now()); });
}

bool World::send(SocketId socket, ByteView bytes) {
  if (std::exchange(next_send_throws, false)) {
    throw std::length_error("planted");
  }
  const auto found = far_ends_.find(socket);
  if (found == far_ends_.end()) {
    return !reset_sockets.contains(socket);
  }
  FarEnd& far = *found->second;
  far.up->write(bytes);
  far.up->pump();
  far.blocked = far.up->queued() > kSendBuffer;
  return !far.blocked;
}

void World::close(SocketId socket, bool /*reset*/, const FlowReport& report) {
  reset_sockets.erase(socket);
  if (const auto found = far_ends_.find(socket); found != far_ends_.end()) {
    outcomes.push_back(report.outcome);
    found->second->is_closed = true;
    found->second->abandon();
    found->second->up->close();
    found->second->up->pump();
  }
}

WallTime World::wall_time() { return kToday + clock_error; }

}  // namespace refract::client
