#include "apps/refractctl/publish.hpp"

#include <set>

#include "apps/refractctl/new_profiles.hpp"
#include "config/catalogue.hpp"
#include "cover/manner.hpp"
#include "io/system/clock.hpp"
#include "tls/trust_store.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

// One of a decoy's profiles, as it is stored.
struct Stored {
  io::Path path;
  std::string content;
};

Stored read_profile(const io::FleetFiles& files, const config::Decoy& decoy,
                    const std::string& name) {
  if (!io::FleetFiles::inside(name)) {
    throw Error("the profile of {} must lie in the fleet file's folder, or below it", decoy.name);
  }
  return {files.resolve(name), io::read_file(files.resolve(name))};
}

cover::Profile parse_profile(const Stored& stored, const config::Decoy& decoy) try {
  cover::Profile profile = cover::Profile::parse(as_bytes(stored.content));
  if (profile.host != decoy.name) {
    throw Error("it was learned from {}, not from {}", profile.host, decoy.name);
  }
  return profile;
} catch (const Error& error) {
  throw Error("{}: {}", stored.path.string(), error.what());
}

crypto::Key public_half(const config::NodeKeys& keys, uint8_t id) {
  return crypto::public_key(
      std::ranges::find(keys.station, id, &config::StationKey::id)->private_key);
}

}  // namespace

std::string mark_of(std::string_view profile, const config::Decoy& decoy,
                    std::string_view persona) {
  const crypto::Key mark = crypto::derive(crypto::hash(as_bytes(profile)), "sound",
                                          {as_bytes(decoy.name), as_bytes(persona)});
  return to_hex(ByteView(mark).first(8));
}

std::string persona_of(const io::FleetFiles& files, const config::Fleet& fleet) {
  if (tls::builtin_persona(fleet.persona) != nullptr) {
    return fleet.persona;
  }
  if (!exists(files.resolve(fleet.persona))) {
    throw Error("the persona \"{}\" is neither chromium, libcurl nor a file", fleet.persona);
  }
  return io::parse_file(files.resolve(fleet.persona), tls::Persona::from_json).to_json();
}

std::optional<std::string> flaw_of(const cover::Profile& profile, const tls::Persona& persona) {
  if (profile.recordings.size() < kLeastVisits) {
    return fmt::format("its profile has {} visit(s), and needs {}", profile.recordings.size(),
                       kLeastVisits);
  }
  if (cover::suits(profile, persona)) {
    return std::nullopt;
  }
  if (profile.protocol == cover::Protocol::kHttp2) {
    return fmt::format("its visits' HTTP/2 settings are not those of the persona {}", persona.name);
  }
  return fmt::format(
      "its visits' requests are not those of the persona {}, so it needs a new profile",
      persona.name);
}

void check_fleet(const io::FleetFiles& files, const config::Fleet& fleet, const State& last) {
  std::set<std::string> none;
  check_fleet(files, fleet, fleet.keys.back(), none);
  check_new_profiles(files, fleet, last);
}

config::Bundle check_fleet(const io::FleetFiles& files, const config::Fleet& fleet, uint8_t key,
                           std::set<std::string>& sound) {
  config::Bundle bundle{.publisher = crypto::verifying_key(files.key("publisher")),
                        .station_key = key,
                        .tag_public = public_half(files.tap_keys(fleet), key),
                        .relay_public = public_half(files.relay_keys(fleet), key),
                        .persona = persona_of(files, fleet)};
  if (!fleet.roots.empty()) {
    bundle.roots = io::parse_file(files.resolve(fleet.roots), [](const std::string& pem) {
      if (pem.find("PRIVATE KEY") != std::string::npos) {
        throw Error("it holds a private key, and a bundle is public");
      }
      if (const auto damaged = tls::TrustStore(pem).first_damaged()) {
        throw Error("its certificate {} is damaged", *damaged);
      }
      return pem;
    });
  }
  const tls::Persona persona = tls::load_persona(bundle.persona);
  const std::set<std::string> known = std::exchange(sound, {});
  const auto is_new = [&](const std::string& mark) {
    sound.insert(mark);
    return !known.contains(mark);
  };
  config::BundleRoom room;
  // By the id of a profile or a starter: its site, and whether it is new.
  std::map<std::string, std::pair<std::string, bool>> owners;
  for (const config::Decoy& decoy : fleet.decoys) {
    for (const std::string& name : decoy.earlier_profiles) {
      if (const Stored earlier = read_profile(files, decoy, name);
          is_new(mark_of(earlier.content, decoy, ""))) {
        parse_profile(earlier, decoy);
      }
    }
    const Stored stored = read_profile(files, decoy, decoy.profile);
    const std::string mark = mark_of(stored.content, decoy, bundle.persona);
    const bool is_unjudged = is_new(mark);
    // Kept beside the mark, so that no other profile is read for the sake of a new one.
    const std::string prefix = mark + " ids ";
    const auto noted = known.lower_bound(prefix);
    std::string ids =
        noted != known.end() && noted->starts_with(prefix) ? noted->substr(prefix.size()) : "";
    if (is_unjudged || ids.empty() || !room.is_closed()) {
      const cover::Profile profile = parse_profile(stored, decoy);
      if (const auto flaw = is_unjudged ? flaw_of(profile, persona) : std::nullopt) {
        throw Error("{}: {} cannot be listed: {}", stored.path.string(), decoy.name, *flaw);
      }
      Bytes starter = cover::starter_profile(profile);
      ids = fmt::format("{:08x}{:08x}", profile.id, cover::Profile::parse(starter).id);
      if (!room.is_closed() && room.takes(starter)) {
        bundle.decoys.push_back({decoy.name, decoy.addresses, decoy.port, std::move(starter)});
      }
    }
    sound.insert(prefix + ids);
    for (const std::string& id : {ids.substr(0, 8), ids.substr(8)}) {
      const auto& [other, is_new_too] =
          owners.try_emplace(id, decoy.name, is_unjudged).first->second;
      if (other != decoy.name && (is_unjudged || is_new_too)) {
        throw Error(
            "by chance the profiles of {} and {} have the same id, which relays refuse; learn the "
            "newer again",
            other, decoy.name);
      }
    }
  }
  return bundle;
}

