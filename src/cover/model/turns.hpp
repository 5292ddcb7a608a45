#pragma once

#include "cover/learn/transcript.hpp"
#include "cover/model/site_model.hpp"

namespace refract::cover {

// A real visit, taken apart in the way that a SiteModel puts one together.
struct Turns {
  struct Fetch {
    std::string request;
    uint32_t request_size = 0;
    uint32_t cookie = 0;
    uint32_t head = 0;
    // With its framing.
    uint32_t body = 0;
    // Its body's bytes from one short record to the next. Empty if another answer came between.
    std::vector<uint32_t> portions;
  };

  // A page, or the objects that were asked for together.
  struct Turn {
    bool is_page = false;
    std::vector<Fetch> fetches;
    // The content of the server's records, but for the opening's.
    std::vector<uint16_t> answers;
    SiteModel::Afterword afterword;
  };

  // Nothing if it sends a body, leaves an answer unfinished, or asks for nothing.
  // In a `census`, each request is made alone.
  static std::optional<Turns> of(const Transcript& transcript, bool census = false);

  SiteModel::Opening opening;
  std::vector<Turn> turns;
  // The longest run of one body in a record.
  uint32_t longest_piece = 0;
};

// Of its path, with the dot, or empty.
std::string extension(std::string_view request);
// A page is whatever has the same extension as the visit's first request.
bool is_page(std::string_view request, std::string_view first_request);

}  // namespace refract::cover
