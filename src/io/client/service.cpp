#include "io/client/service.hpp"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "io/client/decoy_socket.hpp"
#include "io/client/device_service.hpp"
#include "io/client/nat64.hpp"
#include "io/client/proxy_connection.hpp"
#include "io/client/saver.hpp"
#include "io/client/source_watch.hpp"
#include "io/client/spending.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "io/system/roots.hpp"
#include "io/system/yardstick.hpp"
#include "wire/error.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

using client::Status;
using device::Entrance;
using Note = StateFolder::Note;

// The calendar and the monotonic clock drift apart by this much only if the machine slept.
constexpr Duration kSleep = 10s;
constexpr Duration kNoteInterval = 5s;
constexpr Duration kAcceptRetry = 100ms;
// Enough to start a visit that tells the relay, if none under way has room.
constexpr Duration kStopInterval = 20ms;
constexpr size_t kMostThroughDevice = 2048;

std::string_view describe(Status status) {
  switch (status) {
    case Status::kConnecting:
      return "connecting";
    case Status::kConnected:
      return "connected";
    case Status::kLittleRoom:
      return "little room: a relay answers, but the decoys that work from this network carry so "
             "little that pages are slow, and some may fail. Try another network, or a newer "
             "bundle";
    case Status::kNoRoom:
      return "no room: a relay answers, but no decoy that works from this network can carry a "
             "page, so connections are refused until one does. Try another network, or a newer "
             "bundle";
    case Status::kPagesWait:
      return "pages wait: the station is crowded. Messages pass, and pages and files take turns";
    case Status::kNoDecoy:
      return "no decoy: the bundle's sites have asked not to be used. Get a newer bundle";
    case Status::kNoStation:
      return "no station on this network: the decoys answer, but no relay has yet. Either no route "
             "to them passes a station, or it takes no new users for now, or HTTPS scanning or a "
             "tool such as GoodbyeDPI alters the connections too much, or the clock is a day off. "
             "Try later, without such tools, on another network, or with a newer bundle";
    case Status::kStationBusy:
      return "station busy or away: it has answered on this network, but takes no connection now. "
             "Leave this program running, and it goes on trying. If that lasts for an hour, try "
             "another network, or a newer bundle";
    case Status::kSlowNetwork:
      return "slow network: handshakes take longer than a station waits. Pause other uploads and "
             "downloads on this connection, or try another network";
    case Status::kIntercepted:
      return "intercepted: something answers in the decoys' place, with a certificate that is not "
             "theirs. Log in to this network if it has a sign-in page, or switch off HTTPS "
             "scanning in your antivirus or proxy";
    case Status::kHandshakesFail:
      return "handshakes fail: connections to the decoys open, and are then cut, altered or left "
             "unanswered for seconds. Log in to this network if it has a sign-in page, pause other "
             "uploads, switch off any tool that rewrites them, or try another network or a newer "
             "bundle";
    case Status::kNoNetwork:
      return "no network: none of the decoys can be reached, or none within seconds";
    case Status::kClockWrong:
      return "clock wrong: this computer's date does not fit the bundle or the decoys' "
             "certificates. Set the clock, or get a newer bundle if it is right";
  }
  return {};
}

nlohmann::ordered_json flow_line(const DecoySocket& socket, const client::FlowReport& report) {
  return {{"client_ip", socket.local()->address.to_string()},
          {"client_port", socket.local()->port},
          {"decoy_ip", socket.decoy().address.to_string()},
          {"decoy_port", socket.decoy().port},
          {"decoy", report.decoy},
          {"start_ns", Duration(socket.started().time_since_epoch()).count()},
          {"outcome", report.outcome == client::Outcome::kRefracted ? "refracted" : "fallback"},
          {"answered", report.outcome != client::Outcome::kFailed},
          {"orphaned", report.orphaned},
          {"visit", report.visit}};
}

Duration clock_offset() { return wall_now().time_since_epoch() - now().time_since_epoch(); }

