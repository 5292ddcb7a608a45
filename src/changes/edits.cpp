#include "changes/edits.hpp"

#include "changes/migration.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::Decoy;
using config::Fleet;
using config::FleetText;

Fleet fleet_of(const FleetText& text) {
  return config::parse_fleet(text.text(), config::Folder::kFleetName);
}

bool has(const std::vector<Decoy>& sites, const std::string& host) {
  return std::ranges::count(sites, host, &Decoy::name) > 0;
}

}  // namespace

std::vector<std::string> texts_of(const std::vector<IpAddress>& addresses) {
  std::vector<std::string> texts(addresses.size());
  std::ranges::transform(addresses, texts.begin(), &IpAddress::to_string);
  return texts;
}

void opt_out_in(FleetText& text, const Fleet& fleet, std::string_view host) {
  if (const Decoy* known = fleet.find_decoy(host)) {
    text.set(known->name, {"opted_out", "true"});
  } else {
    text.add("decoy", {{"name", config::quoted_value(host)}, {"opted_out", "true"}});
  }
}

void enforce(const Refusals& refusals, const Fleet& in_force, FleetText& text, Contents& files,
             News& news) {
  const Fleet fleet = fleet_of(text);
  for (const std::string& host : refusals.standing(No::kOptOut)) {
    if (!has(fleet.opted_out, host)) {
      opt_out_in(text, fleet, host);
      files[record_name(host)] = std::nullopt;
      news.note("{} stays opted out, which only `refractctl decoy remove` ends.", host);
    }
  }
  for (const No kind : {No::kListing, No::kUnfit}) {
    for (const std::string& host : refusals.standing(kind)) {
      if (has(fleet.decoys, host) && has(in_force.decoys, host) &&
          !refusals.stands(No::kOptOut, host)) {
        text.set(host, {"unlisted", "true"});
        news.note(
            "{} stays unlisted, since {}.", host,
            kind == No::kUnfit ? "a survey found it unfit" : "it was removed or unlisted by hand");
      }
    }
  }
}

void note_refusals(const Fleet& in_force, const Fleet& proposed, const Intent& intent,
                   Refusals& refusals) {
  const auto refuse = [&](No kind, const std::string& subject) {
    if (!refusals.stands(kind, subject)) {
      refusals.say(kind, subject, intent.mark);
    }
  };
  const std::vector<config::Node> nodes = proposed.nodes();
  for (const config::Node& node : in_force.nodes()) {
    if (std::ranges::count(nodes, subject_of(node), subject_of) == 0) {
      refuse(No::kNode, subject_of(node));
    }
  }
  for (const config::Node& node : nodes) {
    refusals.take_back(No::kNode, subject_of(node));
  }

  for (const std::string& host : refusals.standing(No::kOptOut)) {
    if (!has(proposed.opted_out, host)) {
      if (host != intent.removes) {
        throw Error("{0} has opted out, and only `refractctl decoy remove {0}` ends that", host);
      }
      refusals.take_back(No::kOptOut, host);
    }
  }
  for (const Decoy& site : proposed.opted_out) {
    refuse(No::kOptOut, site.name);
  }
  note_opted_out_tables(proposed, refusals);

  for (const std::vector<Decoy>* list : {&in_force.decoys, &in_force.unlisted}) {
    for (const Decoy& site : *list) {
      if (proposed.find_decoy(site.name) == nullptr) {
        refuse(No::kListing, site.name);
      } else if (!site.unlisted && has(proposed.unlisted, site.name)) {
        const bool is_unfit =
            intent.unfit.contains(site.name) || refusals.stands(No::kUnfit, site.name);
        refuse(is_unfit ? No::kUnfit : No::kListing, site.name);
      }
    }
  }
  for (const Decoy& site : proposed.decoys) {
    refusals.take_back(No::kListing, site.name);
    refusals.take_back(No::kUnfit, site.name);
  }
}

Admission admit(const Candidate& site, const std::function<bool(const std::string&)>& posts) {
  const auto may_list = [&](const std::string& profile) {
    const bool stays = site.was_listed && profile == site.profile_in_force;
    return site.posting == Posting::kAllowed ||
           (site.posting == Posting::kUntilRelearned && stays) || !posts(profile);
  };
  if (may_list(site.profile)) {
    return {};
  }
  return {.reverts = !site.profile_in_force.empty() && site.profile != site.profile_in_force,
          .is_listed = site.was_listed && may_list(site.profile_in_force)};
}

void keep_spares_alike(const Fleet& in_force, FleetText& text, News& news) {
  const Fleet proposed = fleet_of(text);
  const auto follow = [&](const config::Relay& spare, const config::Relay& relay, const char* key,
                          auto field) {
    const auto before = [&](const config::Relay& now) {
      const auto was = std::ranges::find(in_force.relays, now.name, &config::Node::name);
      return was != in_force.relays.end() ? std::optional((*was).*field) : std::nullopt;
    };
    if (relay.*field != spare.*field && before(spare) == spare.*field &&
        before(relay) == spare.*field) {
      text.set(spare.name, {key, text.get("relay", relay.name, key).value_or("[]")});
      news.note("{} gets the new {} of {} too.", spare.name, key, relay.name);
    }
  };
  for (const config::Relay& spare : proposed.relays) {
    for (const config::Relay& relay : proposed.relays) {
      if (spare.draining && spare.address == relay.address) {
        follow(spare, relay, "egress_addresses", &config::Relay::egress_addresses);
        follow(spare, relay, "public_addresses", &config::Relay::public_addresses);
        follow(spare, relay, "nat64_prefixes", &config::Relay::nat64_prefixes);
      }
    }
  }
}

}  // namespace refract::ctl
