#pragma once

// Gives a learned profile its stock (cover/stock.hpp), from the site's files and their counts.

#include <map>

#include "cover/profile.hpp"

namespace refract::cover {

// A public file, as the site has answered a request for it.
struct Item {
  std::string target;
  // Items of one type may stand in for each other.
  std::string type;
  // As in an Object.
  Answer answer;
  uint32_t count = 0;
};
using Inventory = std::vector<Item>;

// What became of the items of one type.
struct ShelfReport {
  std::string type;
  size_t objects = 0;
  // The recorded turns that begin with one and could have others, and those of them that the model
  // of the server writes exactly.
  size_t turns = 0;
  size_t reproduced = 0;
  // If not, those turns are remixed as before.
  bool is_drawn = false;
};

// Replaces the profile's stock. At most Stock::kMostObjects items, each with a target of its own.
std::vector<ShelfReport> stock_up(Profile& profile, const Inventory& inventory);

// Sets the objects' weights anew, after their counts have changed.
void weigh(Profile& profile);

// All that stock_up() needs to give another profile of the site the same counts.
Inventory inventory_of(const Profile& profile);

// The targets of its GET requests, and how often the recordings ask for each.
std::map<std::string, uint64_t> recorded_targets(const Profile& profile);

}  // namespace refract::cover
