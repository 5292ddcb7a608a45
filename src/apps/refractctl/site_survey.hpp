#pragma once

#include <nlohmann/json.hpp>

#include "apps/refractctl/site_check.hpp"

namespace refract::ctl {

struct SurveyOptions {
  uint16_t port = 443;
  double relay_ms = 1;
  size_t visits = 64;
  double pause = 2;
  size_t cookie_bytes = 0;
  unsigned timeout_seconds = 330;
};

// How a site is surveyed, and what it was like when it was last learned.
struct SiteRecord : SurveyOptions {
  // In seconds since 1970.
  int64_t learned = 0;
  // Its server's software and choices.
  std::string traits;
  // Of a few pages, by URL.
  std::map<std::string, size_t> sizes;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(SiteRecord, port, relay_ms, visits, pause,
                                              cookie_bytes, timeout_seconds, learned, traits, sizes)
};

struct Surveyed {
  std::vector<IpAddress> addresses;
  SiteRecord record;
  // Stored; empty if the site is as its record has it.
  Bytes profile;
  // Each names an address, and what is wrong with it as seen from here.
  std::vector<std::string> warnings;
  // For the operator.
  std::string news;
};

// Checks a site, and learns it unless `listed` still describes it. Throws Error, naming the cause,
// if that fails; io::Unfit is the one kind that unlists. It is `in_use` if users may hold it.
Surveyed survey_site(const Examiner& examiner, const std::string& host,
                     const SurveyOptions& options, const std::optional<SiteRecord>& listed,
                     const std::optional<config::Decoy>& table, bool in_use);

}  // namespace refract::ctl
