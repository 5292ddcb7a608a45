#include "apps/refractctl/opt_outs.hpp"

#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/stateless.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

config::OptOut parse_mark(const std::string& hex) {
  const Bytes mark = from_hex(hex).value();
  return Reader(mark).array<sizeof(config::OptOut)>();
}

}  // namespace

void note_starter_in(const io::FleetFiles& files, const std::string& host, const std::string& name,
                     State& state) try {
  note_starter(state, host, io::read_file(files.resolve(name)));
} catch (const Error&) {
  return;
}

void note_former_starters(const io::FleetFiles& files, const config::Fleet& fleet,
                          const State& before, State& state) {
  const config::Fleet sent = last_sent(files);
  if (before.id.empty()) {
    stateless::note_starters(files, state);
  }
  for (const std::vector<config::Decoy>* list : {&fleet.opted_out, &sent.decoys, &sent.unlisted}) {
    for (const config::Decoy& decoy : *list) {
      if (state.profiles.contains(decoy.name)) {
        continue;
      }
      for (const std::string& name : profiles_of(decoy)) {
        note_starter_in(files, decoy.name, name, state);
      }
    }
  }
  for (const auto& [host, hashes] : state.former) {
    if (std::ranges::count(fleet.opted_out, host, &config::Decoy::name) > 0) {
      for (const std::string& hash : hashes) {
        note_starter_in(files, host, archive_name(hash), state);
      }
    }
  }
  // A file of the operator's own may have been deleted or replaced since it was sent.
  for (const auto& [host, hash] : before.profiles) {
    if (!state.profiles.contains(host)) {
      note_starter_in(files, host, archive_name(hash), state);
    }
  }
  // A user may hold a starter for longer than relays keep its profile.
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& decoy : *list) {
      if (const auto last = before.profiles.find(decoy.name);
          last == before.profiles.end() || last->second != state.profiles.at(decoy.name)) {
        for (const std::string& name : decoy.earlier_profiles) {
          note_starter_in(files, decoy.name, name, state);
        }
      }
    }
  }
}

std::vector<config::OptOut> opt_outs_of(const config::Fleet& fleet, const State& state) {
  std::vector<config::OptOut> marks;
  for (const auto& [host, starters] : state.starters) {
    if (std::ranges::count(fleet.opted_out, host, &config::Decoy::name) > 0) {
      std::ranges::transform(starters, std::back_inserter(marks), parse_mark);
    }
  }
  std::ranges::sort(marks);
  return marks;
}

std::vector<config::OptOut> marks_for_bundle(const config::Fleet& fleet, const State& state) {
  std::vector<config::OptOut> marks = opt_outs_of(fleet, state);
  for (const auto& [host, starters] : state.ended_consents) {
    if (const config::Decoy* table = fleet.find_decoy(host);
        table == nullptr || (table->unlisted && !table->opted_out)) {
      std::ranges::transform(starters, std::back_inserter(marks), parse_mark);
    }
  }
  std::ranges::sort(marks);
  return marks;
}

}  // namespace refract::ctl