std::optional<config::Bundle> published(const io::FleetFiles& files) {
  if (!exists(files.bundle_path())) {
    return std::nullopt;
  }
  return io::parse_file(files.bundle_path(), config::open_bundle);
}

std::optional<uint8_t> given_key(const io::FleetFiles& files, const State& state) {
  const std::optional<config::Bundle> bundle = published(files);
  if (bundle && bundle->serial >= state.serial) {
    return bundle->station_key;
  }
  return state.serial != 0 ? std::optional(state.bundle_key) : std::nullopt;
}

std::optional<std::string> next_bundle(const io::FleetFiles& files, const config::Fleet& fleet,
                                       config::Bundle station, const State& state,
                                       std::optional<std::chrono::days> life, Audience audience) {
  const std::optional<config::Bundle> old = published(files);
  // A key is replaced only for users' sake. An opt-out must not wait until a relay can be asked.
  const bool has_users = life || old || state.serial != 0 || fleet.keys.size() > 1 ||
                         audience.is_handed_out || audience.has_new_opt_out;
  // If the last bundle is lost, one with no decoy is still signed to tell users of an opt-out.
  if (station.decoys.empty() && !old && !audience.has_new_opt_out) {
    return std::nullopt;
  }
  if (station.decoys.empty() && old) {
    // Users keep what they have, in case it is listed again, but for the sites that have opted out.
    const std::vector<config::OptOut> marks = station.opt_outs;
    station = *old;
    std::erase_if(station.decoys, [&](const config::Bundle::Decoy& decoy) {
      return std::ranges::count(fleet.opted_out, decoy.name, &config::Decoy::name) > 0 ||
             std::ranges::count(marks, config::opt_out_of(decoy.profile)) > 0;
    });
    // Clients refuse a bundle with neither a decoy nor a mark.
    if (!station.decoys.empty() || !marks.empty()) {
      station.opt_outs = marks;
    }
    // One that is not the newest, as after a kill, is signed again only for an opt-out's sake, and
    // never to bring back an older key.
    if (old->serial < state.serial && (station == *old || old->station_key != state.bundle_key)) {
      return std::nullopt;
    }
  }
  if (!has_users) {
    return std::nullopt;
  }
  if (old && !life) {
    station.serial = old->serial;
    station.issued = old->issued;
    station.expires = old->expires;
    const bool is_half_spent = io::wall_now() - old->issued > old->expires - io::wall_now();
    if (station == *old && old->serial >= state.serial && !is_half_spent) {
      return std::nullopt;
    }
    life = std::chrono::ceil<std::chrono::days>(old->expires - old->issued);
  }
  station.issued = io::wall_now();
  station.expires = station.issued + life.value_or(kBundleLife);
  // Either date may be the wrong one, and this bundle is valid by both.
  if (old && station.expires < old->issued) {
    station.expires = old->expires;
    fmt::print(stderr,
               "warning: the last bundle is dated far ahead of this machine's clock, so the new "
               "one keeps its expiry. Once the clock is right, run `refractctl bundle`.\n");
  }
  // From the clock, so that serials keep rising even if the last one is forgotten.
  station.serial = std::max<uint64_t>(station.issued.time_since_epoch().count(),
                                      std::max(old ? old->serial : 0, state.serial) + 1);
  return config::sign_bundle(station, files.key("publisher")) + "\n";
}

}  // namespace refract::ctl
