#include "changes/refusals.hpp"

#include <fmt/format.h>

#include <ranges>

namespace refract::ctl {
namespace {

const char* name_of(No kind) {
  constexpr std::array kNames{"node", "backplane_key", "opt_out", "consent", "listing", "unfit"};
  return kNames.at(static_cast<size_t>(kind));
}

}  // namespace

std::string subject_of(const config::Node& node) {
  return fmt::format("{} {}", node.name, node.id);
}

void Refusals::say(No kind, const std::string& subject, const std::string& mark) {
  log_[name_of(kind)][subject].try_emplace(mark, true);
}

void Refusals::take_back(No kind, const std::string& subject) {
  if (stands(kind, subject)) {
    std::ranges::fill(log_[name_of(kind)][subject] | std::views::values, false);
  }
}

void Refusals::merge(const Refusals& other) {
  for (const auto& [kind, subjects] : other.log_) {
    for (const auto& [subject, marks] : subjects) {
      for (const auto& [mark, is_standing] : marks) {
        log_[kind][subject].try_emplace(mark, true).first->second &= is_standing;
      }
    }
  }
}

bool Refusals::stands(No kind, const std::string& subject) const {
  const auto all = log_.find(name_of(kind));
  return all != log_.end() && all->second.contains(subject) &&
         std::ranges::any_of(all->second.at(subject) | std::views::values, std::identity());
}

bool Refusals::has_removed(const config::Node& node) const {
  return stands(No::kNode, subject_of(node));
}

std::vector<std::string> Refusals::standing(No kind) const {
  std::vector<std::string> subjects;
  if (const auto all = log_.find(name_of(kind)); all != log_.end()) {
    std::ranges::copy_if(all->second | std::views::keys, std::back_inserter(subjects),
                         [&](const std::string& subject) { return stands(kind, subject); });
  }
  return subjects;
}

}  // namespace refract::ctl
