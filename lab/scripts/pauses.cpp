#include "pauses.hpp"

#include <iostream>
#include <nlohmann/json.hpp>

#include "cover/draw.hpp"
#include "cover/share.hpp"

namespace refract::cover {
namespace {

nlohmann::json pauses_of(const Visit& visit) {
  nlohmann::json pauses = nlohmann::json::array();
  Duration last{};
  uint64_t offset = 0;
  for (const Step& step : visit.steps.server) {
    if (const Duration pause = step.nominal - std::exchange(last, step.nominal); pause > 10s) {
      pauses.push_back({offset, pause / 1ns});
    }
    offset += step.size;
  }
  const auto closes = [&](Side side) { return visit.steps[side][visit.ending[side]].nominal; };
  return {{"pauses", pauses},
          {"server_closes_first", closes(Side::kServer) < closes(Side::kClient)}};
}

}  // namespace

void print_pauses(const Profile& listed, std::istream& visits) {
  std::vector profiles{listed, Profile::parse(starter_profile(listed))};
  for (const Share& share : shares_of_listed(listed)) {
    profiles.push_back(Profile::parse(share.stored));
  }
  uint32_t id = 0;
  for (Seed seed; visits >> id >> seed.bits;) {
    const auto profile = std::ranges::find(profiles, id, &Profile::id);
    std::cout << (profile == profiles.end() ? nullptr : pauses_of(draw(*profile, seed))) << '\n';
  }
}

}  // namespace refract::cover
