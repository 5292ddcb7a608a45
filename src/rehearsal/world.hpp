#pragma once

// The real client against a stand-in for decoys and station, in virtual time.

#include <set>

#include "client/client.hpp"
#include "cover/dealer.hpp"
#include "rehearsal/network.hpp"
#include "rehearsal/tls_server/tls_server.hpp"

namespace refract::client {

struct Site {
  enum class Route : uint8_t {
    kTapped,
    kUntapped,
    kBlocked,
    // Its SYNs are dropped without a word.
    kSilent,
    // The decoy's kernel accepts connections, and its server never reads them, or closes them.
    kStalled,
    kClosing,
  };
  // With kNone the user's network has no IPv6, and with kSilent its route leads nowhere.
  enum class Ipv6 : uint8_t { kNone, kSilent, kUntapped, kTapped };

  // In its stored form.
  Bytes profile;
  Duration round_trip = 80ms;
  Route route = Route::kTapped;
  // The censor lets a flow bring no more than this.
  uint64_t freeze_after = UINT64_MAX;
  Ipv6 ipv6 = Ipv6::kNone;
  // The share of its flows that stay plain: it answers too soon, or the relay is overloaded.
  double refused = 0;
  // It now speaks the other version of HTTP than its profile's.
  bool has_changed_protocol = false;
  // Its answer to a hello is this late, as when a server asks for a second one.
  Duration handshake_delay{};
  // Its SYNs are lost until then, and the kernel's next repeat gets through.
  Instant loses_syns_until{};

  // If not 0, the censor lets each flow bring only so many bytes a second.
  double policed_rate = 0;

  // The censor drops SYNs to it for a minute, from the fourth within a second.
  bool bans_bursts = false;

  // The body of each answer that the decoy itself gives.
  size_t answer_size = 2;

  // What has happened to it.
  size_t flows = 0;
  size_t ipv6_dials = 0;
  std::vector<Instant> syns;
  std::vector<Instant> bans;
  size_t resumed = 0;
  // What the decoy itself was sent.
  std::string heard;
  std::vector<cover::Hand::Pick> played;
};

// The bytes, seconds and scenes of each visit that was played to a site, and of blind draws.
std::map<std::string, std::vector<std::array<double, 3>>> measure_visits(const Site& site);

class World : private Host {
 public:
  World(std::vector<Site> sites, uint64_t seed = 1, Scheduler scheduler = {});
  ~World() override;

  // Runs until `done` holds, or for `limit`. Returns whether it holds.
  bool run(Duration limit, const std::function<bool()>& done = [] { return false; });
  [[nodiscard]] Instant now() const { return agenda.now(); }
  Client& client() { return *client_; }
  // A new run of the client, with what the last one has stored. `former` is that run's bundle, if
  // `bundle` is newer.
  void restart_client(std::optional<config::Bundle> former = {});

  // Successors finish its flows, further ones stay plain for `span`, and another relay gets the
  // new tunnels.
  void pause_relay(Duration span);
  // The same, and it comes back without its tunnels.
  void cut_relays_power(Duration span);
  // The same, but its kernel tells the taps. After kRelayGone they give the other its flows too.
  void kill_relay(Duration dead_for = 1h);
  // The user's own link carries nothing for `span`. Flows under way are lost. New ones fail at once
  // if the route is gone too, and otherwise get no answer.
  void lose_network(Duration span, bool route_is_gone);
  // For `span` the user's uplink carries only bare packets. Flows that are open meanwhile can send
  // nothing more.
  void fade_uplink(Duration span);
  // The censor resets every flow, after which its socket takes nothing.
  void reset_flows();
  // As a relay does after two TCP timeouts. The flows recover, and their visits play on.
  void drop_flows_from_tunnels();
  // To a site's pool, as unplayed.
  void add_batch(size_t site, ByteView stored);
  void drop_batches(size_t site);
  // As a relay says it.
  void tell_client(tunnel::MessageType type, ByteView body);
  void push_bundle(std::string_view text);
  [[nodiscard]] size_t tunnels() const { return tunnels_.size(); }

