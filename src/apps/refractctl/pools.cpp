#include "apps/refractctl/pools.hpp"

#include "apps/refractctl/profile_version.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/site_records.hpp"
#include "cover/learn/stocking.hpp"
#include "cover/pool_index.hpp"
#include "io/survey/profile_size.hpp"
#include "io/system/clock.hpp"

namespace refract::ctl {
namespace {

using cover::PoolIndex;

std::optional<std::string> content_of(const io::FleetFiles& files, const Contents& changed,
                                      const std::string& name) {
  return changed.contains(name) ? changed.at(name) : files.read(name);
}

// A damaged one must hold up no other change. Its batches can be recorded again.
PoolIndex index_of(const io::FleetFiles& files, const Contents& changed, std::string_view host) {
  const std::string name = PoolIndex::file_of(host);
  const auto text = content_of(files, changed, name);
  try {
    return PoolIndex::parse(text.value_or(""));
  } catch (const Error& error) {
    fmt::print(stderr, "warning: {}: {}, so the pool counts as empty.\n", name, error.what());
    return {};
  }
}

// By host, the text of each index in which a batch waits.
std::map<std::string, std::string> waiting_pools(const io::FleetFiles& files,
                                                 const Change& change) {
  std::map<std::string, std::string> pools;
  for (const config::Decoy& decoy : change.fleet.decoys) {
    if (const PoolIndex index = index_of(files, change.files, decoy.name); index.has_waiting()) {
      pools[decoy.name] = index.text();
    }
  }
  return pools;
}

// The others leave the new batches' flows plain, and their orphans to these.
void require_half_of_relays(const io::FleetFiles& files) {
  const FolderLock lock(files);
  const config::Fleet fleet = files.fleet();
  std::vector<config::Node> serving(fleet.relays.begin(), fleet.relays.end());
  std::erase_if(serving, [](const config::Node& relay) { return relay.draining; });
  const size_t current =
      std::ranges::count(visit(files, serving), read_state(files).id, &Holding::state);
  if (2 * current < serving.size()) {
    throw Error("only {} of {} relays are up to date, and a new batch waits until half have it",
                current, serving.size());
  }
}

// Relays leave a damaged one out by themselves.
bool is_unsuited(std::string_view batch, const tls::Persona& persona) try {
  return flaw_of(cover::Profile::parse(as_bytes(batch)), persona).has_value();
} catch (const Error&) {
  return false;
}

}  // namespace

std::vector<std::string> pool_files(const io::FleetFiles& files, const Contents& changed,
                                    std::string_view host) {
  std::vector<std::string> names{PoolIndex::file_of(host)};
  std::ranges::transform(
      index_of(files, changed, host).batches(), std::back_inserter(names),
      [&](const PoolIndex::Batch& batch) { return PoolIndex::file_of(host, batch.slot); });
  return names;
}

const config::Decoy& listed_decoy(const config::Fleet& fleet, std::string_view host) {
  const config::Decoy* decoy = fleet.find_decoy(host);
  if (decoy == nullptr || decoy->unlisted || decoy->opted_out) {
    throw Error("{} {}", host,
                decoy != nullptr && decoy->opted_out ? "has opted out" : "is not listed");
  }
  return *decoy;
}

void add_batch(const io::FleetFiles& files, Change& change, cover::Profile batch) {
  const config::Decoy& decoy = listed_decoy(change.fleet, batch.host);
  const auto listed = cover::Profile::parse(as_bytes(io::read_file(files.resolve(decoy.profile))));
  if (batch.protocol != listed.protocol) {
    throw Error("{} speaks another version of HTTP than its profile; list it anew", decoy.name);
  }
  if (const auto flaw = flaw_of(batch, tls::load_persona(persona_of(files, change.fleet)))) {
    throw Error("the batch does not suit {}: {}", decoy.name, *flaw);
  }
  const auto record = parse_record(read_record(files, change.state, decoy.name));
  const bool may_post = !change.state.refusals.stands(No::kConsent, decoy.name) &&
                        (!holds_only_get(listed) || (record && record->consent.posts));
  if (!may_post && !holds_only_get(batch)) {
    throw Error("{} has not consented to requests other than GET, which the batch holds",
                decoy.name);
  }
  require_readable(files, change.fleet, batch.version, "the batch");
  batch.habits = listed.habits;
  batch.limits = listed.limits;
  if (!listed.stock.shelves.empty()) {
    cover::stock_up(batch, cover::inventory_of(listed));
  }
  const Bytes stored = io::store_surveyed(batch);
  PoolIndex index = index_of(files, change.files, decoy.name);
  for (const PoolIndex::Batch& held : index.batches()) {
    if (content_of(files, change.files, PoolIndex::file_of(decoy.name, held.slot)) ==
        as_text(stored)) {
      if (held.state == PoolIndex::State::kWaiting ||
          (held.state == PoolIndex::State::kOpen && change.is_unfinished(files))) {
        return;
      }
      throw Error("the pool of {} has that batch already", decoy.name);
    }
  }
  const auto slot = index.add(io::wall_now());
  if (!slot) {
    throw Error("users may still be playing all {} batches of {}; try again in an hour",
                PoolIndex::kSlots, decoy.name);
  }
  change.files[PoolIndex::file_of(decoy.name, *slot)] = as_text(stored);
  change.files[PoolIndex::file_of(decoy.name)] = index.text();
}

void close_stale_batches(const io::FleetFiles& files, const config::Fleet& fleet,
                         const std::set<std::string>& relearned, const std::set<std::string>& known,
                         std::set<std::string>& sound, Contents& changed) {
  const std::string persona_text = persona_of(files, fleet);
  const tls::Persona persona = tls::load_persona(persona_text);
  const auto stays = [&](const config::Decoy& decoy, const std::string& name) {
    if (relearned.contains(decoy.name) && !changed.contains(name)) {
      return false;
    }
    const std::string stored = content_of(files, changed, name).value_or("");
    const std::string mark = mark_of(stored, decoy, persona_text);
    if (!known.contains(mark) && is_unsuited(stored, persona)) {
      return false;
    }
    sound.insert(mark);
    return true;
  };
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& decoy : *list) {
      PoolIndex index = index_of(files, changed, decoy.name);
      for (const PoolIndex::Batch& batch : index.batches()) {
        if (batch.state != PoolIndex::State::kClosed &&
            !stays(decoy, PoolIndex::file_of(decoy.name, batch.slot))) {
          // Dated before the listed profile, so that relays replace the shares that users hold.
          index.close(batch.slot, WallTime(1s * (std::max(decoy.learned, 1U) - 1)));
          changed[PoolIndex::file_of(decoy.name)] = index.text();
        }
      }
    }
  }
}

bool roll_pools(const io::FleetFiles& files, const Edit& edit) {
  std::map<std::string, std::string> sent;
  if (!try_change(files, [&](Change& change) {
        edit(change);
        sent = waiting_pools(files, change);
      })) {
    require_half_of_relays(files);
    if (sent.empty()) {
      return false;
    }
  }
  return sent.empty() || try_change(files, [&](Change& change) {
           for (const auto& [host, text] : waiting_pools(files, change)) {
             // Another command may have added one meanwhile, which not every node has.
             if (sent[host] == text) {
               PoolIndex index = PoolIndex::parse(text);
               index.open(io::wall_now());
               change.files[PoolIndex::file_of(host)] = index.text();
             }
           }
         });
}

}  // namespace refract::ctl
