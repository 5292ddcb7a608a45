#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "checker/answers.hpp"
#include "checker/headers.hpp"
#include "checker/trail.hpp"

namespace checker {

// Where a packet is seen. Only the link between the client and the censor loses any, and only
// resets are seen before it: nothing else is sent just once.
enum class Place : uint8_t {
  kLeavingClient,
  kLeavingCensor,
  kReachingDecoy,
  kLeavingDecoy,
  kReachingCensor,
};

// The packets that have entered one direction of a route and have not come out.
class Transit {
 public:
  // A packet is given up when it has been under way for this long.
  static constexpr Time kLongestTrip = 5 * kSecond;

  void enter(const Packet& packet);
  // When the same bytes entered. If they never did, something in between made this packet.
  std::optional<Time> leave(const Packet& packet);
  // Gives up the packets that entered before `time`.
  void expire(Time time);

  // When the first few that were given up entered, and the last. Those close together count as one.
  [[nodiscard]] const std::vector<Time>& missing() const { return missing_; }

 private:
  std::deque<std::pair<uint64_t, Time>> waiting_;
  std::vector<Time> missing_;
};

// The bytes that a client was sent, as far back as any might be sent again.
class History {
 public:
  // False if it was sent other bytes at any of these offsets before.
  bool record(int64_t offset, std::string_view bytes);
  void forget_before(int64_t offset);

 private:
  std::map<int64_t, std::string> pieces_;
};

// The facts about one connection. docs/design/promises.md says what each means.
class Flow {
 public:
  explicit Flow(const Packet& syn);

  // The flow of a SYN that this one was not opened by.
  [[nodiscard]] Flow next(const Packet& syn) const;

  void handle(Place place, const Packet& packet);

  [[nodiscard]] bool opened_by(const Packet& syn) const;
  [[nodiscard]] bool is_over(Time now) const;
  // Lets go of the bytes of a flow that has closed.
  void shrink(Time now);
  // Packets that entered a route in the last second are not called missing.
  nlohmann::json finish(Time now);

 private:
  // Of the server, for long, in an open flow.
  struct Silence {
    Time since = 0;
    Time until = 0;
    // The server's bytes since the handshake.
    int64_t offset = 0;
    // The server had no byte unacknowledged, and left none of the client's so for long.
    bool settled = false;
  };

  void client_sent(const Packet& packet);
  void client_hears(const Packet& packet, std::optional<Time> left_decoy);
  void check_packet(const Packet& packet, int64_t start);
  void check_bare_reset(const Packet& reset);
  void check_headers(const Packet& packet);
  void check_silence(Time now);
  void check_unanswered(Time now);
  void note(const char* event, Time time);

  Endpoint client_;
  Endpoint decoy_;
  Time start_;
  Time last_syn_ = start_;
  Time last_;
  Transit up_;
  Transit down_;
  // What was still on its way up when the client started over.
  Transit first_try_;
  History history_;

  // Offsets count from each side's SYN.
  uint32_t client_base_;
  std::optional<uint32_t> server_base_;
  std::set<int64_t> client_unacknowledged_;  // where segments start
  int64_t decoy_heard_ = 0;
  Time decoy_heard_until_ = 0;
  int64_t server_sent_ = 0;
  int64_t server_acknowledged_ = 0;
  std::optional<int64_t> handoff_;
  // What the client's first bytes after its hello acknowledged.
  std::optional<int64_t> handshake_;
  int64_t client_sent_ = 0;
  // Since then the server has owed an acknowledgement, if it owes any.
  Time client_owed_since_ = 0;
  std::vector<Silence> silences_;
  bool may_be_on_detour_ = true;
  ServerHeaders headers_;
  Answers answers_;
  // From a cause's leaving the censor to its answer's reaching it.
  Time quickest_ack_ = Answers::kLatest;
  Time quickest_reset_ = Answers::kLatest;

  std::map<std::string, std::vector<Time>, std::less<>> events_;
  size_t notes_ = 0;
  Trail trail_;
};

}  // namespace checker
