#include "io/survey/loss_trial.hpp"

#include <linux/filter.h>
#include <poll.h>

#include <map>
#include <thread>

#include "io/station/socket_address.hpp"
#include "io/survey/recorder.hpp"
#include "io/system/clock.hpp"
#include "tcp/loss_reaction.hpp"
#include "tcp/segment.hpp"
#include "tcp/startup_pace.hpp"

namespace refract::io {
namespace {

// The least that Linux keeps to.
constexpr uint16_t kTinySegment = 48;
constexpr size_t kOwnSegment = 1200;
constexpr Duration kPatience = 1s;
// Each try answers this much later than the one before, which outlasts longer stalls.
constexpr Duration kHoldStep = 50ms;
constexpr int kTries = 8;
// A lost packet or a stall can make one try differ from CUBIC's, but hardly so many alike.
constexpr int kAlike = 3;

// One try has shown nothing.
struct Spoiled : Error {
  using Error::Error;
};

Endpoint own_end(const Descriptor& socket) {
  SocketAddress address;
  socklen_t size = sizeof address;
  checked(getsockname(socket.get(), &address.any, &size), "read a socket's address");
  return address.endpoint();
}

// Holds a port on the way to `server`, and keeps the kernel from answering on it.
Descriptor deaf_port(const SocketAddress& server) {
  const auto open = [&](int type) {
    return Descriptor(
        checked(socket(server.any.sa_family, type | SOCK_CLOEXEC, 0), "open a socket"));
  };
  const Descriptor route = open(SOCK_DGRAM);
  checked(connect(route.get(), &server.any, server.size()), "find a route");
  const auto own = SocketAddress::of({own_end(route).address, 0});
  Descriptor port = open(SOCK_STREAM);
  sock_filter drop BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  checked(setsockopt(port.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter),
          "filter a socket");
  checked(bind(port.get(), &own.any, own.size()), "take a port");
  checked(listen(port.get(), 1), "take a port");
  return port;
}

// The client's end of a TCP connection, made by hand. It repeats nothing, and ends with a reset.
class Caller {
 public:
  struct Flight {
    // By sequence number. A card may have merged several into one.
    std::map<tcp::Seq, Bytes> segments;
    // When each came, from the first of them on.
    std::vector<Duration> arrivals;
    // Those that did not acknowledge all that we had sent.
    int stale = 0;

    [[nodiscard]] Duration spread() const { return arrivals.empty() ? 0s : arrivals.back(); }
  };

  Caller(const Endpoint& server, tcp::Seq first)
      : server_(server),
        way_(SocketAddress::of({server.address, 0})),
        out_(checked(socket(way_.any.sa_family, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_RAW),
                     "send packets of its own, which needs root or CAP_NET_RAW")),
        port_(deaf_port(SocketAddress::of(server))),
        own_(own_end(port_)),
        capture_(open_capture(
            fmt::format("src host {} and tcp dst port {}", server.address.to_string(), own_.port),
            Delivery::kAtOnce)),
        next_(first) {}
  Caller(const Caller&) = delete;
  ~Caller() { send({.flags = tcp::kRst}); }

  // Returns the round trip that the server will measure if we go on at once.
  Duration connect(Duration hold) {
    const Instant began = now();
    send({.flags = tcp::kSyn, .mss = kTinySegment, .sack_permitted = true});
    std::optional<Arrival> answer;
    do {
      answer = receive(began + kPatience);
    } while (answer && !answer->segment.has(tcp::kSyn));
    if (!answer) {
      throw Spoiled("it does not answer a SYN that asks for small segments");
    }
    next_ += 1;
    received_ = answer->segment.end();
    sack_ = answer->segment.sack_permitted;
    most_ = std::clamp<size_t>(answer->segment.mss.value_or(536), kTinySegment, kOwnSegment);
    std::this_thread::sleep_for(hold);
    return now() - began;
  }

