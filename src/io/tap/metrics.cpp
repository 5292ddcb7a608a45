#include "io/tap/metrics.hpp"

#include <map>

namespace refract::io {
namespace {

using tap::CheckerCounts;
using tap::Count;

struct Family {
  const char* name;
  const char* help;
  const char* label = nullptr;

  void add(Metrics& metrics, uint64_t value, const char* label_value = nullptr) const {
    metrics.counter(name, help, static_cast<double>(value),
                    label == nullptr ? Metrics::Labels{} : Metrics::Labels{{label, label_value}});
  }
};

constexpr Family kPackets{"refract_tap_packets_total", "Frames from the link."};
constexpr Family kHellos{"refract_tap_hellos_total", "Hellos that could bear a tag."};
constexpr Family kChecks{"refract_tap_checks_total", "Public-key tag checks."};
constexpr Family kTags{"refract_tap_tags_total", "Tags found.", "kind"};
constexpr Family kKeys{"refract_tap_key_tags_total", "Tags made with each live station key.",
                       "key"};
constexpr Family kShed{"refract_tap_shed_total", "Work left undone; its flow stays plain.",
                       "reason"};
constexpr Family kActions{"refract_tap_tagged_packets_total", "Packets of tagged flows.", "action"};
constexpr Family kWatches{"refract_tap_watches_total", "Requests to watch a flow."};
constexpr Family kLateWatches{
    "refract_tap_late_watches_total",
    "Watches that came after the decoy's flight, and were given its copy."};
constexpr Family kClaims{"refract_tap_claims_total", "Claims at this gate.", "outcome"};
constexpr Family kRejected{"refract_tap_rejected_total", "Backplane datagrams ignored.", "reason"};
constexpr Family kUnready{"refract_tap_unready_drops_total",
                          "Packets of listed decoys dropped before the tap had caught up."};

constexpr Family kLinkDrops{"refract_tap_link_drops_total",
                            "Frames of the link that were lost here.", "reason"};

struct Row {
  Count count;
  const Family& family;
  const char* label = nullptr;
};

constexpr std::array<Row, static_cast<size_t>(Count::kCounts)> kRows{{
    {Count::kPackets, kPackets},
    {Count::kHellos, kHellos},
    {Count::kRingFull, kShed, "ring_full"},
    {Count::kTableFull, kShed, "table_full"},
    {Count::kTooLong, kShed, "too_long"},
    {Count::kOverMtu, kLinkDrops, "over_mtu"},
    {Count::kReversed, kLinkDrops, "reversed"},
    {Count::kNotReady, kUnready},
    {Count::kMirrored, kActions, "mirrored"},
    {Count::kDiverted, kActions, "diverted"},
    {Count::kHeld, kActions, "held"},
    {Count::kSilenced, kActions, "silenced"},
    {Count::kResets, kActions, "reset"},
    {Count::kStrays, kActions, "sent_to_gate"},
    {Count::kEmitted, kActions, "emitted"},
    {Count::kDeposed, kActions, "deposed"},
    {Count::kRecalled, kActions, "recalled"},
    {Count::kWatches, kWatches},
    {Count::kLateWatches, kLateWatches},
    {Count::kClaimsWon, kClaims, "won"},
    {Count::kClaimsRefused, kClaims, "refused"},
    {Count::kForged, kRejected, "forged"},
    {Count::kReplayed, kRejected, "replayed"},
}};

void report_path(std::span<const tap::Counters> processors, Metrics& metrics) {
  for (const Row& row : kRows) {
    uint64_t sum = 0;
    for (const tap::Counters& counters : processors) {
      sum += counters[row.count];
    }
    row.family.add(metrics, sum, row.label);
  }
  // These show how the queues are spread, and whether the link's frames wait behind relays'.
  for (size_t number = 0; number < processors.size(); ++number) {
    for (const auto& [from, count] :
         {std::pair{"link", Count::kPackets}, std::pair{"relays", Count::kEmitted}}) {
      if (const uint64_t packets = processors[number][count]; packets != 0) {
        metrics.counter("refract_tap_processor_packets_total", "Packets on each processor.",
                        static_cast<double>(packets),
                        {{"processor", std::to_string(number)}, {"from", from}});
      }
    }
  }
}

void report_checkers(std::span<const CheckerCounts> checkers, Metrics& metrics) {
  const auto total = [&](uint64_t CheckerCounts::* field) {
    uint64_t sum = 0;
    for (const CheckerCounts& counts : checkers) {
      sum += counts.*field;
    }
    return sum;
  };
  kChecks.add(metrics, total(&CheckerCounts::checked));
  kTags.add(metrics, total(&CheckerCounts::tags), "tag");
  kTags.add(metrics, total(&CheckerCounts::tokens), "token");
  kTags.add(metrics, total(&CheckerCounts::stale), "stale");
  kShed.add(metrics, total(&CheckerCounts::too_old), "too_old");
  kShed.add(metrics, total(&CheckerCounts::crowded_out), "queue_full");
  kShed.add(metrics, total(&CheckerCounts::withheld), "withheld");
  kShed.add(metrics, total(&CheckerCounts::no_relay), "no_relay");

  CheckerCounts all;
  std::map<uint8_t, uint64_t> by_key;
  for (const CheckerCounts& counts : checkers) {
    for (const auto& [key, tags] : counts.by_key) {
      by_key[key] += tags;
    }
    std::ranges::transform(all.delays, counts.delays, all.delays.begin(), std::plus{});
    all.delay_sum += counts.delay_sum;
  }
  by_key.erase(0);
  for (const auto& [key, tags] : by_key) {
    kKeys.add(metrics, tags, std::to_string(key).c_str());
  }
  metrics.histogram("refract_tap_check_delay_seconds", "From a hello's passing to its check.",
                    CheckerCounts::kDelayBounds, all.delays, all.delay_sum);
}

}  // namespace

void report_tap(std::span<const tap::Counters> processors, std::span<const CheckerCounts> checkers,
                const tap::HousekeepingCounts& housekeeping, uint64_t card_drops,
                Metrics& metrics) {
  report_path(processors, metrics);
  kLinkDrops.add(metrics, card_drops, "card");
  report_checkers(checkers, metrics);
  const auto gauge = [&](const char* name, const char* help, uint64_t value) {
    metrics.gauge(name, help, static_cast<double>(value));
  };
  gauge("refract_tap_flows", "Watched and owned flows.", housekeeping.watched + housekeeping.owned);
  gauge("refract_tap_owned_flows", "Flows whose decoy is silenced.", housekeeping.owned);
  gauge("refract_tap_lingering_flows", "Entries of flows that have ended.", housekeeping.lingering);
  gauge("refract_tap_orphans", "Flows that wait for a successor.", housekeeping.orphans);
  gauge("refract_tap_relays_up", "Relay shards that are heard.", housekeeping.relays_up);
  gauge("refract_tap_taps_up", "Other taps whose daemons are heard.", housekeeping.taps_up);
}

}  // namespace refract::io
