#include "io/client/status_text.hpp"

namespace refract::io {

using client::Status;

std::string_view describe(Status status) {
  switch (status) {
    case Status::kConnecting:
      return "connecting";
    case Status::kConnected:
      return "connected";
    case Status::kLittleRoom:
      return "little room: a relay answers, but the decoys that work from this network carry so "
             "little that pages are slow, and some may fail. Try another network, or a newer "
             "bundle";
    case Status::kNoRoom:
      return "no room: a relay answers, but no decoy that works from this network can carry a "
             "page, so connections are refused until one does. Try another network, or a newer "
             "bundle";
    case Status::kPagesWait:
      return "pages wait: the station is crowded. Messages pass, and pages and files take turns";
    case Status::kNoDecoy:
      return "no decoy: the bundle's sites have asked not to be used. Get a newer bundle";
    case Status::kNoStation:
      return "no station on this network: the decoys answer, but no relay has yet. Either no route "
             "to them passes a station, or it takes no new users for now, or HTTPS scanning or a "
             "tool such as GoodbyeDPI alters the connections too much, or the clock is a day off. "
             "Try later, without such tools, on another network, or with a newer bundle";
    case Status::kStationBusy:
      return "station busy or away: it has answered on this network, but takes no connection now. "
             "Leave this program running, and it goes on trying. If that lasts for an hour, try "
             "another network, or a newer bundle";
    case Status::kSlowNetwork:
      return "slow network: handshakes take longer than a station waits. Pause other uploads and "
             "downloads on this connection, or try another network";
    case Status::kIntercepted:
      return "intercepted: something answers in the decoys' place, with a certificate that is not "
             "theirs. Log in to this network if it has a sign-in page, or switch off HTTPS "
             "scanning in your antivirus or proxy";
    case Status::kHandshakesFail:
      return "handshakes fail: connections to the decoys open, and are then cut, altered or left "
             "unanswered for seconds. Log in to this network if it has a sign-in page, pause other "
             "uploads, switch off any tool that rewrites them, or try another network or a newer "
             "bundle";
    case Status::kNoNetwork:
      return "no network: none of the decoys can be reached, or none within seconds";
    case Status::kClockWrong:
      return "clock wrong: this computer's date does not fit the bundle or the decoys' "
             "certificates. Set the clock, or get a newer bundle if it is right";
  }
  return {};
}

}  // namespace refract::io
