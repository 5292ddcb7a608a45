#include "tcp/transcript.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <map>

#include "tcp/recording_host.hpp"

namespace refract::tcp::test {
namespace {

using Kind = Transcript::Kind;
using Sent = RecordingHost::Sent;

// Prints one end's packets with numbers relative to the handshake. Flow labels are random, so each
// is shown as the count of those before it.
class Printer {
 public:
  Printer(Seq own, Seq other) : own_(own), other_(other) {}

  std::string operator()(ByteView packet) {
    const auto parsed = parse_segment(packet);
    if (!parsed) {
      return "(not a sound TCP segment)";
    }
    const Segment& s = *parsed;
    std::string text;
    for (size_t bit = 0; bit < 8; ++bit) {
      text.append(s.flags >> bit & 1, "FSRP.UEW"[bit]);
    }
    text += fmt::format(" {}+{} ack {} win {}", s.seq - own_, s.payload.size(),
                        s.has(kAck) ? s.ack - other_ : s.ack.value, s.window);
    for (const SeqRange& block : s.sack.view()) {
      text += fmt::format(" sack {}:{}", block.start - other_, block.end - other_);
    }
    const size_t label = labels_.try_emplace(s.flow_label, labels_.size()).first->second;
    return text + fmt::format(" echo {} id {} label {} ttl {} tos {} df {}",
                              s.timestamps.value_or(Timestamps{}).echo, s.ip_id, label, s.ttl,
                              s.traffic_class, s.dont_fragment);
  }

