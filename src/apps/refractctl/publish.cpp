#include "apps/refractctl/publish.hpp"

#include <set>

#include "config/catalogue.hpp"
#include "cover/http2.hpp"
#include "io/system/clock.hpp"
#include "tls/trust_store.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

// Fewer would repeat so often that a censor needs no classifier.
constexpr size_t kLeastVisits = 16;

cover::Profile profile_of(const io::FleetFiles& files, const config::Decoy& decoy) {
  if (!io::FleetFiles::inside(decoy.profile)) {
    throw Error("the profile of {} must lie in the fleet file's folder, or below it", decoy.name);
  }
  return io::parse_file(files.resolve(decoy.profile), [&](const std::string& stored) {
    cover::Profile profile = cover::Profile::parse(as_bytes(stored));
    if (profile.host != decoy.name) {
      throw Error("it was learned from {}, not from {}", profile.host, decoy.name);
    }
    return profile;
  });
}

std::optional<config::Bundle> published(const io::FleetFiles& files) {
  if (!exists(files.bundle_path())) {
    return std::nullopt;
  }
  return io::parse_file(files.bundle_path(), config::open_bundle);
}

}  // namespace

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
  // A browser's hello in front of another program's frames would stand out.
  const ByteView frames = persona.http2_settings;
  const std::string_view settings =
      as_text(Reader(frames).bytes(cover::kFrameHeaderSize + Reader(frames).u24()));
  if (profile.protocol == cover::Protocol::kHttp2 &&
      std::ranges::none_of(profile.texts, [&](const std::string& text) {
        return !settings.empty() && text.find(settings) != std::string::npos;
      })) {
    return fmt::format("its visits' HTTP/2 settings are not those of the persona {}", persona.name);
  }
  return std::nullopt;
}

config::Bundle check_fleet(const io::FleetFiles& files, const config::Fleet& fleet,
                           const config::Fleet& checked) {
  std::ignore = files.key("backplane");
  config::Bundle bundle{
      .publisher = crypto::verifying_key(files.key("publisher")),
      .station_key = fleet.keys.back(),
      .tag_public = crypto::public_key(files.tap_keys(fleet).station.back().private_key),
      .relay_public = crypto::public_key(files.relay_keys(fleet).station.back().private_key),
      .persona = persona_of(files, fleet)};
  if (!fleet.roots.empty()) {
    bundle.roots = io::parse_file(files.resolve(fleet.roots), [](const std::string& pem) {
      if (pem.find("PRIVATE KEY") != std::string::npos) {
        throw Error("it holds a private key, and a bundle is public");
      }
      std::ignore = tls::TrustStore(pem);
      return pem;
    });
  }
  const tls::Persona persona = tls::load_persona(bundle.persona);
  std::set<std::pair<std::string_view, std::string_view>> known;
  for (const config::Decoy& decoy : checked.decoys) {
    known.emplace(decoy.name, decoy.profile);
  }
  for (const config::Decoy& decoy : fleet.decoys) {
    const bool is_new =
        fleet.persona != checked.persona || !known.contains({decoy.name, decoy.profile});
    const bool is_starter = bundle.decoys.size() < config::kMaxStarters;
    if (!is_new && !is_starter) {
      continue;
    }
    const cover::Profile profile = profile_of(files, decoy);
    if (const auto flaw = flaw_of(profile, persona); flaw && is_new) {
      throw Error("{}: {} cannot be listed: {}", files.resolve(decoy.profile).string(), decoy.name,
                  *flaw);
    }
    if (is_starter) {
      bundle.decoys.push_back(
          {decoy.name, decoy.addresses, decoy.port, cover::starter_profile(profile)});
    }
  }
  return bundle;
}

std::string sign_station(const io::FleetFiles& files, config::Bundle bundle,
                         std::chrono::days life) {
  bundle.issued = io::wall_now();
  bundle.expires = bundle.issued + life;
  // From the clock, so that serials keep rising even if bundle.txt is lost.
  bundle.serial = std::max<uint64_t>(bundle.issued.time_since_epoch().count(),
                                     published(files).value_or(config::Bundle{}).serial + 1);
  return config::sign_bundle(bundle, files.key("publisher")) + "\n";
}

std::optional<std::string> renewed_bundle(const io::FleetFiles& files,
                                          const config::Bundle& station) {
  std::optional<config::Bundle> old = published(files);
  if (!old || station.decoys.empty()) {
    return std::nullopt;
  }
  const auto life = std::chrono::ceil<std::chrono::days>(old->expires - old->issued);
  old->serial = 0;
  old->issued = old->expires = {};
  return *old == station ? std::nullopt : std::optional(sign_station(files, station, life));
}

void save_bundle(const io::FleetFiles& files, const std::optional<std::string>& text) {
  if (text) {
    io::write_file(files.bundle_path(), *text);
    fmt::print("Signed a new {}.\n", files.bundle_path().string());
  }
}

}  // namespace refract::ctl
