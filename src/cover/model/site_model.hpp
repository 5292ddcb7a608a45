#pragma once

#include <array>
#include <map>
#include <string>

#include "cover/model/server_writer.hpp"
#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

// The sizes on the wire of each side's records after the handshake.
using RecordSizes = PerSide<std::vector<uint16_t>>;

// A choice among numbers, each as likely as its weight.
class Odds {
 public:
  void add(uint32_t number, uint64_t weight);
  [[nodiscard]] uint32_t draw(crypto::Random& random) const;
  [[nodiscard]] size_t size() const { return numbers_.size(); }

 private:
  std::vector<uint32_t> numbers_;
  std::vector<uint64_t> sums_;
};

// A site of files, as its pages, their objects, and the way that its server writes them. Unlike a
// profile it holds no visit, so it does not grow with the number of visits that were counted.
//
// No program uses it yet, because it gives only sizes, with no gaps or causes. With many visits
// counted it takes the script's score far down. See journal/site-model.md.
struct SiteModel {
  struct Object {
    // The method and the target.
    std::string request;
    // Without a cookie, and once HTTP/2's header table is filled.
    uint32_t request_size = 0;
    Answer answer;
    // Of a page, if pages have objects of their own. Indexes into `objects`.
    std::vector<uint32_t> embeds;
  };

  // The records around the first request that are not part of it or of its answer.
  struct Opening {
    RecordSizes records;
    // So many of the client's come before the request.
    uint32_t before_request = 0;
    // The answer's head leaves at the end of the server's last, ahead of its body.
    bool takes_head = false;
  };

  // What is said after the last answer to a page or to its objects.
  struct Afterword {
    RecordSizes records;
    // Bytes that the client puts in front of its next request.
    uint32_t carried = 0;
  };

  // A page, or objects that are fetched together, and the age of their connection.
  struct Occasion {
    std::vector<uint32_t> objects;
    size_t age = 0;
    // The first answer's head has left with the opening.
    bool headless = false;

    auto operator<=>(const Occasion&) const = default;
  };

  // Where many visitors fetch the same objects, a few ways of cutting them recur, and a censor
  // would miss any that the model's server lacks.
  struct Routine {
    // The content of each record. The first is empty, and leaves it to the model's server.
    std::vector<std::vector<uint16_t>> cuts;
    Odds odds;
  };

  // A connection that has carried more has a larger socket.
  static constexpr size_t kAges = 5;
  static size_t age_after(uint64_t bytes);
  static size_t afterword_kind(bool of_page, bool last) { return 2 * size_t{of_page} + last; }

  bool multiplexed = false;
  // The largest frame of a body, with its header.
  uint32_t frame = UINT32_MAX;
  std::vector<Object> objects;
  Odds page_counts;
  Odds pages;
  // For pages with no objects of their own: how many each has, and which. None is taken twice.
  Odds object_counts;
  Odds shared_objects;
  // What the first request adds to its object's size. Under HTTP/1.1 every request does.
  Quantiles greetings;
  std::vector<Opening> openings;
  std::array<std::vector<Afterword>, 4> afterwords;
  std::map<Occasion, Routine> routines;
  std::vector<Congestion> congestions;
  std::array<Odds, kAges> congestion_odds;
};

// Only integers go into it, so that every machine gets the same from a seed.
RecordSizes draw(const SiteModel& model, uint64_t seed);

}  // namespace refract::cover
