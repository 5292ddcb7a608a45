#include "relay/catalogue.hpp"

#include <utility>

#include "cover/sample.hpp"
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
      starter(cover::as_relays_play(stored_starter, whole)),
      summary(cover::summarise(whole, kSummaryDraws)),
      shares(cover::shares_of_listed(whole)) {}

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
    profiles_.try_emplace(each->id, script, each);
  }
  for (const cover::Share& share : script->shares) {
    plays({script, &share});
  }
  if (const Decoy* decoy = named(script->whole.host); decoy != nullptr && decoy->is_in_bundle) {
    play_samples(*script, earlier);
  }
  return script;
}

void Catalogue::play_samples(const Script& script, const Catalogue* earlier) {
  auto& all = sampled_[&script];
  if (earlier != nullptr && earlier->sampled_.contains(&script)) {
    all = earlier->sampled_.at(&script);
  } else if (!all) {
    std::vector<cover::Profile> parsed;
    for (const Bytes& stored : cover::samples_of(script.whole)) {
      parsed.push_back(cover::Profile::parse(stored));
    }
    all = std::make_shared<const std::vector<cover::Profile>>(std::move(parsed));
  }
  for (const cover::Profile& sample : *all) {
    samples_.try_emplace(sample.id, all, &sample);
  }
}

// Shares are many and keep changing, so one may have another's id by chance. It is then not dealt.
bool Catalogue::plays(const std::shared_ptr<const cover::Share>& share) {
  return !profiles_.contains(share->profile.id) &&
         shares_.try_emplace(share->profile.id, share).first->second == share;
}

void Catalogue::add_decoy(const config::Decoy& decoy, Bytes stored_profile,
                          const Catalogue* earlier) {
  const size_t index = decoys_.size();
  const Decoy* old = earlier != nullptr ? earlier->named(decoy.name) : nullptr;
  decoys_.push_back({decoy, add_profile(std::move(stored_profile), earlier),
                     old != nullptr ? old->use : std::make_shared<Use>()});
  Decoy& added = decoys_.back();
  for (const cover::Profile* each : {&added.script->whole, &added.script->starter}) {
    if (const auto held = profile(each->id); held->host != each->host) {
      throw Error("by chance it has the id of a profile of {}; learn it again", held->host);
    }
  }
  added.dealer = std::make_shared<cover::Dealer>(place_, old != nullptr ? old->dealer->turn() : 0);
  added.current = {added.script->whole.id};
  for (const cover::Share& each : added.script->shares) {
    if (const std::shared_ptr<const cover::Share> share(added.script, &each); plays(share)) {
      added.current.push_back(each.profile.id);
      added.dealer->add({cover::ShareKind::kLasting, share});
    }
  }
  by_name_[decoy.name] = index;
  for (const IpAddress& address : decoy.addresses) {
    // A flow is admitted before its site is known, so the lowest limit holds for a shared address.
    size_t& known = by_address_.try_emplace({address, decoy.port}, index).first->second;
    known = decoy.max_flows < decoys_[known].listed.max_flows ? index : known;
  }
  added.is_in_bundle = bundle_.takes(added.script->stored_starter);
  if (added.is_in_bundle) {
    play_samples(*added.script, earlier);
  } else {
    const crypto::Key place = crypto::hash(as_bytes(decoy.name));
    ring_[Reader(place).u64()] = listing_of(decoys_.back());
  }
}

std::vector<std::string> Catalogue::add_pool(std::string_view name, const std::vector<Batch>& pool,
                                             const Catalogue* earlier) {
  Decoy& decoy = decoys_[by_name_.at(std::string(name))];
  std::vector<std::string> faults;
  for (const Batch& given : pool) {
    last_round_ = std::max(last_round_, given.listed.since);
    try {
      const auto batch = load(given, earlier);
      if (const std::string& host = batch->shares().front().profile.host;
          host != decoy.script->whole.host) {
        throw Error("it was learned from {}", host);
      }
      // A site is learned anew because it has changed.
      const bool is_current = given.listed.since >= WallTime(1s * decoy.listed.learned);
      const bool is_dealt = is_current && given.listed.state == cover::PoolIndex::State::kOpen;
      for (const cover::Share& each : batch->shares()) {
        if (const std::shared_ptr<const cover::Share> share(batch, &each); plays(share)) {
          if (is_current) {
            decoy.current.push_back(each.profile.id);
          }
          if (is_dealt) {
            decoy.dealer->add({cover::ShareKind::kPlayed, share});
          }
        }
      }
      if (is_dealt) {
        decoy.dealer->add_unplayed(batch);
      }
    } catch (const Error& error) {
      faults.push_back(
          fmt::format("{}: {}", cover::PoolIndex::file_of(name, given.listed.slot), error.what()));
    }
  }
  return faults;
}

std::shared_ptr<cover::Dealer::Batch> Catalogue::load(const Batch& given,
                                                      const Catalogue* earlier) {
  const crypto::Key hash = crypto::hash(given.stored);
  for (const Catalogue* holder : {&std::as_const(*this), earlier}) {
    if (holder != nullptr && holder->batches_.contains(hash)) {
      const auto known = holder->batches_.at(hash);
      return batches_[hash] = known;
    }
  }
  // One that is open already may have been dealt by this relay's last run.
  const bool is_unplayed = given.listed.state == cover::PoolIndex::State::kWaiting;
  const auto made = std::make_shared<cover::Dealer::Batch>(
      cover::Profile::parse(given.stored), is_unplayed ? std::optional(place_) : std::nullopt);
  return batches_[hash] = made;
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
  if (const auto found = profiles_.find(id); found != profiles_.end()) {
    return found->second;
  }
  if (const auto found = shares_.find(id); found != shares_.end()) {
    return {found->second, &found->second->profile};
  }
  const auto sample = samples_.find(id);
  return sample == samples_.end() ? nullptr : sample->second;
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