// Programs' connections must leave descriptors for the flows that carry them.
size_t descriptors_for_programs() {
  constexpr size_t kForFlows = 280;
  const size_t limit = os::raise_descriptor_limit();
  return limit - std::min(kForFlows, limit / 2);
}

struct Listener {
  Listener(asio::io_context& io, Entrance to) : acceptor(io), retry(io), entrance(to) {}

  asio::ip::tcp::acceptor acceptor;
  asio::steady_timer retry;
  Entrance entrance;
  // For the next connection, while one is awaited.
  Descriptors::Permit permit;
};

class Service : private client::Host {
 public:
  Service(const config::Bundle& bundle, const std::optional<config::Bundle>& former,
          const StateFolder& state, const ClientSettings& settings)
      : state_(state),
        password_(settings.password),
        sources_(settings.sources),
        spending_(state.read(Note::kSpent), settings.daily_cap),
        through_device_(settings.tun ? std::min(kMostThroughDevice, descriptors_for_programs() / 3)
                                     : 0),
        core_(
            bundle,
            {settings.scheduler, to_bytes(as_bytes(state.read(Note::kDecoys))), former,
             std::min(client::Session::kMostStreams, descriptors_for_programs() - through_device_),
             to_bytes(as_bytes(state.read(Note::kBundlePart)))},
            *this, random_, now()),
        loop_(io_, core_, settings.direct, *descriptors_) {
    for (const int signal : os::stop_signals()) {
      signals_.add(signal);
    }
    // The former bundle is about to be forgotten, and then only the notes have what is withdrawn.
    if (const auto learned = former ? core_.poll_learned() : std::nullopt) {
      const auto save = [this, learned] { state_.save(Note::kDecoys, as_text(*learned)); };
      try {
        save();
      } catch (const Error&) {
        saver_.save("decoys", save);
      }
    }
    std::vector<config::Bundle::Decoy> in_use;
    for (const auto& decoy : core_.decoys()) {
      in_use.push_back(decoy->listing());
    }
    for (const Path& profile : state.find_profiles(in_use)) {
      core_.use_profile(as_bytes(StateFolder::read_or_do_without(profile)));
    }
  }

  void log_flows(const Path& path) {
    flow_log_.open(path, std::ios::app);
    if (!flow_log_) {
      throw Error("cannot write {}: {}", path.string(), std::strerror(errno));
    }
  }

  Endpoint listen(const Endpoint& address, Entrance entrance) {
    asio::ip::tcp::acceptor& acceptor = listeners_.emplace_back(io_, entrance).acceptor;
    try {
      acceptor.open(to_asio(address).protocol());
      os::prepare_listener(handle_of(acceptor));
      acceptor.bind(to_asio(address));
      acceptor.listen();
    } catch (const std::system_error& error) {
      listeners_.pop_back();
      // Each system has other words for the usual cause.
      const bool is_taken = error.code() == asio::error::address_in_use;
      throw Error("cannot listen on {}: {}. Choose another port with --listen", address.to_string(),
                  is_taken ? "Address already in use" : error.code().message());
    }
    accept();
    return from_asio(acceptor.local_endpoint());
  }

  void attach(int tun) {
    device_ = serve_device(io_, loop_, state_, random_,
                           {tun, through_device_, [this] { notice_sleep(); }});
    spdlog::info("serving the whole device");
  }

  void run() {
    signals_.async_wait([this](std::error_code, int) { take_leave(); });
    status_changed(core_.status());
    keep_notes();
    io_.run();
    for (const auto& [id, socket] : sockets_) {
      socket->report_traffic();
    }
    take_notes();
    spdlog::info("{}", spending_.describe());
  }

 private:
  // A relay that is not told takes this for an outage, and keeps the destinations waiting.
  // Further signals change nothing, since one stop often comes as two.
  void take_leave() {
    stop_by_ = now() + kLongestStop;
    core_.leave(now());
    loop_.settle();
    await_farewell();
  }

  void await_farewell() {
    if (!core_.owes_farewell() || now() >= stop_by_) {
      io_.stop();
      return;
    }
    stop_due_.expires_after(kStopInterval);
    stop_due_.async_wait([this](std::error_code) { await_farewell(); });
  }

