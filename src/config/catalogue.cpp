#include "config/catalogue.hpp"

#include <algorithm>
#include <utility>

#include "config/bundle.hpp"
#include "crypto/key.hpp"

namespace refract::config {

bool BundleRoom::takes(ByteView starter) {
  // A letter holds five bits. The rest is for the persona, the roots, addresses and opt-outs.
  constexpr size_t kRoom = kMaxBundleText / 8 * 5 - (256 << 10);
  // With no decoy it would serve nobody, so signing is left to refuse a first that is too large.
  const bool fits = asked_ == 0 || (!is_closed() && bytes_ + starter.size() <= kRoom);
  ++asked_;
  bytes_ += fits ? starter.size() : 0;
  return fits;
}

std::vector<IpAddress> few_of(const std::vector<IpAddress>& addresses) {
  std::vector<IpAddress> kept;
  for (const IpAddress& address : addresses) {
    if (std::cmp_less(std::ranges::count(kept, address.is_v4(), &IpAddress::is_v4),
                      kMaxListedAddresses / 2)) {
      kept.push_back(address);
    }
  }
  return kept;
}

Bytes write_listings(std::span<const Listing> listings) {
  Writer out;
  for (const Listing& listing : listings) {
    out.prefixed(1, as_bytes(listing.name)).u16(listing.port).u8(listing.addresses.size());
    for (const IpAddress& address : listing.addresses) {
      out.bytes(address.bytes);
    }
    out.u32(listing.profile).u32(listing.up).u32(listing.down);
    out.u32(listing.milliseconds).u32(listing.turns);
  }
  return out.take();
}

std::optional<std::vector<Listing>> read_listings(ByteView body) {
  std::vector<Listing> listings;
  Reader in(body);
  while (in.ok() && !in.empty()) {
    Listing& listing = listings.emplace_back();
    listing.name = as_text(in.prefixed(1));
    listing.port = in.u16();
    listing.addresses.resize(in.u8());
    for (IpAddress& address : listing.addresses) {
      address = {in.array<16>()};
    }
    for (uint32_t* field :
         {&listing.profile, &listing.up, &listing.down, &listing.milliseconds, &listing.turns}) {
      *field = in.u32();
    }
    if (listing.name.empty() || listing.addresses.empty() ||
        listing.addresses.size() > kMaxListedAddresses || listings.size() > kMaxListings) {
      in.fail();
    }
  }
  return in.ok() ? std::optional(std::move(listings)) : std::nullopt;
}

uint64_t listings_digest(ByteView body) {
  const crypto::Key hash = crypto::hash(body);
  return Reader(hash).u64() | 1;
}

}  // namespace refract::config
