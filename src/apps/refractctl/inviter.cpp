#include "apps/refractctl/inviter.hpp"

#include <functional>

#include "client/decoys/deck.hpp"
#include "config/catalogue.hpp"
#include "config/invitation.hpp"
#include "cover/sample.hpp"

namespace refract::ctl {
namespace {

// For a draw of samples that leaves the link short.
constexpr int kTries = 16;

// Whether a client with only these visits soon gets others. A visit of one request has no room in
// which to ask for them.
bool leads_on(const Bytes& stored) {
  constexpr float kLeastUp = 200, kLeastDown = 2000;
  constexpr int kDraws = 8;
  const auto profile = std::make_shared<const cover::Profile>(cover::Profile::parse(stored));
  crypto::Random random(profile->id);
  float up = 0;
  float down = 0;
  for (int count = 0; count < kDraws; ++count) {
    const client::Card card(profile, cover::Seed::fresh(*profile, false, random), {80ms});
    up += client::total(card.forecast.up) / kDraws;
    down += client::total(card.forecast.down) / kDraws;
  }
  return up >= kLeastUp && down >= kLeastDown;
}

}  // namespace

Inviter::Inviter(config::Bundle bundle, const crypto::Key& signing_key, Settings settings)
    : blank_(std::move(bundle)), signing_key_(signing_key), settings_(settings) {
  --blank_.serial;
  blank_.expires = std::min(blank_.expires, settings.expires);
  blank_.decoys.clear();
  blank_.opt_outs.clear();
}

void Inviter::add(const config::Bundle::Decoy& decoy, const cover::Profile& profile) {
  // A counted site's starter draws from all its files, and samples would repeat far more.
  const bool needs_starter = settings_.is_for_many || !profile.stock.shelves.empty();
  const std::vector<Bytes> all =
      needs_starter ? std::vector<Bytes>{decoy.profile} : cover::samples_of(profile);
  Choice choice{{decoy.name, config::few_of(decoy.addresses), decoy.port}};
  std::ranges::copy_if(all, std::back_inserter(choice.profiles), leads_on);
  choice.is_last_resort = 4 * choice.profiles.size() < 3 * all.size();
  std::ranges::sort(choice.profiles, {}, &Bytes::size);
  if (!choice.profiles.empty()) {
    choices_.push_back(std::move(choice));
  }
}

template <typename Pick>
std::string Inviter::sign(std::span<const Choice> named, Pick pick) const {
  config::Bundle invitation = blank_;
  for (const Choice& choice : named) {
    invitation.decoys.push_back(choice.decoy);
    invitation.decoys.back().profile = cover::without_packing(pick(choice));
  }
  return config::sign_invitation(invitation, signing_key_);
}

// Keeps the best few, and each further one for as long as the heaviest together are short.
void Inviter::narrow_choices() {
  std::ranges::sort(choices_, {}, [](const Choice& choice) {
    return std::pair(choice.is_last_resort, choice.typical().size());
  });
  size_t& named = settings_.decoys = std::min(settings_.decoys, choices_.size());
  const auto size_up_to = [&](size_t end) {
    return sign(std::span(choices_).subspan(end - named, named), std::mem_fn(&Choice::typical))
        .size();
  };
  const auto is_short_up_to = [&](size_t end) { return size_up_to(end) <= kShortLink; };
  const size_t wanted = named;
  while (named > 1 && size_up_to(named) > config::kMaxInvitationText) {
    --named;
  }
  if (named < wanted) {
    fmt::print(stderr, "warning: a link has room for only {} of the decoys.\n", named);
  }
  can_be_short_ = is_short_up_to(named);
  size_t kept = named;
  while (kept < choices_.size() && !choices_[kept].is_last_resort && is_short_up_to(kept + 1)) {
    ++kept;
  }
  choices_.resize(kept);
}

std::string Inviter::invite(crypto::Random& random) {
  if (choices_.empty()) {
    throw Error(
        "no decoy of the bundle has visits with room to ask for it, so none can be named. List a "
        "site with pages, and run `refractctl bundle`");
  }
  if (!can_be_short_) {
    narrow_choices();
  }
  const auto draw = [&] {
    std::ranges::shuffle(choices_, random);
    return sign(std::span(choices_).first(settings_.decoys), [&](const Choice& each) {
      return each.profiles[random.below(each.profiles.size())];
    });
  };
  std::string link = draw();
  for (int tries = 1; *can_be_short_ && link.size() > kShortLink && tries < kTries; ++tries) {
    link = draw();
  }
  if (link.size() > config::kMaxInvitationText) {
    throw Error(
        "the link would have {} characters, and clients take {}. Name fewer --decoys, or give "
        "users the bundle",
        link.size(), config::kMaxInvitationText);
  }
  return link;
}

}  // namespace refract::ctl
