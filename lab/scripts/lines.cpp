#include "lines.hpp"

#include <fmt/ranges.h>

#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "wire/error.hpp"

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

Piece piece_from(const json& described) {
  const auto* kind = std::ranges::find(kKinds, described.at("kind").get<std::string>());
  Piece piece{.kind = static_cast<Piece::Kind>(kind - kKinds.begin()),
              .stream = described.at("stream"),
              .size = described.at("size"),
              .last = described.at("last")};
  if (described.contains("request")) {
    const std::string request = described.at("request");
    const size_t space = request.find(' ');
    piece.head = Head{.method = request.substr(0, space),
                      .target = request.substr(space + 1),
                      .cookie_size = described.at("cookie")};
  }
  return piece;
}

std::ifstream open(const std::string& path) {
  std::ifstream file(path);
  if (!file) {
    throw Error("cannot read {}", path);
  }
  return file;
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

std::vector<Transcript> read_transcripts(const std::string& path) {
  std::vector<Transcript> transcripts;
  std::ifstream file = open(path);
  for (std::string line; std::getline(file, line);) {
    const json visit = json::parse(line);
    Transcript& transcript = transcripts.emplace_back();
    transcript.protocol = visit.at("http2") ? Protocol::kHttp2 : Protocol::kHttp1;
    for (const Side side : kSides) {
      for (const json& record : visit.at(name_of(side))) {
        Event& event = transcript.events[side].emplace_back(Event{.size = record.at("size")});
        std::ranges::transform(record.at("pieces"), std::back_inserter(event.pieces), piece_from);
      }
    }
  }
  return transcripts;
}

std::vector<std::vector<std::string>> read_requests(const std::string& path, size_t count) {
  std::vector<std::vector<std::string>> visits;
  std::ifstream file = open(path);
  for (std::string line; visits.size() < count && std::getline(file, line);) {
    visits.push_back(json::parse(line));
  }
  if (visits.size() < count) {
    throw Error("{} has {} visits, not {}", path, visits.size(), count);
  }
  return visits;
}

}  // namespace refract::cover
