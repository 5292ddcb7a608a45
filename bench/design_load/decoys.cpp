#include "design_load/decoys.hpp"

#include "sim/world/page_server.hpp"

namespace refract::design_load {

struct Decoys::Visit {
  Visit(Decoys& decoys, const tcp::Segment& syn)
      : isn(syn.seq + 1'000'000),
        socket(decoys.timeline_, syn.destination, syn.source, isn, decoys.output_),
        server(decoys.station_.sites.at(sim::number_of(syn.destination.address)), decoys.random_) {
    socket.on.ended = [this] { socket.close(); };
    socket.on.data = [this](ByteView bytes) {
      const bool is_sound = server.read(bytes) && !server.failed();
      const Bytes answer = server.take_output();
      append(said, answer);
      socket.write(answer);
      if (!is_sound) {
        socket.close();
      }
    };
  }

  [[nodiscard]] bool has_leaked() const { return heard_until > relay_from; }

  tcp::Seq isn;
  sim::Socket socket;
  sim::PageServer server;
  Bytes said;
  // Places in the stream to the user.
  size_t heard_until = 0;
  size_t relay_from = SIZE_MAX;
};

Decoys::Decoys(const sim::Station& station, sim::Timeline& timeline, uint64_t seed,
               sim::Socket::Output output)
    : station_(station), timeline_(timeline), random_(seed), output_(std::move(output)) {}

Decoys::~Decoys() = default;

void Decoys::handle(const tcp::Segment& segment) {
  const FlowKey key{segment.source, segment.destination};
  auto visit = visits_.find(key);
  if (visit == visits_.end() && segment.flags == tcp::kSyn) {
    ++flows_;
    visit = visits_.emplace(key, std::make_unique<Visit>(*this, segment)).first;
  }
  if (visit != visits_.end() && !visit->second->socket.gone()) {
    visit->second->socket.handle(segment);
  } else if (const auto refusal = sim::refusal_of(segment)) {
    output_(*refusal);
  }
}

void Decoys::note_passed_to_user(const tcp::Segment& segment) {
  // Fewer could be a relay's that agree by chance.
  constexpr size_t kFewestBytes = 12;
  const auto found = visits_.find({segment.destination, segment.source});
  if (found == visits_.end() || segment.payload.size() < kFewestBytes) {
    return;
  }
  Visit& visit = *found->second;
  const bool had_leaked = visit.has_leaked();
  const size_t at = segment.seq - visit.isn - 1;
  const ByteView said = ByteView(visit.said).subspan(std::min(at, visit.said.size()));
  const size_t same = std::ranges::mismatch(said, segment.payload).in1 - said.begin();
  if (same == segment.payload.size()) {
    visit.heard_until = std::max(visit.heard_until, at + same);
  } else {
    visit.relay_from = std::min(visit.relay_from, at + same);
  }
  leaks_ += visit.has_leaked() && !had_leaked ? 1 : 0;
}

void Decoys::forget_flows_ended_by(Instant time) {
  std::erase_if(visits_, [&](const auto& each) { return each.second->socket.over_at() <= time; });
}

}  // namespace refract::design_load
