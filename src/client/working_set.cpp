#include "client/working_set.hpp"

#include "wire/error.hpp"

namespace refract::client {

void WorkingSet::adopt(const std::vector<config::Bundle::Decoy>& listed) {
  Decoys decoys;
  for (const config::Bundle::Decoy& listing : listed) {
    const auto known = std::ranges::find(decoys_, listing, &Decoy::listing);
    if (!listing.addresses.empty()) {
      decoys.push_back(known != decoys_.end() ? *known
                                              : std::make_shared<Decoy>(listing, random_.fork()));
    }
  }
  if (decoys.empty()) {
    throw Error("the bundle lists no decoy");
  }
  decoys_ = std::move(decoys);
}

const Decoy* WorkingSet::use_profile(ByteView stored) {
  try {
    auto profile = std::make_shared<const cover::Profile>(cover::Profile::parse(stored));
    const auto decoy = std::ranges::find(decoys_, profile->host, &Decoy::name);
    if (decoy == decoys_.end()) {
      return nullptr;
    }
    (*decoy)->set_profile(std::move(profile));
    return decoy->get();
  } catch (const Error&) {
    return nullptr;
  }
}

void WorkingSet::pardon() {
  for (const auto& decoy : decoys_) {
    if (decoy->has_worked()) {
      decoy->pardon();
    }
  }
}

}  // namespace refract::client