  void keep_notes() {
    if (stop_by_ != kNever) {
      return;
    }
    take_notes();
    core_.set_allowance(spending_.allowance(), now());
    loop_.settle();
    notes_due_.expires_after(kNoteInterval);
    notes_due_.async_wait([this](std::error_code) { keep_notes(); });
  }

  void take_notes() {
    saver_.retry();
    if (auto learned = core_.poll_learned()) {
      saver_.save("decoys", [this, learned = std::move(*learned)] {
        state_.save(Note::kDecoys, as_text(learned));
      });
    }
    if (auto part = core_.poll_bundle_part()) {
      saver_.save("bundle part", [this, part = std::move(*part)] {
        state_.save(Note::kBundlePart, as_text(part));
      });
    }
    spending_.update(local_date(), core_.spent());
    if (std::exchange(saved_spending_, spending_.store()) != spending_.store()) {
      saver_.save("spent", [this, text = saved_spending_] { state_.save(Note::kSpent, text); });
    }
  }

  // Beyond the limit, connections wait in the kernel's queue.
  void accept() {
    for (Listener& listener : listeners_) {
      if (listener.permit) {
        continue;
      }
      listener.permit = descriptors_->take();
      if (listener.permit) {
        await_program(listener);
      }
    }
  }

  void await_program(Listener& listener) {
    listener.acceptor.async_accept([this, &listener](std::error_code error, Socket socket) {
      if (error) {
        // Out of descriptors, most likely. The connection waits in the kernel's queue.
        listener.retry.expires_after(kAcceptRetry);
        listener.retry.async_wait([this, &listener](std::error_code) { await_program(listener); });
        return;
      }
      notice_sleep();
      std::make_shared<ProxyConnection>(loop_, std::move(socket), password_,
                                        [permit = std::exchange(listener.permit, nullptr)] {})
          ->start(listener.entrance);
      accept();
      loop_.settle();
    });
  }

  void notice_sleep() {
    if (const Duration offset = clock_offset(); abs(offset - clock_offset_) > kSleep) {
      clock_offset_ = offset;
      core_.handle_network_change(now());
    }
  }

  void connect(client::SocketId id, const Endpoint& listed) override {
    const Endpoint decoy = nat64_.way_to(listed);
    sockets_[id] = std::make_shared<DecoySocket>(io_, loop_, id, decoy);
    sockets_[id]->connect(sources_, [this, decoy](const IpAddress& local) {
      if (source_watch_.shows_change(local, decoy)) {
        core_.handle_network_change(now());
      }
    });
  }

  bool send(client::SocketId id, ByteView bytes) override { return sockets_.at(id)->send(bytes); }
  bool is_writable(client::SocketId id) override { return sockets_.at(id)->is_writable(); }

  void close(client::SocketId id, bool reset, const client::FlowReport& report) override {
    const std::shared_ptr<DecoySocket> socket = sockets_.extract(id).mapped();
    socket->close(reset);
    if (flow_log_.is_open() && socket->local()) {
      flow_log_ << flow_line(*socket, report) << '\n' << std::flush;
    }
  }

  cover::System system() override { return os::kSystem; }
  WallTime wall_time() override { return wall_now(); }
  std::string system_roots() override { return io::system_roots(); }
  Duration yardstick() override { return yardstick_.read(); }
  Duration reaction_time() override { return loop_.lateness(); }

  void status_changed(Status status) override {
    spdlog::info("{}", describe(status));
    nat64_.set_needed(status == Status::kNoNetwork || status == Status::kNoStation);
  }

  void saves_data() override {
    spdlog::info(
        "saving data: no decoy with light visits serves this network, so chats and notifications "
        "may wait up to 40 s. --idle-budget lifts that");
  }

  void avoids_bursts() override {
    spdlog::info(
        "avoiding bursts: this network seems to block a site after several connections at once, so "
        "pages will be slower. On such a network, start with --spacing {}",
        client::BanWatch::kSafeSpacing / 1ms);
  }

