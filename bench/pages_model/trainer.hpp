#pragma once

// The model's side of bench/fit_pages.py. A task may have:
//
// - `weights`, which take the place of the page forecast's own;
// - `samples`, a file to which every forecast's signs are added, with what really followed;
// - `dials`, some alternatives for each page. All are tried from the same state.

#include <nlohmann/json.hpp>

#include "rehearsal/world.hpp"

namespace refract::model {

class Trainer {
 public:
  explicit Trainer(const nlohmann::json& task);

  void watch(const client::World& world) { world_ = &world; }
  void forecast(const client::PageSigns& signs, client::Demand& demand);
  void note_written(cover::Side writer, size_t bytes);
  // Adds the page's `flows` to each decoy to its line. With `dials`, returns a line for each.
  nlohmann::json load(const std::function<nlohmann::json()>& page);
  // Rows of floats: the signs, and by each span's end the bytes up, those down, and the exchanges.
  void write_samples() const;

 private:
  struct Write {
    Instant at;
    cover::Side writer;
    size_t bytes;
  };

  const nlohmann::json& task_;
  const client::World* world_ = nullptr;
  client::PageWeights weights_ = client::kLearnedPageWeights;
  size_t pages_ = 0;
  std::vector<std::pair<Instant, client::PageSigns>> forecasts_;
  std::vector<Write> writes_;
};

}  // namespace refract::model
