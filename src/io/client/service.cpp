#include "io/client/service.hpp"

#include <absl/container/btree_map.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <list>
#include <nlohmann/json.hpp>

#include "io/client/decoy_socket.hpp"
#include "io/client/device_service.hpp"
#include "io/client/embedder.hpp"
#include "io/client/nat64.hpp"
#include "io/client/proxy_connection.hpp"
#include "io/client/saver.hpp"
#include "io/client/source_watch.hpp"
#include "io/client/spending.hpp"
#include "io/client/status_text.hpp"
#include "io/client/wait_probe.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "io/system/roots.hpp"
#include "io/system/yardstick.hpp"
#include "wire/error.hpp"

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
// Longer than an upload pauses between two visits.
constexpr Duration kLongestUploadStall = 20s;
constexpr size_t kMostThroughDevice = 2048;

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
          {"visit", report.visit},
          {"profile", report.profile}};
}

Duration clock_offset() { return wall_now().time_since_epoch() - now().time_since_epoch(); }

// Programs' connections must leave descriptors for the flows that carry them.
size_t descriptors_for_programs() {
  constexpr size_t kForFlows = 280;
  const size_t limit = os::descriptor_limit();
  return limit - std::min(kForFlows, limit / 2);
}

struct Listener {
  Listener(asio::io_context& io, Entrance to) : acceptor(io), retry(io), entrance(to) {}
  ~Listener() { os::end_despite_copies(handle_of(acceptor)); }

  asio::ip::tcp::acceptor acceptor;
  asio::steady_timer retry;
  Entrance entrance;
  // For the next connection, while one is awaited.
  Descriptors::Permit permit;
};

class AsioService final : public Service, private client::Host {
 public:
  AsioService(const config::Bundle& bundle, const std::optional<config::Bundle>& former,
              const StateFolder& state, const ClientSettings& settings,
              std::function<void(const ClientReport&)> report)
      : state_(state),
        report_(std::move(report)),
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

  ~AsioService() override {
    if (flow_log_ >= 0) {
      ::close(flow_log_);
    }
  }

  asio::io_context& io() override { return io_; }

  std::optional<Endpoint> open(const ClientSettings& settings) override {
    if (!settings.flow_log.empty()) {
      log_flows(settings.flow_log);
    }
    if (settings.direct.size() > 0) {
      log_info("rules for direct sites: {}. This network sees what goes to those",
               settings.direct.size());
    }
    try {
      if (settings.direct_listen) {
        log_info("the proxy for direct sites is at {}",
                 listen(*settings.direct_listen, Entrance::kForDirectSites).to_string());
      }
    } catch (const Error& error) {
      log_warning("no direct site is served: {}", error.what());
    }
    if (settings.tun) {
      device_ = serve_device(io_, loop_, state_, random_,
                             {*settings.tun, through_device_, [this] { notice_sleep(); },
                              [this] {
                                if (stop_by_ == kNever) {
                                  log_info("the device has been removed");
                                }
                                take_leave();
                              }});
      log_info("serving the whole device");
    }
    if (!settings.listen) {
      return std::nullopt;
    }
    const Endpoint proxy = listen(*settings.listen, Entrance::kMain);
    log_info("SOCKS5 and HTTP CONNECT proxy at {}", proxy.to_string());
    return proxy;
  }

  void run() override {
    // Now, since programs' connections may take every descriptor.
    os::prepare_insight();
    goes_first_ = os::shorten_time_slice();
    spending_.update(local_date(), core_.spent());
    status_changed(core_.status());
    keep_notes();
    io_.run();
    for (const auto& [id, socket] : sockets_) {
      socket->report_traffic();
    }
    take_notes();
    log_info("{}", spending_.describe());
  }

  // A relay that is not told takes this for an outage, and keeps the destinations waiting. Our
  // end resets the programs, so it waits for the relay to deliver no more of theirs.
  void take_leave() override {
    if (stop_by_ != kNever) {
      return;
    }
    if (const size_t unsent = loop_.unsent_uploads(); unsent > 0) {
      log_warning("stopping with at least {} bytes unsent, of programs that have closed", unsent);
    }
    if (stop_by_ != kNever) {
      return;
    }
    stop_by_ = now() + kLongestStop;
    core_.leave(now());
    loop_.settle();
    await_farewell();
  }

  void leave_after_uploads() override {
    if (const size_t unsent = loop_.unsent_uploads(); unsent > 0) {
      log_info("first sending {} bytes of programs that have closed. Stop again to drop those",
               unsent);
    }
    await_uploads(0, now());
  }

  void handle_network_change() override {
    core_.handle_network_change(now());
    loop_.settle();
  }

  void set_daily_cap(std::optional<uint64_t> bytes) override {
    spending_.set_cap(bytes);
    keep_notes();
  }

  void serve(Socket connection) override {
    // The program's end is a descriptor of this process too.
    const std::array permits{descriptors_->take(), descriptors_->take()};
    if (permits.back()) {
      notice_sleep();
      std::make_shared<ProxyConnection>(loop_, std::move(connection), "", [permits] {
      })->start(Entrance::kMain);
      loop_.settle();
    }
  }

 private:
  void log_flows(const Path& path) {
    flow_log_ = os::open_to_append(path);
    if (flow_log_ < 0) {
      throw Error("cannot write {}: {}", path.string(), std::strerror(errno));
    }
  }

