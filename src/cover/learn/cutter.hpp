#pragma once

#include <map>

#include "cover/learn/causes.hpp"
#include "cover/learn/gap_tables.hpp"
#include "cover/learn/receptions.hpp"

namespace refract::cover {

// Cuts transcripts into recordings, and fills the tables that those point into.
class Cutter {
 public:
  explicit Cutter(Manners manners) : manners_(std::move(manners)) {}

  // Returns why the connection cannot be played, as a phrase for Skipped, or nothing if it was
  // added.
  std::string_view add(const Transcript& transcript);

  [[nodiscard]] size_t size() const { return profile_.recordings.size(); }
  // Those whose first request has too little that an offer could replace.
  [[nodiscard]] size_t without_room() const { return without_room_; }
  // Without host, protocol and habits.
  Profile finish() &&;

 private:
  class Job;

  struct Site {
    size_t recording = 0;
    Place place;
  };
  struct Opening {
    Site site;
    Cause cause;
  };
  // A body that is never the same twice.
  struct FreeBody {
    Site site;
    size_t beat = 0;
    size_t size = 0;
    // How far the size of that beat's record can move.
    size_t room = 0;
    // The text of its request.
    uint32_t request = 0;
  };

  // A server's record that holds some of one body.
  struct Slice {
    Site site;
    size_t beat = 0;
    uint32_t request = 0;
    uint16_t size = 0;
  };

  // A gap that was a reaction, and that the capture shows.
  struct Reaction {
    Site site;
    uint32_t beat = 0;
    uint32_t microseconds = 0;
  };

  Scene& scene_at(const Site& site);
  uint32_t intern(const std::string& text);
  void settle_overlaps();
  void settle_pauses();
  void settle_bands();
  void drop_spare_scenes();
  void settle_slack(std::vector<FreeBody>& bodies);
  void settle_meetings();
  void settle_slices();

  Manners manners_;
  Profile profile_;
  GapTables gaps_;
  std::map<std::string, uint32_t> texts_;
  std::array<std::optional<uint16_t>, kFlights> flight_gaps_;
  size_t without_room_ = 0;
  std::vector<uint32_t> cookies_;
  std::vector<uint32_t> dates_;
  // The first event of each scene that follows a pause.
  std::vector<Opening> openings_;
  // Requests, responses and pushed events.
  std::array<std::vector<FreeBody>, 3> bodies_;
  std::vector<Slice> slices_;
  // The same for records in which bodies meet, by the first of those.
  std::vector<Slice> meetings_;
  std::vector<Reaction> reactions_;
  std::vector<Spill> spills_;
};

}  // namespace refract::cover
