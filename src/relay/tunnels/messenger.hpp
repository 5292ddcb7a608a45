#pragma once

#include "relay/context.hpp"
#include "tunnel/tunnel.hpp"

namespace refract::relay {

// Writes a tunnel's control messages: the news of its seat, and the tokens, profiles, listings and
// bundle that its client asks for.
//
// They share one ordered stream, which a client on a small seat reads at a few kilobytes a second.
// So a long message goes only behind the news of a seat that has room for it. Otherwise the news of
// the turn that could carry it would wait behind it.
class Messenger {
 public:
  Messenger(Context& context, tunnel::Tunnel& tunnel, Seats::Holder& holder)
      : context_(context), tunnel_(tunnel), holder_(holder) {}

  void note_flow() {
    ++shares_.flows;
    follow_catalogue();
  }
  // If it has changed.
  void tell_seat();
  void send_away() { owe({tunnel::MessageType::kGoAway}); }
  void answer(const tunnel::Message& message, Instant now);
  // If the client lacks the newest.
  void offer_bundle();

  // The most streams that the client opens. Nothing until it has said.
  [[nodiscard]] std::optional<size_t> clients_places() const { return clients_places_; }
  // Its client holds a stream back for want of a place, and none has been freed for that yet.
  [[nodiscard]] bool wants_place() const { return places_wanted_ > 0; }
  void note_freed_place() { places_wanted_ -= wants_place() ? 1 : 0; }
  [[nodiscard]] bool owes_any() const { return !owed_.empty(); }
  void send_owed();

 private:
  struct Owed {
    tunnel::MessageType type;
    ByteView body;
    std::shared_ptr<const void> keeps_body;
    // It goes before the body.
    Bytes preface;
  };

  // What the client has of the catalogue, or is owed.
  struct Part {
    uint64_t place = 0;
    uint64_t digest = 0;
    std::weak_ptr<const Settings> checked;
  };

  void offer_catalogue(Part& held);
  void follow_catalogue();
  void tell_places();
  void check_shares(Reader& request);
  void deal_share(const Catalogue::Decoy* decoy);
  void owe(Owed message);
  Bytes issue_tokens();

  Context& context_;
  tunnel::Tunnel& tunnel_;
  Seats::Holder& holder_;
  // At most one of each kind, and a few profiles.
  std::vector<Owed> owed_;
  // Empty if the client has asked since.
  std::optional<tunnel::Seat::Size> told_seat_ = tunnel::Seat::Size::kLarge;
  cover::Dealer::Account shares_;
  // Of the newest bundle that the client has or is owed. Until it has asked, it gets none.
  uint64_t bundle_serial_ = UINT64_MAX;
  // How much it has of a newer one.
  tunnel::BundleMark bundle_mark_;
  std::optional<Part> part_;
  std::optional<size_t> clients_places_;
  size_t told_places_ = 0;
  size_t places_wanted_ = 0;
};

}  // namespace refract::relay
