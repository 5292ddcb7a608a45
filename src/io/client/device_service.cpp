#include "io/client/device_service.hpp"

#include <asio/ip/host_name.hpp>

#include "device/device.hpp"
#include "io/client/address_count.hpp"
#include "io/client/dns_connection.hpp"
#include "io/client/embedder.hpp"
#include "io/client/name_lookup.hpp"
#include "io/client/proxy_connection.hpp"
#include "io/client/tun.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

using client::StreamId;

constexpr Duration kAcceptRetry = 100ms;
// A kernel answers only so many SYNs on open connections in a second.
constexpr Duration kChallengeInterval = 1100ms;
constexpr int kChallengeRounds = 5;
// At a stop, the device is read until it has been quiet for so long, or that many times as long.
constexpr Duration kLastQuiet = 20ms;
constexpr int kMostLastLooks = 10;

asio::ip::tcp::acceptor listen_on_device(asio::io_context& io) {
  const IpAddress own = device::address_from(device::kOwn);
  try {
    asio::ip::tcp::acceptor acceptor(io);
    open_private(acceptor, asio::ip::tcp::v4());
    acceptor.bind(to_asio({own, 0}));
    acceptor.listen();
    return acceptor;
  } catch (const std::system_error& error) {
    throw Error("cannot listen on {}, which must be the TUN device's address: {}", own.to_string(),
                error.code().message());
  }
}

// A packet does not show which link a link-local server is on, but its asker's address is there
// too.
asio::ip::address with_link(const IpAddress& server, const IpAddress& asker) {
  asio::ip::address address = to_asio({server, 0}).address();
  if (address.is_v6() && address.to_v6().is_link_local()) {
    return asio::ip::address_v6(address.to_v6().to_bytes(), Tun::link_of(asker));
  }
  return address;
}

class DeviceService final : public ServedDevice, private device::Host {
 public:
  DeviceService(asio::io_context& io, Loop& loop, const Path& count, crypto::Random& random,
                DeviceSettings settings)
      : loop_(loop),
        in_demand_(std::move(settings.in_demand)),
        acceptor_(listen_on_device(io)),
        accept_retry_(io),
        timer_(io),
        rounds_(io),
        last_look_(io),
        count_(count, random),
        names_(count_.first(), std::bind_front(&AddressCount::reserve, &count_)),
        core_(*this, names_, router().rules(), acceptor_.local_endpoint().port(),
              settings.most_connections),
        tun_(Tun::open(io, settings.descriptor,
                       std::bind_front(&DeviceService::handle_packet, this), settings.removed)) {
    accept();
    challenge(Tun::readers_through(device::address_from(device::kOwn)), kChallengeRounds);
  }

  void take_leave(std::function<void()> done) override {
    core_.take_leave();
    await_quiet(std::move(done), kMostLastLooks);
  }

 private:
  // Has a stream's events until a connection takes it over.
  struct Owner : Loop::StreamOwner {
    Owner(DeviceService& of, StreamId stream) : service(of), id(stream) {}
    void handle_event(client::Event::Kind kind) override { service.handle_event(id, kind); }

    DeviceService& service;
    StreamId id;
  };

  Router& router() { return loop_.router(); }

  // Those that a killed client has left behind would wait for ever.
  void challenge(std::vector<std::pair<Endpoint, Endpoint>> sockets, int rounds) {
    for (const auto& [program, target] : sockets) {
      core_.challenge({program, target});
      tun_->make_room();
    }
    if (sockets.empty() || rounds == 1) {
      return;
    }
    rounds_.expires_after(kChallengeInterval);
    rounds_.async_wait([this, sockets = std::move(sockets), rounds](std::error_code cancelled) {
      if (!cancelled) {
        auto left = Tun::readers_through(device::address_from(device::kOwn));
        std::erase_if(left,
                      [&](const auto& each) { return std::ranges::count(sockets, each) == 0; });
        challenge(std::move(left), rounds - 1);
      }
    });
  }

  void await_quiet(std::function<void()> done, int looks) {
    has_had_packet_ = false;
    last_look_.expires_after(kLastQuiet);
    last_look_.async_wait([this, done = std::move(done), looks](std::error_code) {
      has_had_packet_&& looks > 1 ? await_quiet(done, looks - 1) : done();
    });
  }