  void write(ByteView bytes) {
    for (Reader in(bytes); !in.empty();) {
      const ByteView part = in.bytes(std::min(in.remaining(), most_));
      send({.flags = tcp::kAck | tcp::kPsh}, part);
      next_ += std::ssize(part);
    }
  }

  // The data that comes until `hold` after the first of it.
  Flight await(Duration hold) {
    Flight flight;
    Duration first{};
    for (Instant deadline = now() + kPatience; const auto arrival = receive(deadline);) {
      tcp::Seq seq = arrival->segment.seq;
      for (Reader in(arrival->segment.payload); !in.empty(); seq += kTinySegment) {
        if (flight.segments.empty()) {
          first = arrival->at;
          deadline = now() + hold;
        }
        const ByteView payload = in.bytes(std::min<size_t>(in.remaining(), kTinySegment));
        if (flight.segments.emplace(seq, to_bytes(payload)).second) {
          flight.arrivals.push_back(arrival->at - first);
        }
        flight.stale += arrival->segment.ack != next_ ? 1 : 0;
      }
    }
    return flight;
  }

  // As a receiver does that has missed the flight's first segment, and now gets those from the
  // place `from` on, up to `to`.
  void report_loss(const Flight& flight, size_t from, size_t to) {
    const tcp::Seq second = std::next(flight.segments.begin())->first;
    size_t place = 0;
    for (const auto& [seq, payload] : flight.segments) {
      if (place >= from && place < to) {
        send({.flags = tcp::kAck, .sack = {{{second, seq + std::ssize(payload)}}, sack_}});
      }
      ++place;
    }
  }

  // The flight's new bytes, which later packets acknowledge.
  Bytes take(const Flight& flight) {
    Bytes bytes;
    for (const auto& [seq, payload] : flight.segments) {
      if (seq > received_) {
        throw Spoiled("packets are lost on the way");
      }
      if (seq == received_) {
        append(bytes, payload);
        received_ += std::ssize(payload);
      }
    }
    return bytes;
  }

  [[nodiscard]] bool has_sack() const { return sack_; }

  void acknowledge() { send({.flags = tcp::kAck}); }

 private:
  struct Arrival {
    tcp::Segment segment;
    // By the kernel's clock, which a stall of ours does not move.
    Duration at;
  };

  // A packet that cannot be sent is lost like any other.
  void send(const tcp::Header& header, ByteView payload = {}) const {
    tcp::Segment segment{header, own_, server_, payload};
    segment.seq = next_;
    segment.ack = segment.has(tcp::kAck) ? received_ : tcp::Seq();
    segment.window = UINT16_MAX;
    const Bytes packet = to_packet(segment);
    sendto(out_.get(), packet.data(), packet.size(), 0, &way_.any, way_.size());
  }

  // Its payload stays valid until the next call.
  std::optional<Arrival> receive(Instant deadline) {
    constexpr size_t kCookedHeader = 16;
    for (pollfd readable{pcap_get_selectable_fd(capture_.get()), POLLIN};
         poll(&readable, 1, static_cast<int>(std::max(deadline - now(), 0ns) / 1ms)) > 0 &&
         now() < deadline + kPatience;) {
      pcap_pkthdr* head = nullptr;
      const u_char* frame = nullptr;
      if (pcap_next_ex(capture_.get(), &head, &frame) != 1) {
        continue;
      }
      if (const auto segment = parse_segment(ByteView(frame, head->caplen).subspan(kCookedHeader),
                                             tcp::Checksums::kIgnore)) {
        return Arrival{*segment, 1s * head->ts.tv_sec + 1ns * head->ts.tv_usec};
      }
    }
    return std::nullopt;
  }