 private:
  Seq own_;
  Seq other_;
  std::map<uint32_t, size_t> labels_;
};

void apply(const Transcript::Event& event, Connection& connection) {
  switch (event.kind) {
    case Kind::kIn:
      return connection.handle_packet(event.packet, event.at);
    case Kind::kWrite:
      return connection.write(event.length, event.at);
    case Kind::kShutdown:
      return connection.shutdown(event.at);
    case Kind::kClose:
      return connection.close(event.at);
    case Kind::kAbort:
      return connection.abort(event.at);
    case Kind::kOut:
    case Kind::kClaim:
      return;
  }
}

std::vector<Sent> replay(const Transcript& transcript, const Habits& habits, uint64_t seed) {
  const auto& events = transcript.events;
  const auto claim = std::ranges::find(events, Kind::kClaim, &Transcript::Event::kind);
  Follower follower(*parse_segment(events[0].packet), events[0].at,
                    *parse_segment(events[1].packet), events[1].at);
  for (const auto& event : std::span(events.begin() + 2, claim)) {
    if (const auto segment = parse_segment(event.packet)) {
      follower.handle_segment(*segment, event.at);
    }
  }
  RecordingHost host;
  host.filled = follower.decoy_bytes().size();
  crypto::Random random(seed);
  Connection connection(std::move(follower), habits, {}, host, random);
  for (const auto& event : std::span(claim, events.end())) {
    host.run(connection, event.at);
    apply(event, connection);
  }
  host.run(connection, events.back().at);
  return std::move(host.sent);
}

Duration stamp_error(const Sent& own, const Transcript::Event& real) {
  const auto stamp = [](ByteView packet) {
    return Seq{parse_segment(packet)->timestamps.value_or(Timestamps{}).value};
  };
  return std::chrono::abs(1ms * (stamp(own.packet) - stamp(real.packet)) - (own.at - real.at));
}

Comparison compare_once(const Transcript& transcript, const std::vector<Sent>& ours) {
  const auto& events = transcript.events;
  const Seq client = parse_segment(events[0].packet)->seq + 1;
  const Seq server = parse_segment(events[1].packet)->seq + 1;
  Printer print_client(client, server);
  Printer print_linux(server, client);
  Printer print_ours(server, client);
  print_linux(events[1].packet);
  print_ours(events[1].packet);

  Comparison result;
  std::vector<std::string> log;
  size_t differs_at = 0;
  bool claimed = false;
  const auto note = [&](Instant at, std::string_view who, const std::string& text) {
    log.push_back(fmt::format("{:9.3f} {:6} {}", (at - events[0].at) / 1.0ms, who, text));
  };
  const auto note_ours = [&](Printer print) {
    differs_at = log.size() + 1;
    for (size_t i = result.matched; i < std::min(result.matched + 4, ours.size()); ++i) {
      note(ours[i].at, "OURS", print(ours[i].packet));
    }
  };
  for (const auto& event : events) {
    claimed |= event.kind == Kind::kClaim;
    if (event.kind == Kind::kIn) {
      note(event.at, "client", print_client(event.packet) + event.state);
    } else if (event.kind != Kind::kOut) {
      constexpr std::array kNames{"", "", "claim", "write", "shutdown", "close", "abort"};
      note(event.at, "",
           fmt::format("{} {}", kNames.at(static_cast<size_t>(event.kind)), event.length));
    } else {
      const std::string text = print_linux(event.packet);
      if (!claimed) {
        print_ours(event.packet);
      }
      if (claimed && result.expected++ == result.matched) {
        const Printer before = print_ours;
        const Sent* own = result.matched < ours.size() ? &ours[result.matched] : nullptr;
        if (own != nullptr && print_ours(own->packet) == text &&
            std::ranges::equal(parse_segment(own->packet)->payload,
                               parse_segment(event.packet)->payload)) {
          if (const Duration lag = own->at - event.at; std::chrono::abs(lag) > result.worst_lag) {
            result.worst_lag = std::chrono::abs(lag);
            result.most_lagged = fmt::format("{:+.3f} ms at {:.3f}: {}", lag / 1.0ms,
                                             (event.at - events[0].at) / 1.0ms, text);
          }
          result.worst_stamp = std::max(result.worst_stamp, stamp_error(*own, event));
          ++result.matched;
        } else {
          note_ours(before);
        }
      }
      note(event.at, "linux", text);
    }
  }
  if (differs_at == 0 && ours.size() > result.expected) {
    note_ours(print_ours);
  }
  if (differs_at != 0) {
    const char* wanted = std::getenv("TCP_CONTEXT");
    const size_t context = wanted != nullptr ? std::stoul(wanted) : 12;
    const auto from = log.begin() + differs_at - std::min(differs_at, context);
    result.difference = fmt::format(
        "{}\n", fmt::join(from, log.begin() + std::min(differs_at + 8, log.size()), "\n"));
  }
  return result;
}

}  // namespace

void Transcript::save(const std::string& path) const {
  Writer writer;
  for (const Event& event : events) {
    writer.u32((event.at - events[0].at) / 1us)
        .u8(static_cast<uint8_t>(event.kind))
        .u32(event.length)
        .prefixed(2, event.packet);
  }
  gzFile file = gzopen(path.c_str(), "wb9");
  gzwrite(file, writer.view().data(), writer.size());
  gzclose(file);
}

Transcript Transcript::load(const std::string& path) {
  Bytes bytes(4 << 20);
  gzFile file = gzopen(path.c_str(), "rb");
  bytes.resize(std::max(gzread(file, bytes.data(), bytes.size()), 0));
  gzclose(file);
  Transcript transcript;
  for (Reader reader(bytes); !reader.empty();) {
    Event& event =
        transcript.events.emplace_back(Event{Instant(reader.u32() * 1us), Kind{reader.u8()}});
    event.length = reader.u32();
    event.packet = to_bytes(reader.prefixed(2));
  }
  return transcript;
}

Comparison compare(const Transcript& transcript, Habits habits, int phases) {
  const auto rank = [](const Comparison& c) {
    return std::tuple(c.difference.empty(), c.matched, -c.worst_lag);
  };
  Comparison best;
  for (int trial = 0; trial < 2 * phases; ++trial) {
    habits.rescales_window = trial % 2 == 0;
    Comparison next = compare_once(transcript, replay(transcript, habits, trial / 2));
    next.rescales_window = habits.rescales_window;
    best = trial == 0 || rank(next) > rank(best) ? next : best;
    if (best.difference.empty() && best.worst_lag < 1500us) {
      break;
    }
  }
  return best;
}

}  // namespace refract::tcp::test
