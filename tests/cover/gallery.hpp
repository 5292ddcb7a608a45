#pragma once

// Made-up visits to a site whose page loads several objects at once.

#include <set>

#include "cover/learn/learner.hpp"
#include "crypto/random.hpp"
#include "wire/error.hpp"

namespace refract::cover {

inline constexpr size_t kHead = 100;
inline constexpr size_t kObjects = 6;

struct Gallery {
  bool has_own_objects = false;
  bool flushes_heads = false;
  // They have 12,000 bytes and more.
  size_t pages = 1;

  // A page, and then its objects at once. A path is its body's size.
  [[nodiscard]] Transcript visit(crypto::Random& random) const {
    Transcript made{.client_random = random.bytes<32>(), .protocol = Protocol::kHttp2};
    Instant now;
    const auto send = [&](Side side, std::vector<Piece> pieces) {
      Event event{.action = pieces.empty() ? Action::kClose : Action::kRecord,
                  .pieces = std::move(pieces),
                  .sent = {now += 50us, static_cast<uint32_t>(made.events[other(side)].size())},
                  .arrived = now};
      for (const Piece& piece : event.pieces) {
        event.size = std::max<size_t>(event.size, kRecordFrame) + piece.size;
      }
      made.events[side].push_back(event);
    };
    const auto fetch = [&](const std::set<size_t>& bodies, uint32_t first) {
      for (uint32_t stream = first; const size_t body : bodies) {
        const Head request{.method = "GET",
                           .target = fmt::format("/{}", body),
                           .cookie_size = first == 1 ? 300U : 1U};
        send(Side::kClient, {{Piece::Kind::kHead, stream++,
                              30 + request.target.size() + request.cookie_size, 0, true, request}});
      }
      for (uint32_t stream = first; const size_t body : bodies) {
        std::vector<Piece> pieces{{Piece::Kind::kHead, stream, kHead, 0, false,
                                   Head{.status = 200, .fields = {{"etag", "1"}}}}};
        if (flushes_heads) {
          send(Side::kServer, std::exchange(pieces, {}));
        }
        pieces.push_back({Piece::Kind::kBody, stream++, body, body, true});
        send(Side::kServer, pieces);
      }
    };
    const size_t page = pages == 1 ? 0 : random.below(pages);
    std::set<size_t> objects{50};
    while (objects.size() < kObjects) {
      objects.insert(100 +
                     (has_own_objects ? kObjects * page + objects.size() : random.below(10'000)));
    }
    fetch({12'000 + page}, 1);
    fetch(objects, 2);
    send(Side::kClient, {});
    send(Side::kServer, {});
    return made;
  }

  [[nodiscard]] Profile learn() const {
    crypto::Random random(1);
    Dissector::Result capture;
    std::generate_n(std::back_inserter(capture.transcripts), 40, [&] { return visit(random); });
    Learner learner("decoy.example");
    learner.add(std::move(capture));
    return Profile::parse(std::move(learner).finish().profile);
  }
};

}  // namespace refract::cover
