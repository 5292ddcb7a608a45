#pragma once

#include <functional>
#include <map>

#include "cover/learn/key_log.hpp"
#include "cover/learn/transcript.hpp"
#include "tcp/learner.hpp"
#include "tcp/segment.hpp"

namespace refract::cover {

// How many connections were left out, by the reason: a phrase such as "did not use TLS 1.3".
using Skipped = std::map<std::string, size_t, std::less<>>;

// Turns one capture's packets into transcripts of the connections to one host.
class Dissector {
 public:
  struct Result {
    std::vector<Transcript> transcripts;
    Skipped skipped;
    // It has seen the first of the host's connections.
    tcp::HabitsLearner habits;
  };

  // `keys` must outlive it.
  Dissector(std::string host, const KeyLog& keys);
  ~Dissector();

  // `packet` starts at the IP header. Returns why it was left out, if it was.
  std::string_view add(ByteView packet, Instant captured);
  Result finish();

 private:
  class Flow;

  void retire(Flow& flow);

  std::string host_;
  const KeyLog& keys_;
  // By client and server.
  std::map<std::pair<Endpoint, Endpoint>, std::unique_ptr<Flow>> flows_;
  size_t habit_flows_ = 0;
  Result result_;
};

}  // namespace refract::cover
