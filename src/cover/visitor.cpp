#include "cover/visitor.hpp"

#include <map>

#include "cover/http2.hpp"
#include "cover/http_reader.hpp"
#include "cover/request_writer.hpp"
#include "cover/window_updates.hpp"

namespace refract::cover {
namespace {

constexpr Step kWindowUpdate{.size = kWindowUpdateSize};

// What one of the server's steps would bring under HTTP/2.
struct Response {
  uint32_t stream = 0;
  bool ends = false;
};

// By request. Streams are numbered in the order of their heads.
std::map<uint32_t, uint32_t> streams_of(const Visit& visit) {
  std::map<uint32_t, uint32_t> streams;
  for (const Part& part : visit.parts) {
    if (part.kind == Part::Kind::kHead) {
      streams.try_emplace(part.request, 2 * streams.size() + 1);
    }
  }
  return streams;
}

// A step belongs to the request that it waits for, and a pushed one to the first.
std::vector<Response> responses_of(const Visit& visit, std::map<uint32_t, uint32_t> streams) {
  std::vector<Response> responses;
  std::map<uint32_t, size_t> last;
  for (const Step& step : std::span(visit.steps.server).first(visit.ending.server)) {
    const auto cause = std::ranges::equal_range(visit.parts, step.after_peer - 1, {}, &Part::step);
    const uint32_t stream = step.joined && !responses.empty() ? responses.back().stream
                            : cause.empty()                   ? 1
                                                              : streams[cause.back().request];
    last[stream] = responses.size();
    responses.push_back({stream});
  }
  for (const auto& [stream, index] : last) {
    responses[index].ends = true;
  }
  return responses;
}

}  // namespace

struct Visitor::State {
  static constexpr size_t kMostAwaited = 256;
  static constexpr Duration kGrace = 1s;

  Player player;
  // Both are dropped at the relay's proof.
  std::unique_ptr<HttpReader> reader;
  std::unique_ptr<RequestWriter> writer;
  size_t decoy_records = 0;
  // The decoy's milestones that the script's steps have not yet used up.
  int64_t milestones = 0;
  // The same for the content of the relay's records. Below zero, the rest of a step is still owed.
  int64_t content = 0;
  // Those that have been sent whole, and have arrived whole.
  size_t requests = 0;
  size_t responses = 0;
  bool answered = false;
  bool http2 = false;
  // By stream, what is left of a body whose length is known. Zero until its formal end.
  std::map<uint32_t, uint64_t> awaited;
  // The rest only if the visit has window updates.
  std::optional<WindowUpdates> updates;
  std::map<uint32_t, uint32_t> streams;
  // For each of the server's steps. A relay's records do not show it.
  std::vector<Response> scripted;
  // The frame that poll() has returned last.
  Bytes update;

  [[nodiscard]] Instant next_step() const {
    return writer && !writer->may_write(player.position(Side::kClient)) ? kNever
                                                                        : player.next_timer();
  }

  [[nodiscard]] Instant next_update() const {
    const size_t next = player.position(Side::kClient);
    const bool may_send = updates && !player.is_leaving() && next <= player.visit().ending.client &&
                          !(writer && writer->continues_frame(next));
    return may_send ? updates->next_timer() : kNever;
  }

  void open_streams(const Write& write) {
    const Visit& visit = player.visit();
    for (const Step& step : write.steps) {
      const auto index = static_cast<uint32_t>(&step - visit.steps.client.data());
      for (const Part& part : std::ranges::equal_range(visit.parts, index, {}, &Part::step)) {
        if (part.kind == Part::Kind::kHead) {
          updates->open(streams[part.request], write.at);
        }
      }
    }
  }

  // A client that has a whole body goes on without waiting for the stream's formal end.
  unsigned milestones_in(const Piece& piece) {
    if (const auto length = piece.head ? piece.head->content_length() : std::nullopt;
        length > 0 && awaited.size() < kMostAwaited) {
      awaited[piece.stream] = *length;
    }
    const auto body = awaited.find(piece.stream);
    if (body == awaited.end()) {
      return piece.milestones();
    }
    const bool was_whole = body->second == 0;
    body->second -= std::min<uint64_t>(body->second, piece.payload);
    const bool ends = !was_whole && (body->second == 0 || piece.last);
    if (piece.last) {
      awaited.erase(body);
    }
    return piece.milestones() - (piece.last ? 1 : 0) + (ends ? 1 : 0);
  }

  // A real client acknowledges the server's SETTINGS at once. So the script's record that holds
  // them counts as arrived when they have, even if it holds more, up to a response's head.
  [[nodiscard]] bool arrives_with_settings(const Step& step) const {
    return http2 && (step.milestones == 1 || step.milestones == 2) &&
           &step == &*std::ranges::find_if(player.visit().steps.server, &Step::milestones);
  }

  // The real decoy cuts its records as it likes, so the script's count as arrived once it has
  // passed their milestones.
  void catch_up(Instant now) {
    const Visit& visit = player.visit();
    while (player.position(Side::kServer) < visit.ending.server) {
      const Step& step = visit.steps.server[player.position(Side::kServer)];
      if (milestones < (arrives_with_settings(step) ? 1 : step.milestones)) {
        break;
      }
      milestones -= step.milestones;
      player.handle_record(now);
    }
  }

