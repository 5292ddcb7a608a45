#pragma once

// lab-web's users, in virtual time.

#include <nlohmann/json.hpp>

#include "rehearsal/connection.hpp"
#include "web/pages.hpp"

namespace refract::model {

// Each activity returns lines like lab-web's.
class User {
 public:
  using Lines = std::vector<nlohmann::json>;

  // It is given each page's load, with the reading after it, and returns that load's line.
  using Loader = std::function<nlohmann::json(const std::function<nlohmann::json()>&)>;

  User(client::World& world, Dialer dial, Loader loader)
      : world_(world), dial_(std::move(dial)), loader_(std::move(loader)) {}

  // The size of its TLS hellos, which is libcurl's unless it is set.
  size_t hello = 517;

  // A browser that `lingers` keeps its connections open while its user reads.
  Lines browse(uint64_t seed, web::Dice dice, size_t pages, bool lingers);
  // A real browser's habits, and the traces of the pages that it loads.
  Lines replay(const nlohmann::json& session);
  // One small page a minute, each over a new connection.
  Lines poll(size_t pages);
  // Beside a quiet connection, dials a new host once a minute, and gives up before a word.
  Lines knock(web::Dice dice, size_t times);
  // As scp receives it: the sender stays within a window.
  Lines copy(size_t bytes);
  // Sends 50 bytes every `interval`, and says when each was echoed.
  Lines talk(size_t messages, Duration interval);
  Lines transfer(size_t down, size_t up);
  // Counts stalls in 40 s at 1.5 Mbit/s, and says how near the buffer came to running dry.
  Lines watch_video();
  // Says how late each push came, and how many bytes the silence cost.
  Lines chat(web::Dice dice);
  // As in `bench promises`: how long after each crash of its relay a new stream brings a byte.
  Lines outlive_crashes(web::Dice dice, size_t crashes);
  // As in that benchmark with no fault: short calls to one host, each over a new connection.
  Lines churn(web::Dice dice, size_t seconds);

 private:
  struct Host {
    std::shared_ptr<Connection> connection;
    bool secured = false;
    // Requests that wait for the handshake.
    std::vector<web::Request> waiting;
  };

  nlohmann::json play(const web::Plan& plan);
  void start(const web::Request& request);
  // Moves `bytes` in pieces, of which `window` bytes are under way at a time.
  void move(Connection& connection, size_t bytes, size_t window, bool upward);
  void send_piece(Connection& connection, bool upward);
  [[nodiscard]] uint64_t wire() const { return world_.up.bytes + world_.down.bytes; }
  std::shared_ptr<Connection> call(size_t up, size_t down, const std::function<void()>& done);

  client::World& world_;
  Dialer dial_;
  Loader loader_;
  std::map<std::string, Host> hosts_;
  size_t unanswered_ = 0;
  // Of the one large transfer.
  size_t unsent_ = 0;
};

}  // namespace refract::model
