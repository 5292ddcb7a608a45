#pragma once

// Every "no" that the operator has said, as a log that only grows. Each has a mark of its own. To
// take a "no" back is to note that for the marks that this folder knows. So two folders merge by
// union, in any order, and a "no" stands unless somebody who knew of it has taken it back.

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "config/fleet.hpp"

namespace refract::ctl {

// What is refused, and by which name.
enum class No : uint8_t {
  // A node was removed: its subject_of().
  kNode,
  // The backplane key was replaced: its hash.
  kBackplaneKey,
  // The others name a site. It has opted out;
  kOptOut,
  // it has ended its consent to POSTs;
  kConsent,
  // the operator has removed or unlisted it;
  kListing,
  // or a survey has found it unfit, and unlisted it until one passes.
  kUnfit,
};

// A peer key follows from a name and an id.
std::string subject_of(const config::Node& node);

class Refusals {
 public:
  // Changes nothing if that mark is known, even as taken back.
  void say(No kind, const std::string& subject, const std::string& mark);
  void take_back(No kind, const std::string& subject);
  void merge(const Refusals& other);

  [[nodiscard]] bool stands(No kind, const std::string& subject) const;
  [[nodiscard]] bool has_removed(const config::Node& node) const;
  // The subjects, in order.
  [[nodiscard]] std::vector<std::string> standing(No kind) const;

  bool operator==(const Refusals&) const = default;
  friend void to_json(nlohmann::json& json, const Refusals& all) { json = all.log_; }
  friend void from_json(const nlohmann::json& json, Refusals& all) { json.get_to(all.log_); }

 private:
  // Whether each still stands, by the kind's name, the subject and the mark.
  std::map<std::string, std::map<std::string, std::map<std::string, bool>>> log_;
};

}  // namespace refract::ctl
