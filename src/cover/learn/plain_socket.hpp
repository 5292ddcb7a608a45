#pragma once

// Whether a profile's WebSockets may be listed.
//
// A socket that stays plain sends only Pongs. That is valid for any server, but a program that
// awaits a login, or answers messages, then says other things than the script. So sockets are
// played against the real site, and kept only if it treats them as it treated the recorded ones.

#include "cover/visitor.hpp"

namespace refract::cover {

// One such visit, at the script's own pace.
class PlainSocket {
 public:
  // The server's records after its consent to the upgrade.
  struct Pushed {
    double records = 0;
    double bytes = 0;
  };
  struct Finding {
    // What this socket alone shows to be wrong, or empty.
    std::string fault;
    Pushed scripted;
    Pushed heard;
  };

  // Both references must outlive it, and the profile must have a socket.
  PlainSocket(const Profile& profile, Duration round_trip, crypto::Random& random, Instant start);

  // As in Visitor.
  void handle_record(ByteView data, Instant now);
  void handle_close(Instant now);
  [[nodiscard]] Instant next_timer() const;
  // The content of each record that is due.
  std::vector<Bytes> poll(Instant now);

  // It ends at its first fault, to spare the site.
  [[nodiscard]] bool done() const;
  [[nodiscard]] const Finding& finding() const { return finding_; }

 private:
  [[nodiscard]] const Visit& visit() const { return visitor_.player().visit(); }
  void note_end_by_site(Instant now);
  void await_answer_to(const Step& sent, Instant now);

  Visitor visitor_;
  Duration round_trip_;
  Instant start_;
  // By then the site must have answered a message, as the script does.
  Instant answer_due_ = kNever;
  bool is_open_ = false;
  Finding finding_;
};

// Why the site's plain sockets are not like its visitors', as a phrase, or nothing.
std::optional<std::string> objection_to(std::span<const PlainSocket::Finding> findings);

// It must have other visits too.
void drop_sockets(Profile& profile);

}  // namespace refract::cover
