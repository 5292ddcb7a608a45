#include "rehearsal/world.hpp"

#include "cover/summary.hpp"
#include "rehearsal/far_end.hpp"
#include "rehearsal/tls_server/persona.hpp"

namespace refract::client {
namespace {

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
    options_.bundle_part = client_->poll_bundle_part().value_or(options_.bundle_part);
  }
  // The new run uses the same socket numbers.
  for (const auto& [socket, far] : far_ends_) {
    far->up->deliver = far->down->deliver = [](ByteView) {};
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

void World::push_bundle(std::string_view text) {
  const tunnel::BundleMark start{config::listings_digest(as_bytes(text)), 0};
  tell_client(tunnel::MessageType::kBundleRest,
              Writer().bytes(start.encode()).bytes(as_bytes(text)).view());
}

void World::kill_relay(Duration dead_for) {
  cut_relays_power(dead_for);
  was_killed_ = true;
}

void World::cut_relays_power(Duration span) {
  tunnels_.clear();
  pause_relay(span);
}

void World::pause_relay(Duration span) {
  for (const auto& [socket, far] : far_ends_) {
    far->orphan();
  }
  ++relay_;
  away_until_ = now() + span;
  left_ = now();
  was_killed_ = false;
}

void World::lose_network(Duration span, bool route_is_gone) {
  for (const auto& [socket, far] : std::exchange(far_ends_, {})) {
    far->orphan();
    far->up->frozen = far->down->frozen = true;
  }
  offline_until_ = now() + span;
  route_is_gone_ = route_is_gone;
}

void World::fade_uplink(Duration span) {
  for (const auto& [socket, far] : far_ends_) {
    far->up->frozen = true;
  }
  fades_until_ = now() + span;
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

double World::draw_lot() {
  if (now() >= next_lot_) {
    lot_ = random_.unit();
    next_lot_ = now() + stall;
  }
  return lot_;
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
  far->up->frozen = now() < fades_until_;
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
  agenda.at(
      std::max({now() + carry_bare(up, 0, now()), down.free_at, sites[site].loses_syns_until}) +
          sites[site].round_trip,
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
