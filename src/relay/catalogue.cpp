#include "relay/catalogue.hpp"

#include "crypto/key.hpp"
#include "wire/error.hpp"

namespace refract::relay {
namespace {

constexpr uint32_t kSummaryDraws = 64;

config::Listing listing_of(const Catalogue::Decoy& decoy) {
  const auto clamp = [](uint64_t value) {
    return static_cast<uint32_t>(std::min<uint64_t>(value, UINT32_MAX));
  };
  const cover::Summary& mean = decoy.script->summary;
  return {.name = decoy.listed.name,
          .port = decoy.listed.port,
          .addresses = config::few_of(decoy.listed.addresses),
          .profile = decoy.script->whole.id,
          .up = clamp(mean.bytes.client),
          .down = clamp(mean.bytes.server),
          .milliseconds = clamp(mean.duration / 1ms),
          .turns = mean.requests};
}

}  // namespace

Catalogue::Script::Script(Bytes bytes)
    : stored(std::move(bytes)),
      whole(cover::Profile::parse(stored)),
      stored_starter(cover::starter_profile(whole)),
      starter(cover::Profile::parse(stored_starter)),
      summary(cover::summarise(whole, kSummaryDraws)) {}

std::shared_ptr<const Catalogue::Script> Catalogue::add_profile(Bytes stored,
                                                                const Catalogue* earlier) {
  const crypto::Key hash = crypto::hash(stored);
  std::shared_ptr<const Script>& script = scripts_[hash];
  if (earlier != nullptr && earlier->scripts_.contains(hash)) {
    script = earlier->scripts_.at(hash);
  } else if (!script) {
    script = std::make_shared<const Script>(std::move(stored));
  }
  for (const cover::Profile* each : {&script->whole, &script->starter}) {
    const auto& held = profiles_.try_emplace(each->id, script, each).first->second;
    if (held->host != each->host) {
      throw Error("by chance it has the id of a profile of {}; learn it again", held->host);
    }
  }
  return script;
}

void Catalogue::add_decoy(const config::Decoy& decoy, Bytes stored_profile,
                          const Catalogue* earlier) {
  const size_t index = decoys_.size();
  const Decoy* old = earlier != nullptr ? earlier->named(decoy.name) : nullptr;
  decoys_.push_back({decoy, add_profile(std::move(stored_profile), earlier),
                     old != nullptr ? old->use : std::make_shared<Use>()});
  by_name_[decoy.name] = index;
  for (const IpAddress& address : decoy.addresses) {
    // A flow is admitted before its site is known, so the lowest limit holds for a shared address.
    size_t& known = by_address_.try_emplace({address, decoy.port}, index).first->second;
    known = decoy.max_flows < decoys_[known].listed.max_flows ? index : known;
  }
  if (index >= config::kMaxStarters) {
    const crypto::Key place = crypto::hash(as_bytes(decoy.name));
    ring_[Reader(place).u64()] = listing_of(decoys_.back());
  }
}

const Catalogue::Decoy* Catalogue::at(const Endpoint& endpoint) const {
  const auto found = by_address_.find(endpoint);
  return found == by_address_.end() ? nullptr : &decoys_[found->second];
}

const Catalogue::Decoy* Catalogue::named(std::string_view name) const {
  const auto found = by_name_.find(std::string(name));
  return found == by_name_.end() ? nullptr : &decoys_[found->second];
}

std::shared_ptr<const cover::Profile> Catalogue::profile(uint32_t id) const {
  const auto found = profiles_.find(id);
  return found == profiles_.end() ? nullptr : found->second;
}

tcp::Habits Catalogue::habits_for(const cover::Profile& profile) const {
  const Decoy* decoy = named(profile.host);
  const tcp::Habits& newest = decoy != nullptr ? decoy->script->whole.habits : profile.habits;
  return newest.control == profile.habits.control ? profile.habits : newest;
}

Bytes Catalogue::part(uint64_t place) const {
  Bytes body;
  auto next = ring_.lower_bound(place);
  for (size_t left = std::min<size_t>(ring_.size(), config::kMaxListings); left > 0;
       --left, ++next) {
    next = next == ring_.end() ? ring_.begin() : next;
    append(body, config::write_listings({&next->second, 1}));
  }
  return body;
}

}  // namespace refract::relay
