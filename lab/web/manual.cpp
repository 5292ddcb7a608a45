#include "manual.hpp"

#include <filesystem>
#include <fstream>
#include <regex>
#include <set>

namespace refract::web {
namespace {

namespace fs = std::filesystem;

// As paths on the site, in an order that stands for their popularity.
std::vector<std::string> list_pages() {
  std::vector<std::string> pages;
  for (const fs::path& file : fs::recursive_directory_iterator(kManual)) {
    if (file.extension() == ".html") {
      pages.push_back("/" / file.lexically_relative(kManual));
    }
  }
  std::ranges::sort(pages, {}, hash_name);
  return pages;
}

std::vector<std::string> objects_of(const fs::path& page) {
  static const std::regex kObject(
      R"re(<(?:script|img|link rel="stylesheet")[^>]* (?:src|href)="([^":?]+)[?"])re");
  std::vector<std::string> objects;
  std::ifstream file(kManual / page.relative_path());
  std::smatch found;
  for (std::string line; std::getline(file, line);) {
    const bool may =
        line.find("src=") != std::string::npos || line.find("<link") != std::string::npos;
    if (may && std::regex_search(line, found, kObject)) {
      objects.push_back((page.parent_path() / found.str(1)).lexically_normal());
    }
  }
  return objects;
}

}  // namespace

Plan read_manual(Dice& dice, size_t content) {
  static const std::vector<std::string> kPages = list_pages();
  Plan plan;
  std::set<std::string> cached;
  for (size_t pages = dice.between(1, 4); pages > 0; --pages) {
    const std::string& page =
        kPages[(dice.zipf(kPages.size()) + content % kPages.size()) % kPages.size()];
    plan.push_back({dice.seconds(2, 10), {{.path = page, .generated = false}}});
    plan.emplace_back();
    for (const std::string& object : objects_of(page)) {
      if (cached.insert(object).second) {
        plan.back().requests.push_back({.path = object, .generated = false});
      }
    }
  }
  return plan;
}

}  // namespace refract::web
