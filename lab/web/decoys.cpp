#include "decoys.hpp"

#include <fstream>
#include <map>
#include <set>

#include "content.hpp"
#include "manual.hpp"
#include "wire/error.hpp"

namespace refract::web {
namespace {

// Numbered objects of fixed sizes, requested with Zipf popularity.
struct Shelf {
  std::string_view decoy;
  std::string_view folder;
  std::string_view extension;
  size_t count;
  LogNormal sizes;

  [[nodiscard]] Request object(size_t rank) const {
    std::string path = fmt::format("/{}/{}.{}", folder, rank, extension);
    const size_t size = Dice(path).size(sizes);
    return {.path = std::move(path), .answer_size = size};
  }

  // `wanted` different objects, all at once. Each content has other favourites.
  [[nodiscard]] Stage draw(Dice& dice, size_t content, size_t wanted, Duration pause = {}) const {
    Stage stage{pause};
    for (std::set<size_t> seen; seen.size() < wanted;) {
      if (const size_t rank = dice.zipf(count); seen.insert(rank).second) {
        stage.requests.push_back(object((rank + content % count) % count));
      }
    }
    return stage;
  }
};

constexpr Shelf kStories{"news", "story", "html", 200, {40e3, 0.5}};
constexpr Shelf kAssets{"news", "assets", "png", 2000, {8e3, 1.3}};
constexpr Shelf kDownloads{"files", "downloads", "zip", 300, {200e3, 1.2}};
constexpr Shelf kArticles{"wiki", "article", "html", 300, {25e3, 0.9}};
constexpr Shelf kFigures{"wiki", "figures", "png", 600, {15e3, 0.7}};
constexpr Shelf kTiles{"tiles", "tile", "png", 5000, {3e3, 1.0}};

Request post(std::string_view folder, Dice& dice, const LogNormal& sizes, Duration offset = {}) {
  return {
      {}, fmt::format("/{}/{}", folder, dice.zipf(100)), std::nullopt, dice.size(sizes), offset};
}

Plan news(Dice& dice, size_t content) {
  Plan plan;
  for (size_t pages = dice.between(1, 2); pages > 0; --pages) {
    plan.push_back(kStories.draw(dice, content, 1, dice.seconds(1, 5)));
    plan.push_back(kAssets.draw(dice, content, dice.between(5, 30)));
  }
  return plan;
}

Plan files(Dice& dice, size_t content) {
  Plan plan(dice.between(1, 4));
  std::ranges::generate(plan,
                        [&] { return kDownloads.draw(dice, content, 1, dice.seconds(0, 1)); });
  return plan;
}

// The first call opens the session. The others go by the clock, so they may overlap.
Plan app(Dice& dice, size_t /*content*/) {
  const auto call = [&](Duration at) { return post("api", dice, {1e3, 0.8}, at); };
  Plan plan{{.requests = {call({})}}, {}};
  Duration offset{};
  for (size_t calls = dice.between(5, 40); calls > 1; --calls) {
    offset += dice.exponential(0.150);
    plan.back().requests.push_back(call(offset));
  }
  return plan;
}

Plan photos(Dice& dice, size_t /*content*/) {
  Plan plan(dice.between(1, 3));
  std::ranges::generate(
      plan, [&] { return Stage{dice.seconds(0, 1), {post("upload", dice, {150e3, 1.0})}}; });
  return plan;
}

Plan feed(Dice& dice, size_t /*content*/) {
  const std::chrono::milliseconds length(dice.between(10'000, 30'000));
  Stage stage{.requests = {{.path = fmt::format("/events/{}", length.count())}}};
  for (Duration at = dice.seconds(2, 10); at < length; at += dice.seconds(2, 10)) {
    stage.requests.push_back(post("upload", dice, {200, 0.5}, at));
  }
  return {stage};
}

// The back end takes an object's size from its path.
Plan from_back_end(Plan plan) {
  for (Stage& stage : plan) {
    for (Request& request : stage.requests) {
      request.path = fmt::format("/bytes/{}{}", *request.answer_size, request.path);
    }
  }
  return plan;
}

Plan tiles(Dice& dice, size_t content) {
  Plan plan(dice.between(5, 40));
  std::ranges::generate(plan,
                        [&] { return kTiles.draw(dice, content, 1, dice.exponential(0.150)); });
  return from_back_end(plan);
}

Plan wiki(Dice& dice, size_t content) {
  Plan plan;
  for (size_t articles = dice.between(1, 4); articles > 0; --articles) {
    plan.push_back(kArticles.draw(dice, content, 1, dice.seconds(0.2, 2)));
    plan.push_back(kFigures.draw(dice, content, dice.between(1, 8)));
  }
  return from_back_end(plan);
}

}  // namespace

Plan draw_visit(std::string_view site, bool get_only, Dice& dice) {
  static const std::map<std::string_view, Plan (*)(Dice&, size_t)> kVisits{
      {"news", news}, {"files", files}, {"app", app},          {"photos", photos},
      {"feed", feed}, {"wiki", wiki},   {"docs", read_manual}, {"tiles", tiles}};
  const auto kind = kVisits.find(site.substr(site.find('.') + 1));
  if (kind == kVisits.end()) {
    throw Error("no decoy is named '{}'", site);
  }
  const size_t dash = site.find('-');
  Plan plan =
      kind->second(dice, dash == std::string_view::npos ? 0 : Dice(site.substr(dash)).bits());
  plan.front().pause = {};
  for (Stage& stage : plan) {
    std::erase_if(stage.requests,
                  [&](const Request& request) { return get_only && request.upload_size > 0; });
    for (Request& request : stage.requests) {
      request.host = fmt::format("{}.example", site);
    }
  }
  return plan;
}

void write_static_sites(const std::filesystem::path& root) {
  std::filesystem::create_directories(root);
  std::filesystem::create_directory_symlink(kManual, root / "docs");
  for (const Shelf& shelf : {kStories, kAssets, kDownloads}) {
    std::filesystem::create_directories(root / shelf.decoy / shelf.folder);
    for (size_t rank = 0; rank < shelf.count; ++rank) {
      const Request object = shelf.object(rank);
      const auto path = root / shelf.decoy / object.path.substr(1);
      std::ofstream file(path, std::ios::binary);
      Content(object.path).write(*object.answer_size, [&](std::string_view part) { file << part; });
      if (!file.flush()) {
        throw Error("cannot write {}", path.string());
      }
    }
  }
}

}  // namespace refract::web
