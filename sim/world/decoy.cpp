#include "sim/world/decoy.hpp"

#include <fmt/format.h>

#include "cover/http2.hpp"
#include "cover/http_reader.hpp"
#include "sim/world/network.hpp"

namespace refract::sim {
namespace {

using tls::ContentType;

constexpr Duration kIdleTimeout = 60s;
// As in the sample profiles.
constexpr size_t kTicketSize = 265;

Bytes http1_page() {
  const std::string head =
      fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", Decoy::kPageSize);
  return Writer().bytes(as_bytes(head)).bytes(Bytes(Decoy::kPageSize, 'p')).take();
}

Bytes http2_page(uint32_t stream) {
  Writer out;
  out.u24(1).u8(NGHTTP2_HEADERS).u8(NGHTTP2_FLAG_END_HEADERS).u32(stream).u8(0x88);
  out.u24(Decoy::kPageSize).u8(NGHTTP2_DATA).u8(NGHTTP2_FLAG_END_STREAM).u32(stream);
  return out.bytes(Bytes(Decoy::kPageSize, 'p')).take();
}

// With windows so wide that no upload waits.
Bytes http2_settings() {
  Writer out;
  out.u24(6)
      .u8(NGHTTP2_SETTINGS)
      .u8(0)
      .u32(0)
      .u16(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE)
      .u32(1 << 30);
  return out.u24(4).u8(NGHTTP2_WINDOW_UPDATE).u8(0).u32(0).u32(1 << 30).take();
}

}  // namespace

class Decoy::Visit {
 public:
  Visit(Decoy& decoy, const tcp::Segment& syn)
      : socket(
            decoy.world_.timeline, syn.destination, syn.source,
            decoy.world_.initial_seq(syn.destination, syn.source),
            [&world = decoy.world_](const tcp::Segment& sent) { world.network->from_decoy(sent); }),
        world_(decoy.world_),
        site_(decoy.site_),
        served_from_(decoy.busy_until_),
        connection_(world_.judge.find(syn, true)),
        tls_(site_.credentials, {.protocol = http2() ? "h2" : "http/1.1"}, decoy.random_),
        http_(cover::HttpReader::make(site_.protocol, cover::Side::kClient)),
        writer_(world_.timeline, [this] { socket.write(tls_.outbox().take()); }),
        timeout_(world_.timeline, [this] { hang_up(); }) {
    socket.on.data = [this](ByteView bytes) { read(bytes); };
    socket.on.ended = [this] { hang_up(); };
    timeout_.set(world_.now() + kIdleTimeout);
  }

  Socket socket;

 private:
  [[nodiscard]] bool http2() const { return site_.protocol == cover::Protocol::kHttp2; }

  void read(ByteView bytes) {
    const size_t from = std::exchange(received_, received_ + bytes.size());
    while (const auto record = splitter_.next(bytes)) {
      const bool was_established = tls_.established();
      const auto plain = tls_.handle_record(*record);
      if (tls_.established() && !was_established) {
        send_tickets();
      } else if (plain && plain->type == ContentType::kApplicationData) {
        serve(plain->content);
      }
    }
    if (tls_.failed()) {
      note_bad_record(from);
      return hang_up();
    }
    writer_.set(std::max(world_.now(), served_from_) + world_.dice.between(20us, 400us));
    timeout_.set(world_.now() + kIdleTimeout);
  }

  void note_bad_record(size_t from) {
    if (connection_->censor == Connection::Censor::kAltered) {
      return;
    }
    const auto was_just_read = [&](const auto& range) {
      return range.first < received_ && from < range.second;
    };
    if (std::ranges::any_of(connection_->crossed_wiped_tap, was_just_read)) {
      world_.judge.count("counted apart: dark-link, records that reached a silenced decoy");
    } else if (std::ranges::any_of(connection_->crossed_untold_tap, was_just_read)) {
      world_.judge.count(
          "harmless: a silenced decoy got a record past a tap that missed the owner");
    } else {
      world_.judge.violation("P4 the decoy got bytes that were not for it", *connection_);
    }
  }

  void send_tickets() {
    for (size_t i = 0; i < (tls_.resumed() ? site_.tickets / 2 : site_.tickets); ++i) {
      tls_.outbox().send(ContentType::kHandshake, tls_.ticket(kTicketSize));
    }
  }

  void serve(ByteView bytes) {
    const auto pieces = http_->read(bytes);
    if (!pieces) {
      return world_.judge.violation("P4 the decoy got a request that is not HTTP", *connection_);
    }
    if (http2() && !std::exchange(greeted_, true)) {
      tls_.outbox().send(ContentType::kApplicationData, http2_settings());
    }
    for (const cover::Piece& piece : *pieces) {
      if (piece.last && piece.kind != cover::Piece::Kind::kControl) {
        tls_.outbox().send(ContentType::kApplicationData,
                           http2() ? http2_page(piece.stream) : http1_page());
      }
    }
  }

  void hang_up() {
    socket.write(tls_.outbox().take());
    socket.close();
  }

  World& world_;
  const Station::Site& site_;
  Instant served_from_;
  const Connection* connection_;
  TlsServer tls_;
  tls::RecordSplitter splitter_;
  std::unique_ptr<cover::HttpReader> http_;
  Alarm writer_;
  Alarm timeout_;
  size_t received_ = 0;
  bool greeted_ = false;
};

Decoy::Decoy(World& world, unsigned number)
    : world_(world), site_(world.station.sites[number]), random_(world.dice.fork()) {}

Decoy::~Decoy() = default;

// A server that is a second behind has a full queue, and drops the SYN.
bool Decoy::take_handshake() {
  const unsigned rate = world_.scenario.capacity.decoy_handshakes;
  if (busy_until_ > world_.now() + 1s) {
    world_.judge.count("SYNs that a full decoy dropped");
    return false;
  }
  if (rate > 0) {
    busy_until_ = std::max(busy_until_, world_.now()) + Duration(1s) / rate;
  }
  return true;
}

void Decoy::handle_segment(const tcp::Segment& segment) {
  if (world_.now() > next_sweep_) {
    next_sweep_ = world_.now() + 1s;
    std::erase_if(visits_, [](const auto& each) { return each.second->socket.gone(); });
  }
  const FlowKey key{segment.source, segment.destination};
  const auto found = visits_.find(key);
  const Socket* socket = found == visits_.end() ? nullptr : &found->second->socket;
  if (segment.flags == tcp::kSyn && (socket == nullptr || socket->over())) {
    if (!take_handshake()) {
      return;
    }
    (visits_[key] = std::make_unique<Visit>(*this, segment))->socket.handle(segment);
  } else if (socket != nullptr && !socket->gone()) {
    found->second->socket.handle(segment);
  } else if (const auto refusal = refusal_of(segment)) {
    world_.network->from_decoy(*refusal);
  }
}

bool Decoy::idle() const {
  return std::ranges::all_of(visits_, [](const auto& each) { return each.second->socket.over(); });
}

}  // namespace refract::sim
