#pragma once

#include <fmt/format.h>

#include "crypto/elligator.hpp"
#include "crypto/offer.hpp"
#include "rehearsal/world.hpp"
#include "tunnel/cookie_frames.hpp"
#include "tunnel/exit_key.hpp"
#include "tunnel/filler.hpp"
#include "wire/absence.hpp"

namespace refract::client {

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
        player_->handle_clients_record(record->size(), world_.now());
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
    rehomed_ = world_.was_killed_ && verdict_.home.relay < world_.relay_ &&
               tagged_ < world_.away_until_ && tagged_ > world_.left_ + kRelayGone;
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
    const bool is_spare = world_.has_spare_flows && known != world_.tunnels_.end() &&
                          known->second->flow_count() == 0;
    if ((site_.refused > 0 && !is_spare && world_.draw_lot() < site_.refused) ||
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
    const auto tunnel = posing                           ? pose()
                        : known != world_.tunnels_.end() ? known->second
                                                         : greet(offer.tunnel);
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

  std::shared_ptr<tunnel::Tunnel> greet(uint64_t offered) {
    const auto made =
        tunnel::welcome({tunnel::new_tunnel_id(offered, world_.random_.u64()), relay_},
                        verdict_.secret, crypto::reveal(hello_.random), kRelayKey, world_.random_);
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
    world_.greetings.push_back(greeting);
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

}  // namespace refract::client
