#pragma once

#include <cmath>
#include <deque>

#include "client/fading.hpp"
#include "client/planning/history.hpp"
#include "client/planning/link_meter.hpp"
#include "client/planning/page_forecast.hpp"
#include "tunnel/tunnel.hpp"

namespace refract::client {

// What waiting costs a user, in seconds.
struct Worth {
  // Of a second with a queue. The user waits for its last byte, so a short queue counts for more
  // than its share: for half of `most` at `half` bytes.
  struct Queueing {
    float most;
    float half;
    float per_megabyte;
  };
  // Of a second in which a short message waits for records with room for so many bytes.
  struct Message {
    float weight;
    float bytes;
  };

  Queueing up;
  Queueing down;
  // From so many seconds on a queue counts less and less, since later visits could still meet it.
  float fades_from;
  Message request;
  Message answer;
};
inline constexpr Worth kUsualWorth{
    {1.6F, 770, 0.69F}, {2.5F, 210e3, 2.1F}, 3, {1, 590}, {0.96F, 9200}};

// What a tunnel needs of its flows, now and in the near future.
struct Demand {
  // Bytes that are known to be waiting.
  float up = 0;
  float down = 0;
  // Bytes that will start to wait in each bin: if little comes, and if much does. The two are
  // equally likely.
  std::array<Forecast, 2> expected;
  // How many short exchanges the user will probably wait for in each bin.
  Series exchanges{};
  Worth worth = kUsualWorth;
  // What waits to come down is a transfer's, whatever waits to go up.
  bool is_download = false;
  // How much less than usual a second of waiting matters.
  float patience = 1;
  // What a byte that is still waiting after the last bin will cost on the wire.
  float wire_per_useful = 1.8F;
  // Where room downward is dear it is no cheaper later, so that may rise to this.
  float most_wire_per_useful = 0;
  // How many times over a visit's first bytes are paid for. It favours a few large visits over many
  // small.
  float surcharge = 0;
  // Each flow is charged as so many bytes more.
  float flow_surcharge = 0;
  // Demand that cannot wait, such as a video's, is served as if the thrift were no higher.
  float most_thrift = INFINITY;
  // What the user's link can carry in a second.
  float link_up = 0;
  float link_down = 0;

  // Leaves out what waits that way, and what is expected to.
  void drop(Series Forecast::* way);
  // The demand of an upload that waits beside a download, if there is one.
  [[nodiscard]] std::optional<Demand> upload_beside() const;
};

// The streams of a tunnel that have yet to be of use.
struct Newcomers {
  // The relay has not confirmed them.
  size_t connecting = 0;
  // Their destinations have not answered.
  size_t greeting = 0;
};

// Predicts demand from how programs have been using a tunnel. It sees hosts, sizes and times only.
//
// A burst is all that follows when a program speaks after a pause: a page, a transfer, or a line of
// small talk. Streams need not close at its end, since browsers keep them open.
class DemandModel {
 public:
  // What predict() cannot see in the tunnel.
  struct Setting {
    // Some stream has more to say or to hear.
    bool talking = false;
    const Forecast& supply;
    const LinkMeters& link;
    Duration round_trip{};
    Newcomers newcomers;
    // The bytes on the wire that a byte upward costs.
    float upward_price = 0;
    PageForecaster forecast_page = forecast_page_as_learned;
    // As in PortBudget.
    float port_scarcity = 0;
  };

  explicit DemandModel(std::shared_ptr<History> history);

  void opened_stream(const std::string& host, const tunnel::Tunnel& tunnel, Instant now);
  // A hello is what a program writes to a stream before its first answer.
  void wrote(const std::string& host, size_t bytes, bool is_hello, const tunnel::Tunnel& tunnel,
             Instant now);

  Demand predict(const tunnel::Tunnel& tunnel, const Setting& setting, Instant now);
  [[nodiscard]] Instant last_spoke() const { return last_spoke_; }
  // Nothing is waiting or expected.
  [[nodiscard]] bool quiet(const tunnel::Tunnel& tunnel, Instant now) const;
  // All that it carries can wait: it is no page, transfer or typing, and no stream is new.
  [[nodiscard]] bool can_wait(const tunnel::Tunnel& tunnel, Instant now) const;

 private:
  struct Burst {
    // Of the stream that began it.
    std::string host;
    Instant began{};
    // What that host's bursts have lately come to, if it is known.
    float expected = 0;
    bool is_known = false;
    float up = 0;
    float down = 0;
    size_t streams = 0;
    // How often the program spoke on its one new stream before much had been answered.
    size_t turns = 0;
  };

  void spoke(const std::string& host, const tunnel::Tunnel& tunnel, Instant now);
  void begin_burst(const std::string& host, const tunnel::Tunnel& tunnel, Instant now);
  void observe(const tunnel::Tunnel& tunnel, Instant now);
  [[nodiscard]] bool is_small_talk() const;
  [[nodiscard]] bool spans_hosts(Instant now) const;
  [[nodiscard]] bool is_run_of_calls(Instant now) const;
  [[nodiscard]] bool is_bulk(Instant now) const;
  void expect_talk(Demand& demand, const Setting& setting, Instant now) const;
  void expect_page(Demand& demand, const Setting& setting, Instant now) const;
  void expect_calls(Demand& demand, Instant now) const;
  [[nodiscard]] PageSigns signs(const Demand& demand, const Setting& setting, Instant now) const;
  void expect_bulk(Demand& demand, const Setting& setting, Instant now) const;

  std::shared_ptr<History> history_;
  Burst burst_;
  // When the latest streams were opened.
  std::deque<Instant> opened_;
  // The latest stream's host, and how many streams before it went there with no pause between.
  std::string last_dialled_;
  size_t redials_ = 0;
  // The hosts that were spoken to last, and when. The latest is first.
  std::array<std::pair<std::string, Instant>, 3> hosts_;
  Instant last_spoke_{};
  Instant last_active_{};
  // Since then there have been bytes to send.
  Instant sending_since_{};
  // All that the relay has announced, and the latest of it.
  uint64_t announced_ = 0;
  Fading wave_;
  // The latest of what programs have written.
  Fading writes_;
  // Small talk over a short time.
  Fading keys_{1500ms};
  // A round is a large answer that was taken whole before the next request, with no new stream.
  Fading rounds_{12s};
  uint64_t received_before_round_ = 0;
  bool opened_in_round_ = false;
  // Small rounds in a row, with no pause after their answers.
  size_t batch_ = 0;
  // The bytes of the latest rounds in a row whose pauses were short beside them.
  uint64_t in_pieces_ = 0;
  Instant round_began_{};
  Instant last_answered_{};
  // Streams that were opened, the bytes of their hellos, and their later ones.
  Recent openings_;
  Recent hellos_;
  Recent requests_;
  Recent announcements_;
  Recent arrivals_;
  uint64_t received_ = 0;
};

}  // namespace refract::client