  Endpoint server_;
  SocketAddress way_;
  Descriptor out_;
  Descriptor port_;
  Endpoint own_;
  Capture capture_;
  tcp::Seq next_;
  tcp::Seq received_;
  size_t most_ = 0;
  bool sack_ = false;
};

// After a HelloRetryRequest, the hello that it asks for. Otherwise nothing.
Bytes answer_to(tls::Client& tls, ByteView flight) {
  tls::RecordSplitter splitter;
  while (const auto record = splitter.next(flight)) {
    tls.handle_record(*record, now());
  }
  return tls.poll_output();
}

// A handshake up to the site's first full window, which is not yet acknowledged.
struct Opening {
  // We take so many of its round trips to answer that window.
  Opening(const Site& site, Duration hold, double delay)
      : caller(site.address, {static_cast<uint32_t>(system_random().u64())}) {
    crypto::Random random = system_random();
    tls::Client tls(site.persona, site.roots,
                    {site.host, random.key(), random.key(), {}, wall_now()}, random, now());
    const Bytes hello = tls.poll_output();
    site.before_contact();
    round_trip = caller.connect(hold);
    hold += std::chrono::round<Duration>((delay - 1) * round_trip);
    const auto is_full = [&] {
      return std::ssize(window.segments) >= tcp::LossReaction::kLeastWindow;
    };
    asked = now();
    caller.write(hello);
    window = caller.await(hold);
    if (!is_full()) {
      earlier_segments = static_cast<int>(window.segments.size());
      asked = now();
      caller.write(answer_to(tls, caller.take(window)));
      window = caller.await(hold);
    }
    if (!is_full()) {
      throw Spoiled("its first window has under {} segments", tcp::LossReaction::kLeastWindow);
    }
  }

