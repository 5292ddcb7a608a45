#pragma once

#include <deque>
#include <string>

#include "relay/egress/egress.hpp"
#include "relay/egress/translators.hpp"

namespace refract::relay {

// Destinations and a resolver that do only what a test tells them to.
class FakeEgress final : public Egress {
 public:
  // The far end of one socket.
  struct Peer {
    Endpoint endpoint;
    tunnel::ExitKey key{};
    Socket::Listener* listener = nullptr;  // null once the relay has dropped the socket
    Socket::State state = Socket::State::kConnecting;
    Bytes received;
    size_t room = SIZE_MAX;
    Bytes unread;
    // The highest that the relay has asked a window for.
    size_t rate = 0;
    // Of `received`, what is still in the relay's kernel.
    size_t undelivered = 0;
    bool sent_fin = false;
    bool sent_reset = false;
    bool got_fin = false;
    bool closed_cleanly = false;
    bool answers_keep_alives = false;

    [[nodiscard]] bool got_reset() const { return listener == nullptr && !closed_cleanly; }
    void become(Socket::State next, Instant now) {
      state = next;
      listener->handle_socket(now);
    }
  };

  // One UDP socket.
  struct Port {
    tunnel::ExitKey key{};
    Socket::Listener* listener = nullptr;  // null once the relay has dropped the socket
    std::vector<std::pair<Endpoint, Bytes>> sent;
    std::deque<std::pair<Endpoint, Bytes>> unread;

    void arrive(const Endpoint& from, Bytes payload, Instant now) {
      unread.emplace_back(from, std::move(payload));
      listener->handle_socket(now);
    }
  };

  struct Query {
    std::string name;
    Lookup::Listener* listener = nullptr;  // null once cancelled
    bool is_partial = false;

    void answer(std::initializer_list<std::string_view> texts, Instant now) const {
      std::vector<IpAddress> addresses;
      for (const std::string_view text : texts) {
        addresses.push_back(IpAddress::parse(text).value());
      }
      listener->handle_addresses(addresses, now);
    }
  };

  std::unique_ptr<Lookup> resolve(std::string_view name, Lookup::Listener& listener) override {
    return std::make_unique<FakeLookup>(queries.emplace_back(std::string(name), &listener));
  }

  std::unique_ptr<Socket> connect(const Endpoint& to, tunnel::ExitKey key,
                                  Socket::Listener& listener) override {
    if (throws) {
      throw std::length_error("planted");
    }
    if (to.address == unstartable) {
      return nullptr;
    }
    return std::make_unique<FakeSocket>(peers.emplace_back(to, key, &listener));
  }

  std::unique_ptr<DatagramSocket> bind(const IpAddress& /*peer*/, tunnel::ExitKey key,
                                       Socket::Listener& listener) override {
    return std::make_unique<FakeDatagramSocket>(ports.emplace_back(key, &listener));
  }

  [[nodiscard]] bool is_own(const IpAddress& address) const override { return address == own; }
  [[nodiscard]] std::optional<IpAddress> source_for(const IpAddress& /*address*/) const override {
    return source;
  }
  [[nodiscard]] bool is_translated(const Prefix& prefix) const override {
    return translators.contains(prefix);
  }
  [[nodiscard]] bool is_behind_unnamed_nat() const override { return has_unnamed_nat; }
  [[nodiscard]] bool can_probe(const IpAddress& address) const override {
    return address.is_v4() || has_ipv6;
  }

  IpAddress own;
  std::optional<IpAddress> source;
  IpAddress unstartable;
  bool has_unnamed_nat = false;
  bool has_ipv6 = false;
  bool throws = false;
  std::deque<Peer> peers;
  std::deque<Port> ports;
  std::deque<Query> queries;
  Translators translators;

 private:
  struct FakeLookup final : Lookup {
    explicit FakeLookup(Query& asked) : query(asked) {}
    ~FakeLookup() override { query.listener = nullptr; }
    [[nodiscard]] bool is_partial() const override { return query.is_partial; }

    Query& query;
  };

  struct FakeDatagramSocket final : DatagramSocket {
    explicit FakeDatagramSocket(Port& its) : port(its) {}
    ~FakeDatagramSocket() override { port.listener = nullptr; }

    bool send(const Endpoint& to, ByteView payload) override {
      port.sent.emplace_back(to, to_bytes(payload));
      return true;
    }
    std::optional<Arrival> receive(MutableBytes room) override {
      if (port.unread.empty()) {
        return std::nullopt;
      }
      const auto [from, payload] = std::move(port.unread.front());
      port.unread.pop_front();
      std::copy_n(payload.begin(), std::min(payload.size(), room.size()), room.begin());
      return Arrival{from, payload.size()};
    }

    Port& port;
  };

  struct FakeSocket final : Socket {
    explicit FakeSocket(Peer& far_end) : peer(far_end) {}
    ~FakeSocket() override { peer.listener = nullptr; }

    [[nodiscard]] State state() const override { return peer.state; }
    [[nodiscard]] bool readable() const override {
      return !peer.unread.empty() || (peer.sent_fin && !saw_fin);
    }
    [[nodiscard]] bool ended() const override { return saw_fin; }
    [[nodiscard]] bool has_finished() const override { return peer.sent_fin; }
    [[nodiscard]] bool broken() const override { return peer.sent_reset; }
    [[nodiscard]] size_t undelivered() const override { return peer.undelivered; }
    [[nodiscard]] size_t backlog() const override { return peer.unread.size(); }

    void widen_for(size_t rate) override { peer.rate = std::max(peer.rate, rate); }
    std::optional<Instant> ask_for_life(Instant now) override {
      return peer.answers_keep_alives ? std::optional(now) : std::nullopt;
    }
    size_t read(MutableBytes room) override {
      const auto count = std::min(std::ssize(room), std::ssize(peer.unread));
      saw_fin = count == 0 && peer.sent_fin;
      std::copy_n(peer.unread.begin(), count, room.begin());
      peer.unread.erase(peer.unread.begin(), peer.unread.begin() + count);
      return count;
    }
    size_t write(ByteView data) override {
      data = data.first(peer.sent_reset ? 0 : std::min(data.size(), peer.room));
      append(peer.received, data);
      peer.room -= data.size();
      return data.size();
    }
    void finish() override { peer.got_fin = true; }
    void close() override { peer.closed_cleanly = true; }

    Peer& peer;
    bool saw_fin = false;
  };
};

}  // namespace refract::relay
