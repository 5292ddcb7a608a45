#include "tape/servers.hpp"

#include "wire/error.hpp"

namespace refract::tape {
namespace {

constexpr size_t kTicketSize = 265;
constexpr Duration kRoundTrip = 20ms;
constexpr size_t kWidestWindow = 512 << 10;
constexpr size_t kPiece = 4 << 10;

}  // namespace

struct Decoys::Visit {
  Visit(Decoys& decoys, const sim::Station::Site& site, const tcp::Segment& syn)
      : socket(decoys.timeline_, syn.destination, syn.source, syn.seq + 1'000'000, decoys.output_),
        tls(site.credentials,
            {.protocol = site.protocol == cover::Protocol::kHttp2 ? "h2" : "http/1.1"},
            decoys.random_) {
    socket.on.ended = [this] { socket.close(); };
    socket.on.data = [this, &site](ByteView bytes) {
      while (const auto record = tls.established() ? std::nullopt : splitter.next(bytes)) {
        tls.handle_record(*record);
        for (size_t i = 0; tls.established() && i < site.tickets; ++i) {
          tls.outbox().send(tls::ContentType::kHandshake, tls.ticket(kTicketSize));
        }
      }
      socket.write(tls.outbox().take());
    };
  }

  sim::Socket socket;
  sim::TlsServer tls;
  tls::RecordSplitter splitter;
};

Decoys::Decoys(const sim::Station& station, sim::Timeline& timeline, sim::Socket::Output output)
    : station_(station), timeline_(timeline), output_(std::move(output)) {}

Decoys::~Decoys() = default;

void Decoys::handle(const tcp::Segment& segment) {
  std::unique_ptr<Visit>& visit = visits_[{segment.source, segment.destination}];
  if (!visit) {
    visit = std::make_unique<Visit>(
        *this, station_.sites.at(sim::number_of(segment.destination.address)), segment);
  }
  if (!visit->socket.gone()) {
    visit->socket.handle(segment);
  }
}

void Origin::resolve(uint32_t number) {
  timeline_.after(kRoundTrip, [this, number] { tell_({Input::Kind::kResolved, number}); });
}

void Origin::connect(uint32_t number) {
  timeline_.after(kRoundTrip, [this, number] { tell_({Input::Kind::kConnected, number}); });
}

void Origin::finish(uint32_t number) {
  timeline_.after(kRoundTrip, [this, number] { tell_({Input::Kind::kEnded, number}); });
}

void Origin::read(uint32_t number, MutableBytes room) {
  Connection& connection = connections_[number];
  connection.unread -= room.size();
  while (!room.empty()) {
    const ByteView output = connection.talk.output(kPiece);
    const size_t size = std::min(output.size(), room.size());
    std::ranges::copy(output.first(size), room.begin());
    connection.talk.sent(size);
    room = room.subspan(size);
  }
  send_soon(number);
}

void Origin::write(uint32_t number, ByteView data) {
  if (!connections_[number].talk.take(data)) {
    throw Error("the origin got wrong bytes");
  }
  send_soon(number);
}

void Origin::send_soon(uint32_t number) {
  Connection& asked = connections_[number];
  if (asked.talk.unsent() == asked.unread || std::exchange(asked.sending, true)) {
    return;
  }
  timeline_.after(kRoundTrip, [this, number] {
    if (!connections_.contains(number)) {
      return;
    }
    Connection& connection = connections_[number];
    connection.sending = false;
    const size_t before =
        std::exchange(connection.unread, std::min(connection.talk.unsent(), connection.window));
    if (connection.unread == connection.window) {
      connection.window = std::min(2 * connection.window, kWidestWindow);
    }
    tell_({Input::Kind::kArrived, number, static_cast<uint32_t>(connection.unread - before)});
  });
}

}  // namespace refract::tape
