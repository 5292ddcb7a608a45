#include "lines.hpp"

#include <fmt/ranges.h>

#include <iostream>
#include <nlohmann/json.hpp>

namespace refract::cover {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 3> kKinds{"control", "head", "body"};

const char* name_of(Side side) { return side == Side::kClient ? "client" : "server"; }

json describe(const Piece& piece) {
  json made = {{"kind", kKinds.at(static_cast<size_t>(piece.kind))},
               {"stream", piece.stream},
               {"size", piece.size},
               {"last", piece.last}};
  if (piece.head) {
    made["request"] = piece.head->method + " " + piece.head->target;
    made["cookie"] = piece.head->cookie_size;
  }
  return made;
}

}  // namespace

void print_line(const RecordSizes& sizes) {
  json visit;
  for (const Side side : kSides) {
    json& records = visit[name_of(side)] = json::array();
    for (const uint16_t size : sizes[side]) {
      records.push_back({{"size", size}});
    }
  }
  std::cout << visit << '\n';
}

void print_line(const Transcript& transcript) {
  json visit = {{"random", fmt::format("{:02x}", fmt::join(transcript.client_random, ""))},
                {"resumed", transcript.resumed},
                {"http2", transcript.protocol == Protocol::kHttp2}};
  for (const Side side : kSides) {
    json& records = visit[name_of(side)] = json::array();
    for (const Event& event : transcript.events[side]) {
      if (event.size > 0) {
        json pieces = json::array();
        std::ranges::transform(event.pieces, std::back_inserter(pieces), describe);
        records.push_back({{"size", event.size}, {"pieces", std::move(pieces)}});
      }
    }
  }
  std::cout << visit << '\n';
}

}  // namespace refract::cover