  Endpoint listen(const Endpoint& address, Entrance entrance) {
    asio::ip::tcp::acceptor& acceptor = listeners_.emplace_back(io_, entrance).acceptor;
    try {
      open_private(acceptor, to_asio(address).protocol());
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

  void await_uploads(size_t before, Instant moved) {
    const size_t unsent = loop_.unsent_uploads();
    moved = unsent != before ? now() : moved;
    if (unsent == 0 || now() - moved >= kLongestUploadStall) {
      take_leave();
      return;
    }
    uploads_due_.expires_after(5 * kStopInterval);
    uploads_due_.async_wait([=, this](std::error_code) { await_uploads(unsent, moved); });
  }

  void await_farewell() {
    if ((!core_.owes_farewell() && core_.held_errors() == 0) || now() >= stop_by_) {
      if (core_.held_errors() > 0) {
        log_warning("{} connection(s) are cut, though what they have sent may still arrive",
                    core_.held_errors());
      }
      device_ ? device_->take_leave([this] { io_.stop(); }) : io_.stop();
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
    notes_due_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) {
        keep_notes();
      }
    });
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
    note_spending();
    report(core_.status());
  }

  // A kill forgets what is not stored, so under a cap that goes by bytes as well as by time.
  void note_spending() {
    spending_.update(local_date(), core_.spent());
    if (std::exchange(saved_spending_, spending_.store()) != spending_.store()) {
      saver_.save("spent", [this, text = saved_spending_] { state_.save(Note::kSpent, text); });
    }
    loop_.when_spent(spending_.next_to_store(), [this] { note_spending(); });
  }

  void report(Status status) {
    const ClientReport latest{status, status == Status::kPagesWait ? wait_ : 0s, spending_.today(),
                              spending_.cap()};
    if (std::exchange(reported_, latest) != latest) {
      report_(latest);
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
    accept_private(listener.acceptor, [this, &listener](std::error_code error, Socket socket,
                                                        const auto& /*peer*/) {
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
    if (flow_log_ >= 0 && socket->local()) {
      const std::string line = flow_line(*socket, report).dump() + '\n';
      // A full disk loses this line alone.
      std::ignore = write(flow_log_, line.data(), line.size());
    }
  }

  cover::System system() override { return os::kSystem; }
  WallTime wall_time() override { return wall_now(); }
  std::string system_roots() override { return io::system_roots(); }
  cover::Machine machine() override {
    return {yardstick_.read(), goes_first_ ? wait_probe_.read() : cover::Quantiles()};
  }
  Duration time_since(Instant event) override { return now() - event; }
  Duration planning_time() override { return 1ms; }
  Duration reaction_time() override { return loop_.lateness(); }

  void status_changed(Status status) override {
    log_info("{}", describe(status));
    nat64_.set_needed(status == Status::kNoNetwork || status == Status::kNoStation);
    report(status);
  }

  void saves_data() override {
    log_info(
        "saving data: no decoy with light visits serves this network, so chats and notifications "
        "may wait up to 40 s. --idle-budget lifts that");
  }

  void avoids_bursts() override {
    log_info(
        "avoiding bursts: this network seems to block a site after several connections at once, so "
        "pages will be slower. On such a network, start with --spacing {}",
        client::BanWatch::kSafeSpacing / 1ms);
  }

  void upload_is_costly(double megabytes) override {
    log_warning(
        "costly upload: each megabyte that you send now takes about {:.0f} MB of data. "
        "Cancel it in your program if that is too much",
        megabytes);
  }

  void turn_expected(Duration wait) override {
    log_info("your turn comes in about {} s", wait / 1s);
    wait_ = wait;
    report(core_.status());
  }

  void bundle_refused(std::string_view cause) override {
    log_warning("a relay sent a bundle that cannot be used, so the present one stays: {}", cause);
  }

  void bundle_refreshed(std::string_view text) override {
    log_info("received a newer bundle");
    // First, since only the notes have the sites and addresses that this bundle withdraws.
    take_notes();
    saver_.save_last("bundle", [this, text = std::string(text)] { state_.save_refreshed(text); });
  }

  void profile_received(const config::Bundle::Decoy& decoy, ByteView stored) override {
    saver_.save("profile " + decoy.name,
                [this, decoy, stored = to_bytes(stored)] { state_.save_profile(decoy, stored); });
  }

  const StateFolder& state_;
  std::function<void(const ClientReport&)> report_;
  ClientReport reported_;
  Duration wait_{};
  std::string password_;
  std::vector<IpAddress> sources_;
  Spending spending_;
  std::string saved_spending_;
  // The device counts its programs' connections itself.
  size_t through_device_;
  asio::io_context io_{1};
  Saver saver_;
  crypto::Random random_ = system_random();
  Nat64 nat64_{io_, [this] {
                 log_info("this network has no IPv4, so decoys are reached through its NAT64");
                 handle_network_change();
               }};
  client::Client core_;
  std::shared_ptr<Descriptors> descriptors_ =
      std::make_shared<Descriptors>(descriptors_for_programs() - through_device_,
                                    [this] { asio::post(io_, [this] { accept(); }); });
  Loop loop_;
  std::list<Listener> listeners_;
  asio::steady_timer notes_due_{io_};
  asio::steady_timer stop_due_{io_};
  asio::steady_timer uploads_due_{io_};
  Instant stop_by_ = kNever;
  absl::btree_map<client::SocketId, std::shared_ptr<DecoySocket>> sockets_;
  int flow_log_ = -1;
  Yardstick yardstick_;
  WaitProbe wait_probe_;
  bool goes_first_ = false;
  Duration clock_offset_ = clock_offset();
  SourceWatch source_watch_{io_};
  std::unique_ptr<ServedDevice> device_;
};

}  // namespace

std::unique_ptr<Service> Service::make(const config::Bundle& bundle,
                                       const std::optional<config::Bundle>& former,
                                       const StateFolder& state, const ClientSettings& settings,
                                       std::function<void(const ClientReport&)> report) {
  return std::make_unique<AsioService>(bundle, former, state, settings, std::move(report));
}

}  // namespace refract::io