  Agenda agenda;
  Link up{.bits_per_second = 10e6};
  Link down;
  std::vector<Site> sites;
  config::Bundle bundle;
  crypto::Key publisher{9};
  std::chrono::seconds clock_error{};
  // What relays answer a request for a bundle with, if anything.
  std::string newest_bundle;
  // The limit on streams that relays announce. With none, that answer has yet to come.
  std::optional<uint32_t> relays_places = Session::kMostStreams;
  bool relay_has_profiles = true;
  bool fleet_is_full = false;
  // As on stalling machines, the flows within so long share one lot for Site::refused.
  Duration stall{};
  // As at a relay that is short of flows, a tunnel that has none escapes Site::refused.
  bool has_spare_flows = false;
  // Otherwise `destination` confirms streams, if it likes.
  bool connects_at_once = true;
  bool next_send_throws = false;
  // A tap knows every token's secret. This one answers them itself, with a tunnel of its own.
  bool tap_poses_as_relay = false;
  // It also knows a public-key tag's secret. It greets so many, with a key that is no relay's.
  size_t greetings_to_forge = 0;
  // The user's programs, and the relay's side of their streams, which are closed for it if they
  // fail.
  std::function<void(const Event&)> application = [](const Event&) {};
  std::function<void(const std::shared_ptr<tunnel::Tunnel>&, const tunnel::Event&)> destination;

  // Those that the client has yet to close.
  std::set<SocketId> reset_sockets;
  std::vector<Outcome> outcomes;
  std::vector<tunnel::Greeting> greetings;
  std::vector<Status> statuses;
  std::vector<std::string> refreshed;
  std::vector<std::string> bundle_refusals;
  std::string machine_roots;
  // When each connection was dialled.
  std::vector<Instant> dial_times;
  size_t profiles_received = 0;
  size_t notices_of_saving = 0;
  std::vector<double> upload_prices;
  // Of profiles, starters and listings.
  size_t fetched_bytes = 0;
  size_t tokens_seen = 0;
  // Over IPv4, whether or not they connected.
  size_t dialled = 0;

 private:
  static constexpr WallTime kToday{1'800'000'000s};
  static constexpr crypto::Key kTagKey{1, 1};
  static constexpr crypto::Key kRelayKey{2, 2};
  static constexpr size_t kSendBuffer = 100'000;
  // As a fleet file sets them by default.
  static constexpr tunnel::Limits kRelayLimits{
      .streams = 2 * Session::kMostStreams, .send_budget = 8 << 20, .receive_budget = 4 << 20};
  static constexpr size_t kTagOffset = 11;

  class FarEnd;
  struct Hosted;
  // What relays deal and play of a site.
  struct Pool {
    explicit Pool(size_t turn) : dealer({}, turn) {}
    void add(const cover::Dealer::Deal& deal);

    cover::Dealer dealer;
    std::map<uint32_t, std::shared_ptr<const cover::Profile>> current;
  };

  void connect(SocketId socket, const Endpoint& decoy) override;
  bool send(SocketId socket, ByteView bytes) override;
  void close(SocketId socket, bool reset, const FlowReport& report) override;
  WallTime wall_time() override;
  void status_changed(Status status) override { statuses.push_back(status); }
  void saves_data() override { ++notices_of_saving; }
  void upload_is_costly(double megabytes) override { upload_prices.push_back(megabytes); }
  void bundle_refreshed(std::string_view text) override { refreshed.emplace_back(text); }
  void bundle_refused(std::string_view cause) override { bundle_refusals.emplace_back(cause); }
  std::string system_roots() override { return machine_roots; }
  void profile_received(const config::Bundle::Decoy& decoy, ByteView stored) override;

  void serve(const std::shared_ptr<tunnel::Tunnel>& tunnel, uint16_t relay);
  void answer(tunnel::Tunnel& tunnel, const tunnel::Message& message);
  [[nodiscard]] uint16_t chosen_relay() const;
  double draw_lot();

  // Other users have been dealt so many shares.
  size_t first_turn_;
  cover::Dealer::Account shares_;
  Options options_;
  std::map<std::string, Bytes> stored_profiles_;
  // The sites that the bundle has no room for.
  std::vector<config::Listing> listings_;
  crypto::Random random_;
  crypto::TagChecker checker_;
  crypto::TokenMint mint_;
  std::vector<std::shared_ptr<const Hosted>> hosted_;
  std::map<std::string, std::unique_ptr<Pool>> pools_;
  uint16_t relay_ = 1;
  Instant left_{};
  Instant away_until_{};
  bool was_killed_ = false;
  Instant offline_until_{};
  Instant fades_until_{};
  bool route_is_gone_ = false;
  double lot_ = 0;
  Instant next_lot_{};
  std::map<uint64_t, std::shared_ptr<tunnel::Tunnel>> tunnels_;
  // Those that a full fleet has made, only to say that another is gone.
  std::set<std::shared_ptr<tunnel::Tunnel>> surplus_;
  std::map<SocketId, std::shared_ptr<FarEnd>> far_ends_;
  std::optional<Client> client_;
};

}  // namespace refract::client