  void handle_packet(ByteView packet) {
    has_had_packet_ = true;
    // One that throws is lost, and no more.
    static_cast<void>(completes([&] { core_.handle_packet(packet, now()); }));
    settle();
  }

  void handle_event(StreamId id, client::Event::Kind kind) {
    if (kind == client::Event::Kind::kReady) {
      core_.handle_ready(id, now());
    }
    // The device may have had no use for it after all.
    if (!loop_.has_owner(id)) {
      return;
    }
    while (const auto datagram = router().poll_datagram(id)) {
      core_.handle_datagram(id, datagram->peer, datagram->payload, now());
    }
    if (const auto ending = router().ending(id)) {
      core_.handle_ending(id, *ending, now());
      arm();
    }
  }

  void settle() {
    loop_.settle();
    arm();
  }

  void arm() {
    if (core_.next_timer() < armed_) {
      armed_ = core_.next_timer();
      timer_.expires_at(armed_);
      timer_.async_wait([this](std::error_code cancelled) {
        if (!cancelled) {
          armed_ = kNever;
          core_.handle_timer(now());
          settle();
        }
      });
    }
  }

  void accept() {
    accept_private(acceptor_, [this](std::error_code error, Socket socket, const auto& peer) {
      if (error) {
        accept_retry_.expires_after(kAcceptRetry);
        accept_retry_.async_wait([this](std::error_code) { accept(); });
        return;
      }
      serve(std::move(socket), from_asio(peer));
      accept();
      settle();
    });
  }

  void serve(Socket socket, const Endpoint& peer) {
    const auto accepted = core_.accept(peer);
    if (!accepted) {
      std::error_code ignored;
      socket.set_option(Socket::linger(true, 0), ignored);
      socket.close(ignored);
      return;
    }
    const auto ended = [this, peer] {
      core_.release(peer.port, now());
      // A lost relay ends all connections in one turn, and nothing would repeat a lost reset.
      tun_->make_room();
    };
    if (accepted->stream) {
      std::make_shared<ProxyConnection>(loop_, std::move(socket), "", ended)
          ->take_over(*accepted->stream, accepted->ends.program, accepted->ends.target);
    } else {
      const auto answer = [this](ByteView query) {
        return device::answer_query(query, names_, router().rules(), search_list());
      };
      std::make_shared<DnsConnection>(std::move(socket), answer, ended)->start();
    }
  }

  StreamId own(StreamId id) {
    loop_.adopt(id, std::make_shared<Owner>(*this, id));
    return id;
  }

  void write(ByteView packet) override { tun_->write(packet); }

  StreamId open(const tunnel::Destination& destination) override {
    in_demand_();
    return own(router().open(device::Entrance::kMain, destination, now()));
  }

  void send_datagram(StreamId id, const tunnel::Destination& peer, ByteView payload) override {
    router().send_datagram(id, peer, payload, now());
  }

  void close(StreamId id) override {
    router().close(id, tunnel::Ending::kReset, now());
    loop_.release(id);
  }

  bool are_apart(StreamId one, StreamId other) override {
    return loop_.core().are_apart(one, other);
  }

  bool note_query(ByteView query, const IpAddress& asker, const IpAddress& server) override {
    const auto name = device::asked_name(query);
    return name && note_query_at_device(timer_.get_executor(), *name, with_link(server, asker),
                                        search_list());
  }

  const device::SearchList& search_list() override {
    try {
      search_list_ = {read_file("/etc/resolv.conf"), asio::ip::host_name()};
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
      // Android has no such file. With no descriptor to spare, the last list is the best.
    }
    return search_list_;
  }

  Loop& loop_;
  std::function<void()> in_demand_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer accept_retry_;
  asio::steady_timer timer_;
  asio::steady_timer rounds_;
  asio::steady_timer last_look_;
  bool has_had_packet_ = false;
  Instant armed_ = kNever;
  AddressCount count_;
  device::Names names_;
  device::SearchList search_list_;
  device::Device core_;
  std::unique_ptr<Tun> tun_;
};

}  // namespace

std::unique_ptr<ServedDevice> serve_device(asio::io_context& io, Loop& loop,
                                           const StateFolder& state, crypto::Random& random,
                                           DeviceSettings settings) {
  return std::make_unique<DeviceService>(io, loop, state.address_count(), random,
                                         std::move(settings));
}

}  // namespace refract::io
