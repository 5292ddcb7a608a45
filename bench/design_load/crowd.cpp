#include "design_load/crowd.hpp"

#include "web/dice.hpp"

namespace refract::design_load {
namespace {

constexpr Duration kSweepInterval = 1s;

tcp::Segment segment_in(ByteView packet) {
  return tcp::parse_segment(packet, tcp::Checksums::kIgnore).value();
}

}  // namespace

Crowd::Crowd(const sim::Station& station, const crowd::Memory& memory, Network& network,
             uint64_t seed, Duration patience)
    : memory_(memory),
      network_(network),
      seed_(seed),
      patience_(patience),
      number_(network.nodes.size() + network.crowds.size()),
      decoys_(station, timeline_, ~(seed << 32 | number_), [this](const tcp::Segment& segment) {
        send(Wire::kDecoysSide,
             {now() + network_.delay_to(segment.source.address), to_packet(segment)});
      }) {
  network.crowds.push_back(this);
  sweep();
}

void Crowd::join(unsigned user, Instant time) {
  timeline_.at(time, [this, user] {
    users_.try_emplace(user, memory_, timeline_, seed_,
                       sim::user_address(user, network_.group_of(user)),
                       [this](tape::Packet packet) {
                         wire_bytes_ += packet.bytes.size();
                         send(Wire::kUsersSide, std::move(packet));
                       });
  });
}

void Crowd::load(const Order& order) {
  timeline_.at(order.start, [this, order] {
    Loading& loading = loading_[order.page];
    web::Plan page = crowd::numbered_page(seed_, order.page);
    loading.result = {.order = order, .least = least_time(users_.at(order.user), page)};
    loading.load.emplace(
        std::move(page), std::bind_front(&tape::User::dial, &users_.at(order.user)),
        crowd::Load::Names::kLookedUpByProxy, std::bind_front(&Crowd::end, this, order.page));
    loading.load->passed_mark = [this, &loading] { loading.result.marks.push_back(now()); };
    timeline_.after(patience_, [this, page = order.page] { end(page, "timed out"); });
  });
}

void Crowd::chat(unsigned user, Instant start) {
  timeline_.at(start, [this, user] {
    chats_.emplace_back(timeline_, std::bind_front(&tape::User::dial, &users_.at(user)), 5s,
                        patience_,
                        [this, user](const char* kind, Instant said, std::string_view error) {
                          Result& result = results_.emplace_back();
                          result.order = {user, user, said, kind};
                          result.end = now();
                          result.error = error;
                        });
  });
}

void Crowd::note_waits(Duration step) {
  for (auto& [page, loading] : loading_) {
    loading.result.waits.add(wait_of(users_.at(loading.result.order.user), network_, now()), step);
  }
}

void Crowd::end(uint64_t page, std::string_view error) {
  const auto found = loading_.find(page);
  if (found != loading_.end() && !std::exchange(found->second.has_ended, true)) {
    Result& result = results_.emplace_back(found->second.result);
    result.end = now();
    result.bytes = found->second.load->bytes();
    result.error = error;
    if (Order next = result.order; next.has_sequel) {
      ++next.page;
      next.start = now() + web::Dice(seed_ ^ next.page).seconds(1, 7);
      load(next);
    }
  }
}

void Crowd::expect(Letter letter) {
  if (letter.wire == Wire::kDecoysSide) {
    return timeline_.at(letter.time, [this, bytes = std::move(letter.bytes)] {
      decoys_.handle(segment_in(bytes));
    });
  }
  const tcp::Segment segment = segment_in(letter.bytes);
  decoys_.note_passed_to_user(segment);
  wire_bytes_ += letter.bytes.size();
  users_.at(sim::number_of(segment.destination.address))
      .receive({letter.time, std::move(letter.bytes)});
}

void Crowd::send(Wire from, tape::Packet packet) {
  tcp::Segment segment = segment_in(packet.bytes);
  if (from == Wire::kDecoysSide) {
    std::swap(segment.source, segment.destination);
  }
  network_.tap_between(segment.source.address, segment.destination.address, from)
      .post({packet.arrives, number_, from, std::move(packet.bytes)});
}

void Crowd::sweep() {
  for (auto& [number, user] : users_) {
    user.forget_flows_ended_by(now() - kSweepInterval);
  }
  decoys_.forget_flows_ended_by(now() - kSweepInterval);
  std::erase_if(loading_, [](const auto& each) { return each.second.has_ended; });
  timeline_.after(kSweepInterval, [this] { sweep(); });
}

}  // namespace refract::design_load