  Caller caller;
  Duration round_trip{};
  // The site sent the window no sooner.
  Instant asked;
  Caller::Flight window;
  // Of a HelloRetryRequest. Each has widened BBR's window, but not CUBIC's, which they hardly
  // filled.
  int earlier_segments = 0;
};

tcp::StartupPace time_startup(const Site& site, Duration hold) {
  // Late enough that the ACK shows no higher rate, and too soon for a loss probe.
  Opening opening(site, hold, 1.5);
  Caller& caller = opening.caller;
  caller.take(opening.window);
  caller.acknowledge();
  // As a ChangeCipherSpec begins.
  caller.write(Bytes{20});
  const Caller::Flight answer = caller.await(opening.round_trip);
  caller.take(answer);
  const int initial_window =
      static_cast<int>(opening.window.segments.size()) - opening.earlier_segments;
  if (answer.segments.size() < 6 || initial_window < 1) {
    throw Spoiled("its handshake is too short to show its pace");
  }
  const std::optional<Duration> gap = tcp::paced_gap(answer.arrivals);
  if (!gap) {
    throw Spoiled("its segments came in bunches, which hid its pace");
  }
  return {initial_window, opening.round_trip, *gap, answer.stale};
}

tcp::LossReaction react(const Site& site, Duration hold) {
  Opening opening(site, hold, 1);
  Caller& caller = opening.caller;
  Caller::Flight& window = opening.window;
  const auto first_window = static_cast<int>(window.segments.size());
  const tcp::Seq lost = window.segments.begin()->first;
  // A server that has seen reordering on this path would widen its window at each report until its
  // timer calls the segment lost. So with SACK it gets one report, and the others only after that.
  size_t reported = 1;
  Caller::Flight early;
  if (caller.has_sack()) {
    reported = 2;
    caller.report_loss(window, 1, reported);
    early = caller.await(hold);
    // That leaves only the repeated segment in `early`.
    window.segments.merge(early.segments);
  }
  caller.report_loss(window, reported, window.segments.size());
  Caller::Flight answer = caller.await(hold);
  answer.segments.merge(early.segments);
  caller.take(window);
  if (!answer.segments.contains(lost)) {
    throw Spoiled("it does not repeat a lost segment");
  }
  caller.take(answer);
  // Only more data proves that the answer was all that the window allowed.
  caller.acknowledge();
  if (caller.take(caller.await(0s)).empty()) {
    throw Spoiled(
        "its handshake is too short to fill two windows, as with a lone small certificate");
  }
  return {first_window, static_cast<int>(answer.segments.size()), answer.spread(),
          opening.round_trip, caller.has_sack()};
}

// Without SACK, a server that has seen reordering on this path sends new segments for longer before
// it calls one lost. Those would count as its answer to the loss.
void require_prompt_repeat(const Site& site, Duration hold) {
  // Linux takes the first report for a window update, since it is our first packet after the hello.
  // The next two each draw a new segment, and the last the repeat.
  constexpr size_t kReports = 4, kUsualAnswer = 3;
  Opening opening(site, hold, 1);
  opening.caller.report_loss(opening.window, 1, 1 + kReports);
  const Caller::Flight answer = opening.caller.await(hold);
  if (!answer.segments.contains(opening.window.segments.begin()->first) ||
      answer.segments.size() > kUsualAnswer) {
    throw Spoiled("it has no SACK, and remembers reordering on the way from here");
  }
  // All this takes two of its round trips, and after three its timer repeats the segment anyway.
  if (2 * (now() - opening.asked) > 5 * opening.round_trip) {
    throw Spoiled("it has no SACK, and a stall hid why it repeated a segment");
  }
}

// `figures` gets those of a refusal that differ from try to try.
Sending try_once(const Site& site, Duration hold, std::string& figures) {
  // Against a longer round trip, the jitter of the way is under a percent.
  constexpr Duration kLongerHold = 200ms;
  const auto named = [](tcp::Control control, int window) {
    return Sending{Sending::Kind::kNamed, fmt::format("it sends as {} does", name_of(control)),
                   control, static_cast<uint16_t>(window)};
  };
  const tcp::LossReaction reaction = react(site, hold);
  if (!reaction.sack && !reaction.is_paced()) {
    require_prompt_repeat(site, hold);
  }
  const auto difference = reaction.difference();
  if (!difference) {
    return named(tcp::Control::kCubic, reaction.window);
  }
  if (!reaction.is_paced()) {
    return {Sending::Kind::kOther, *difference};
  }
  const tcp::StartupPace pace = time_startup(site, hold + kLongerHold);
  if (const auto control = pace.control()) {
    return named(*control, pace.initial_window);
  }
  figures =
      fmt::format(" (a segment every {:.1f} ms, after a window of {} and a round trip of {} ms)",
                  pace.gap / 1.0ms, pace.initial_window, pace.round_trip / 1ms);
  return {Sending::Kind::kOther,
          fmt::format("{}, but not as Linux's BBR does: at {}% of its pace, with {} made at once",
                      *difference, pace.percent(), pace.stale_segments)};
}

}  // namespace

void Sending::apply_to(tcp::Habits& habits) const {
  if (control == tcp::Control::kCubic && habits.control != control) {
    throw Error("its visits were paced as by BBR, though {}; the cause may be a slow way from here",
                text);
  }
  habits.control = control;
  habits.initial_window = initial_window;
}

Sending try_loss(const Site& site) {
  std::map<std::pair<std::string, int>, int> seen;
  std::string last;
  for (int tries = 1; tries <= kTries; ++tries) {
    try {
      std::string figures;
      Sending sending = try_once(site, tries * kHoldStep, figures);
      // A stall can add a loss probe to the window.
      const bool is_stock = sending.control == tcp::Control::kCubic &&
                            sending.initial_window == tcp::Habits().initial_window;
      const int needed = sending.kind == Sending::Kind::kOther ? kAlike : is_stock ? 1 : 2;
      const int alike = ++seen[{sending.text, sending.initial_window}];
      sending.text += figures;
      if (alike == needed) {
        return sending;
      }
      last = sending.text;
    } catch (const Spoiled& spoiled) {
      last = spoiled.what();
    }
  }
  return {Sending::Kind::kUnknown,
          fmt::format("{} tries did not show that it sends as CUBIC or BBR does; in the last, {}",
                      kTries, last)};
}

}  // namespace refract::io
