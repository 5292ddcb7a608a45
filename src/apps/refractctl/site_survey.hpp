#pragma once

#include <nlohmann/json.hpp>

#include "apps/refractctl/site_check.hpp"
#include "apps/refractctl/site_content.hpp"

namespace refract::ctl {

// What a site's owner has agreed to beyond GET.
struct Consent {
  bool posts = false;
  // The path of a page that takes a file, and a folder of files to give it. Both or none.
  std::string upload_page;
  std::string samples;
  // Its pages, and users, may send on its WebSockets. Only beside `posts`, with which it ends.
  bool sockets = false;

  bool operator==(const Consent&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Consent, posts, upload_page, samples, sockets)
};

struct SurveyOptions {
  uint16_t port = 443;
  double relay_ms = 1;
  size_t visits = 64;
  double pause = 2;
  size_t cookie_bytes = 0;
  unsigned timeout_seconds = 330;
  Consent consent;
  // In seconds. Zero: 150 pauses.
  double stay = 0;

  [[nodiscard]] double longest_stay() const { return stay > 0 ? stay : 150 * pause; }
};

// How a site is surveyed, and what it was like when it was last learned.
struct SiteRecord : SurveyOptions {
  // In seconds since 1970.
  int64_t learned = 0;
  // Its server's software and choices.
  std::string traits;
  Sample sizes;
  // Since when every survey has taken its content for a passing state. Zero: the last did not.
  int64_t doubted = 0;
  // For a host of pictures, scripts or tiles: the site, and its pages, by which it is visited.
  std::string embedder;
  std::set<std::string> pages;
  // The hash of the profile that this describes. Empty if that is not known.
  std::string profile;
  // Since when every survey has failed to judge it. Zero: the last did not.
  int64_t failing = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(SiteRecord, port, relay_ms, visits, pause,
                                              cookie_bytes, timeout_seconds, consent, learned,
                                              traits, sizes, doubted, embedder, pages, profile,
                                              failing, stay)
};

// How a host is visited that has no pages of its own. Without a site, it has.
struct Embedding {
  std::string site;
  std::set<std::string> pages;
  // Some of the host's own, to tell by when it has changed.
  std::set<std::string> files;
};

Embedding embedding_of(const SiteRecord& record);

struct Surveyed {
  std::vector<IpAddress> addresses;
  SiteRecord record;
  // Stored; empty if the site is as its record has it.
  Bytes profile;
  // Each names an address, and what is wrong with it as seen from here.
  std::vector<std::string> warnings;
  // For the operator.
  std::string news;
  // Its content was neither learned nor judged, and `news` says why. Its addresses stand.
  bool put_off = false;
  // By name, the few other hosts that most visits reached.
  std::map<std::string, Embedding> embedded;
};

// The site answers, but the visits or the probes failed, which an unchanged site is spared.
struct Unlearned : Error {
  using Error::Error;
};

// Whether it could be newly listed. Earlier learners had faults that their profiles keep.
bool is_up_to_standard(const std::string& stored, const tls::Persona& persona);

// And sends no message on a WebSocket.
bool holds_only_get(const cover::Profile& profile);

// Checks a site, and learns it unless `listed` still describes it. Throws Error, naming the cause,
// if that fails; io::Unfit is the one kind that unlists. It is `in_use` if users may hold it.
// `doubted` is its record's, whether or not that still describes it.
Surveyed survey_site(const Examiner& examiner, const std::string& host,
                     const SurveyOptions& options, const std::optional<SiteRecord>& listed,
                     int64_t doubted, const std::optional<config::Decoy>& table, bool in_use,
                     const Embedding& embedding, const std::function<void()>& before_each);

// Checks the addresses of a site that was listed by hand, and makes one visit to see its idle
// timeout. If that has changed, the result has its profile, probed anew. Throws likewise.
Surveyed check_again(const Examiner& examiner, const config::Decoy& table, SurveyOptions options);

// Learns a listed site again, from as many new visits as `record` says. It makes no probe, so the
// result has no limits. Throws Error, naming the cause, as `before_each` request or visit may.
cover::Profile record_batch(const Examiner& examiner, const config::Decoy& table,
                            const SiteRecord& record, const std::function<void()>& before_each);

}  // namespace refract::ctl
