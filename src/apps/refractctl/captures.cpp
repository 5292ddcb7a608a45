#include "apps/refractctl/captures.hpp"

#include <list>
#include <map>

#include "cover/learn/sockets.hpp"
#include "io/capture/capture_file.hpp"
#include "io/system/files.hpp"
#include "io/system/os.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

// A packet is stamped before it is written down, so those of two processors or of a card's queues
// pass each other in a file.
constexpr Duration kLongestDisorder = 100ms;
constexpr size_t kMostWaiting = 1 << 16;

struct Opened {
  explicit Opened(const std::string& name) : path(name), file(name), frame(file.next()) {}
  [[nodiscard]] Instant start() const { return frame ? frame->at : kNever; }

  std::string path;
  io::CaptureFile file;
  std::optional<io::CaptureFile::Frame> frame;
};

bool keeps_to(Methods methods, const cover::Transcript& transcript) {
  if (methods < Methods::kSocketMessages && sends_messages(transcript)) {
    return false;
  }
  return std::ranges::all_of(transcript.events.client, [&](const cover::Event& event) {
    return std::ranges::all_of(event.pieces, [&](const cover::Piece& piece) {
      return !piece.head || methods == Methods::kAny || piece.head->method == "GET" ||
             (methods >= Methods::kPost && piece.head->method == "POST");
    });
  });
}

// One capture, which rotation may have cut into several files. Its interfaces may each have seen
// whole connections, as when the captures of both ends were merged, or each only one direction.
class Series {
 public:
  Series(const std::string& host, const cover::KeyLog& keys)
      : host_(host), keys_(keys), together_(host, keys) {}

  // How long after its end a file starts. Nothing if that cannot be its next.
  [[nodiscard]] std::optional<Duration> pause_before(Instant start) const {
    // A card's queues deliver a little out of order.
    constexpr Duration kDisorder = 1ms, kLongestPause = 30s;
    const Duration pause = start - end_;
    return pause > -kDisorder && pause < kLongestPause ? std::optional(pause) : std::nullopt;
  }

  void add(Opened& opened, cover::Skipped& skipped) {
    for (auto& frame = opened.frame; frame; frame = opened.file.next()) {
      const bool is_early = frame->at + kLongestDisorder < end_;
      end_ = std::max(end_, frame->at);
      waiting_.emplace(frame->at, Waiting{to_bytes(frame->packet), frame->interface, is_early,
                                          opened.file.interfaces() > 1});
      dissect_until(end_ - kLongestDisorder, skipped);
    }
    if (opened.file.is_cut_off()) {
      ++skipped[fmt::format("packet is cut off at the end of {}", opened.path)];
    }
  }

  void teach(cover::Learner& learner, Methods methods, cover::Skipped& skipped) {
    dissect_until(kNever, skipped);
    const auto add = [&](cover::Dissector::Result result) {
      if (const size_t count = std::erase_if(
              result.transcripts, [&](const auto& visit) { return !keeps_to(methods, visit); })) {
        result.skipped["used a method that the site has not agreed to"] += count;
      }
      learner.add(std::move(result));
    };
    bool taught = false;
    for (auto& [interface, dissector] : apart_) {
      if (cover::Dissector::Result result = dissector.finish(); !result.transcripts.empty()) {
        add(std::move(result));
        taught = true;
      }
    }
    if (!taught) {
      add(together_.finish());
    }
  }

 private:
  struct Waiting {
    Bytes packet;
    uint32_t interface = 0;
    bool is_early = false;
    bool has_other_interfaces = false;
  };

  // In the order of their times, so that a profile does not depend on whether its file was sorted.
  void dissect_until(Instant time, cover::Skipped& skipped) {
    while (!waiting_.empty() &&
           (waiting_.begin()->first < time || waiting_.size() > kMostWaiting)) {
      const auto first = waiting_.extract(waiting_.begin());
      const Waiting& frame = first.mapped();
      if (const std::string_view why = together_.add(frame.packet, first.key()); !why.empty()) {
        ++skipped[frame.is_early ? "packets are out of order; sort the file with reordercap"
                                 : std::string(why)];
      } else if (frame.has_other_interfaces) {
        apart_.try_emplace(frame.interface, host_, keys_)
            .first->second.add(frame.packet, first.key());
      }
    }
  }

  const std::string& host_;
  const cover::KeyLog& keys_;
  cover::Dissector together_;
  std::map<uint32_t, cover::Dissector> apart_;
  std::multimap<Instant, Waiting> waiting_;
  Instant end_;
};

}  // namespace

cover::Learner::Result learn_from(const std::string& host, const std::vector<std::string>& captures,
                                  const std::vector<std::string>& key_logs, uint8_t version,
                                  Methods methods) {
  cover::KeyLog keys;
  size_t secrets = 0;
  for (const std::string& path : key_logs) {
    secrets += keys.add(io::read_text(path, size_t{1} << 30));
  }
  if (secrets == 0) {
    throw Error("{} has no TLS 1.3 secrets; run the client with SSLKEYLOGFILE set",
                key_logs.front());
  }
  io::os::raise_descriptor_limit();
  std::list<Opened> files(captures.begin(), captures.end());
  files.sort([](const Opened& a, const Opened& b) { return a.start() < b.start(); });

  cover::Skipped skipped;
  std::list<Series> all;
  for (Opened& file : files) {
    const auto pause = [&](const Series& series) {
      return series.pause_before(file.start()).value_or(Duration::max());
    };
    const auto nearest = std::ranges::min_element(all, {}, pause);
    const bool continues = nearest != all.end() && pause(*nearest) != Duration::max();
    (continues ? *nearest : all.emplace_back(host, keys)).add(file, skipped);
  }
  cover::Learner learner(host, version);
  for (; !all.empty(); all.pop_front()) {
    all.front().teach(learner, methods, skipped);
  }
  try {
    cover::Learner::Result result = std::move(learner).finish();
    result.skipped.merge(skipped);
    return result;
  } catch (const Error& error) {
    std::string cause = error.what();
    for (const auto& [reason, count] : skipped) {
      cause += fmt::format("; {} {}", count, reason);
    }
    throw Error("{}", cause);
  }
}

}  // namespace refract::ctl
