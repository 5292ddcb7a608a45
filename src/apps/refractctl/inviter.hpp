#pragma once

#include "config/bundle.hpp"
#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::ctl {

// Makes invitations that stand for one bundle. Each names a few of its decoys, drawn from those
// that leave a link short, so that newcomers spread out and no one link names them all.
class Inviter {
 public:
  // One message of Telegram's. A QR code holds 4,296 characters.
  static constexpr size_t kShortLink = 4096;

  struct Settings {
    size_t decoys = 3;
    // It holds whole starters, and not samples.
    bool is_for_many = false;
    WallTime expires;
  };

  Inviter(config::Bundle bundle, const crypto::Key& signing_key, Settings settings);

  // One of the bundle's decoys, and its whole profile.
  void add(const config::Bundle::Decoy& decoy, const cover::Profile& profile);
  // Throws Error if there is no decoy, or if no client would take so long a link.
  std::string invite(crypto::Random& random);

 private:
  struct Choice {
    config::Bundle::Decoy decoy;
    // In the order of their sizes.
    std::vector<Bytes> profiles;
    // Many of its samples are left out for want of room, so the rest are not like its visitors.
    bool is_last_resort = false;

    [[nodiscard]] const Bytes& typical() const { return profiles[profiles.size() / 2]; }
  };

  template <typename Pick>
  std::string sign(std::span<const Choice> named, Pick pick) const;
  void narrow_choices();

  config::Bundle blank_;
  crypto::Key signing_key_;
  Settings settings_;
  std::vector<Choice> choices_;
  // A typical link is short. Nothing until the choices have been narrowed.
  std::optional<bool> can_be_short_;
};

}  // namespace refract::ctl
