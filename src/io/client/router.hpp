#pragma once

#include "client/client.hpp"
#include "io/client/direct_datagrams.hpp"
#include "io/client/direct_stream.hpp"

namespace refract::io {

// Programs' streams and datagrams, with the calls of client::Client. They take the tunnel unless a
// rule sends them direct. Neither way ever stands in for the other.
class Router {
 public:
  using Id = client::StreamId;

  // `notify` gets the events of what goes direct, and never from within a call.
  Router(asio::io_context& io, client::Client& core, device::DirectRules rules,
         Descriptors& descriptors, std::function<void(client::Event)> notify)
      : io_(io),
        core_(core),
        rules_(std::move(rules)),
        descriptors_(descriptors),
        notify_(std::move(notify)) {}

  [[nodiscard]] const device::DirectRules& rules() const { return rules_; }
  // As the rules' own, but it tells the user why not. Ask it before send_datagram().
  bool admits(device::Entrance entrance, std::string_view host);
  Descriptors& descriptors() { return descriptors_; }

  // What is not served at that entrance ends as forbidden.
  Id open(device::Entrance entrance, const tunnel::Destination& destination, Instant now);
  size_t writable(Id id);
  void write(Id id, ByteView bytes, Instant now);
  // What a ready stream has written, and no relay or direct site has yet.
  [[nodiscard]] size_t unacknowledged(Id id) const {
    return is_direct(id) ? streams_.at(id)->undelivered() : core_.unacknowledged(id);
  }
  [[nodiscard]] ByteView peek(Id id) const;
  void consume(Id id, size_t count);
  [[nodiscard]] std::optional<tunnel::Ending> ending(Id id) const;
  std::optional<tunnel::Ending> advance(Id id, tunnel::StreamEnd& end, ProgramSocket& program,
                                        Instant now);
  void close(Id id, tunnel::Ending ending, Instant now);

  std::optional<client::DatagramRefusal> send_datagram(Id id, const tunnel::Destination& peer,
                                                       ByteView payload, Instant now);
  std::optional<tunnel::Datagram> poll_datagram(Id id);

 private:
  // The core counts its own from 1.
  static constexpr Id kFirstDirect = Id{1} << 63;
  static bool is_direct(Id id) { return id >= kFirstDirect; }
  Id open_direct_association();

  asio::io_context& io_;
  client::Client& core_;
  device::DirectRules rules_;
  Descriptors& descriptors_;
  std::function<void(client::Event)> notify_;
  std::set<device::Entrance> explained_;
  Id next_direct_ = kFirstDirect;
  absl::btree_map<Id, std::shared_ptr<DirectStream>> streams_;
  absl::btree_map<Id, std::shared_ptr<DirectDatagrams>> datagrams_;
};

}  // namespace refract::io
