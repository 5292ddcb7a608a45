#pragma once

// Spares the hellos of connections that a browser will not need.
//
// A browser dials a new host up to six times, since only a TLS handshake shows whether one
// connection will do, as it does with HTTP/2. It then hangs up on those that are still dialling. So
// the program hears of the others' success only once the first has shaken hands. Over HTTP/1.1 that
// costs them one round trip. See journal/decisions/spare-dials.md.

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "client/tunnels/session.hpp"

namespace refract::client {

class SpareDials {
 public:
  // A stream has reached `host`. Returns whether the program must wait to hear so.
  bool holds(StreamId id, const std::string& host, Instant now);
  void wrote(StreamId id, ByteView bytes, bool was_answered, Instant now);
  void closed(StreamId id, const std::string& host);
  // The streams whose wait is over. Some may have been closed.
  std::vector<StreamId> take_due(Instant now);

 private:
  struct Handshake {
    std::vector<StreamId> held;
    // Nothing is held for longer, unless the first stream gets on.
    Instant until;
    bool has_begun = false;
  };

  // The first stream to each host, for as long as it is open. A program that dials again after that
  // one's handshake needs more than one.
  absl::btree_map<std::string, StreamId> firsts_;
  absl::btree_map<StreamId, Handshake> handshakes_;
};

}  // namespace refract::client