  void upload_is_costly(double megabytes) override {
    spdlog::warn(
        "costly upload: each megabyte that you send now takes about {:.0f} MB of data. "
        "Cancel it in your program if that is too much",
        megabytes);
  }

  void turn_expected(Duration wait) override {
    spdlog::info("your turn comes in about {} s", wait / 1s);
  }

  void bundle_refused(std::string_view cause) override {
    spdlog::warn("a relay sent a bundle that cannot be used, so the present one stays: {}", cause);
  }

  void bundle_refreshed(std::string_view text) override {
    spdlog::info("received a newer bundle");
    // First, since only the notes have the sites and addresses that this bundle withdraws.
    take_notes();
    saver_.save("bundle", [this, text = std::string(text)] { state_.save_refreshed(text); });
  }

  void profile_received(const config::Bundle::Decoy& decoy, ByteView stored) override {
    saver_.save("profile " + decoy.name,
                [this, decoy, stored = to_bytes(stored)] { state_.save_profile(decoy, stored); });
  }

  const StateFolder& state_;
  std::string password_;
  std::vector<IpAddress> sources_;
  Spending spending_;
  std::string saved_spending_;
  // The device counts its programs' connections itself.
  size_t through_device_;
  asio::io_context io_{1};
  // Before the saver, so that a second signal does not cut its last writes.
  asio::signal_set signals_{io_};
  Saver saver_;
  crypto::Random random_ = system_random();
  Nat64 nat64_{io_, [this] {
                 spdlog::info("this network has no IPv4, so decoys are reached through its NAT64");
                 core_.handle_network_change(now());
                 loop_.settle();
               }};
  client::Client core_;
  std::shared_ptr<Descriptors> descriptors_ =
      std::make_shared<Descriptors>(descriptors_for_programs() - through_device_,
                                    [this] { asio::post(io_, [this] { accept(); }); });
  Loop loop_;
  std::list<Listener> listeners_;
  asio::steady_timer notes_due_{io_};
  asio::steady_timer stop_due_{io_};
  Instant stop_by_ = kNever;
  absl::btree_map<client::SocketId, std::shared_ptr<DecoySocket>> sockets_;
  std::ofstream flow_log_;
  Yardstick yardstick_;
  Duration clock_offset_ = clock_offset();
  SourceWatch source_watch_{io_};
  std::shared_ptr<void> device_;
};

// Port 0 stands for any that is free.
Endpoint next_port(Endpoint proxy) {
  if (proxy.port == UINT16_MAX) {
    throw Error("no port follows {}, so give --listen a lower one", proxy.port);
  }
  proxy.port += proxy.port == 0 ? 0 : 1;
  return proxy;
}

}  // namespace

void run_client(std::string_view bundle, const StateFolder& state, const ClientSettings& settings) {
  std::unique_ptr<Service> service;
  state.admit(bundle, wall_now(), [&](const config::Bundle& admitted) {
    service = std::make_unique<Service>(admitted, state.replaced_by(bundle), state, settings);
  });
  if (!settings.flow_log.empty()) {
    service->log_flows(settings.flow_log);
  }
  survive_broken_invariants();
  if (settings.direct_proxy_after) {
    spdlog::info("rules for direct sites: {}. This network sees what goes to those",
                 settings.direct.size());
    try {
      const auto proxy =
          service->listen(next_port(*settings.direct_proxy_after), Entrance::kForDirectSites);
      spdlog::info("the proxy for direct sites is at {}", proxy.to_string());
    } catch (const Error& error) {
      spdlog::warn("no direct site is served: {}", error.what());
    }
  }
  if (settings.tun) {
    service->attach(*settings.tun);
  }
  if (settings.listen) {
    settings.listening(service->listen(*settings.listen, Entrance::kMain));
  }
  if (settings.exit_with_stdin) {
    std::thread([] {
      // Not getchar(), whose lock musl's exit() would wait for.
      for (char ignored = 0; read(STDIN_FILENO, &ignored, 1) > 0;) {
      }
      std::raise(SIGTERM);
    }).detach();
  }
  service->run();
}

}  // namespace refract::io