  // The relay may cut its first records otherwise than the script, but not add to their content.
  void count_content(size_t bytes, Instant now) {
    content += static_cast<int64_t>(bytes);
    for (const Step& step :
         std::span(player.visit().steps.server).subspan(player.position(Side::kServer))) {
      const int64_t whole = step.size - static_cast<int64_t>(kRecordFrame);
      if (step.size == 0 || content < (arrives_with_settings(step) ? 1 : whole)) {
        break;
      }
      content -= whole;
      if (const size_t index = player.position(Side::kServer); index < scripted.size()) {
        updates->handle_response(scripted[index].stream, step.bodiless ? 0 : whole,
                                 scripted[index].ends, now);
      }
      player.handle_record(now);
    }
  }
};

Visitor::Visitor(const Profile& profile, Visit visit, crypto::Random& random, Instant start,
                 System system)
    : state_(new State{.player = Player(std::move(visit), Side::kClient, start)}) {
  const Protocol protocol = profile.protocol_of(player().visit().socket);
  state_->http2 = protocol == Protocol::kHttp2;
  state_->reader = HttpReader::make(protocol, Side::kServer);
  state_->writer = RequestWriter::make(profile, state_->player.visit(), random);
  state_->writer->set_system(system);
  if (profile.window_updates && !player().visit().socket) {
    state_->updates.emplace(*profile.window_updates, random);
    state_->streams = streams_of(player().visit());
    state_->scripted = responses_of(player().visit(), state_->streams);
  }
}

Visitor::Visitor(Visitor&&) noexcept = default;
Visitor& Visitor::operator=(Visitor&&) noexcept = default;
Visitor::~Visitor() = default;

void Visitor::handle_decoy_record(ByteView data, Instant now) {
  State& state = *state_;
  const auto pieces = refracted() ? std::nullopt : state.reader->read(data);
  if (!pieces) {
    leave(now);
    return;
  }
  ++state.decoy_records;
  for (const Piece& piece : *pieces) {
    state.milestones += state.milestones_in(piece);
    state.responses += piece.last ? 1 : 0;
    state.answered |= piece.kind != Piece::Kind::kControl;
    if (state.updates) {
      state.updates->handle_response(piece.stream, piece.payload, piece.last, now);
    }
    state.writer->handle(piece);
    const bool answers_otherwise =
        piece.head && piece.head->opens_socket != player().visit().socket;
    if (FrameHeader::of(piece.frame).type == NGHTTP2_GOAWAY ||
        piece.kind == Piece::Kind::kSocketClose || answers_otherwise) {
      leave(now);
    }
  }
  state.catch_up(now);
}

void Visitor::handle_relay_record(size_t size, Instant now) {
  if (!refracted()) {
    state_->player.take_over(state_->decoy_records, now);
    state_->reader.reset();
    state_->writer.reset();
  }
  state_->count_content(size - kRecordFrame, now);
}

void Visitor::handle_close(Instant now) { state_->player.handle_close(now); }

void Visitor::postpone(Instant at) { state_->player.postpone(at); }

void Visitor::leave(Instant now) { state_->player.leave(now); }

Instant Visitor::next_timer() const { return std::min(state_->next_step(), state_->next_update()); }

bool Visitor::is_computing() const {
  // A longer gap is spent waiting.
  constexpr Duration kReaction = 2ms;
  return state_->next_step() != kNever &&
         player().visit().steps.client[player().position(Side::kClient)].gap < kReaction;
}

std::optional<Write> Visitor::poll(Instant now) {
  State& state = *state_;
  const Instant at = next_timer();
  if (at == kNever || at > now) {
    return std::nullopt;
  }
  if (at < state.next_step()) {
    state.update = state.updates->take();
    return Write{{&kWindowUpdate, 1}, at, at};
  }
  const std::optional<Write> write = state.player.poll(now);
  if (state.updates) {
    state.open_streams(*write);
  }
  return write;
}

Instant Visitor::patience_ends() const {
  if (refracted() || state_->responses < state_->requests) {
    return kNever;
  }
  const Instant expected = player().expects_peer_at();
  // A socket's program gets no message, and so may say little. Hundreds of waits would add up.
  return expected == kNever || player().visit().socket ? expected : expected + State::kGrace;
}

void Visitor::handle_timer(Instant now) {
  if (const Instant at = patience_ends(); at != kNever && at <= now) {
    state_->player.stop_waiting(now);
  }
}

Visitor::Content Visitor::content(const Step& step) {
  if (&step == &kWindowUpdate) {
    return {std::move(state_->update)};
  }
  Content made = state_->writer->write(&step - player().visit().steps.client.data());
  state_->requests += made.requests;
  return made;
}

bool Visitor::refracted() const { return state_->writer == nullptr; }

bool Visitor::fell_back() const { return state_->answered && !refracted(); }

size_t Visitor::responses() const { return state_->responses; }

const Player& Visitor::player() const { return state_->player; }

}  // namespace refract::cover
