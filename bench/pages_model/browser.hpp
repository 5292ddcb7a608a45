#pragma once

// A real browser in virtual time. A trace says what each request depends on, and the browser's
// habits say which connections carry it. bench/browsers/traces.py describes both.

#include <list>
#include <nlohmann/json.hpp>
#include <variant>

#include "rehearsal/connection.hpp"

namespace refract::model {

class Browser {
 public:
  Browser(client::World& world, Dialer dial, const nlohmann::json& habits);

  // Returns a line like lab-web's, after the time that the user reads the page for.
  nlohmann::json load(const nlohmann::json& page);

 private:
  struct Socket {
    std::shared_ptr<Connection> connection;
    // Its hello has been answered, and then the browser has acted on that.
    bool answered = false;
    bool secured = false;
    bool busy = false;
    // It will carry no further request.
    bool spent = false;
    Instant last_used{};
  };
  struct Host {
    std::string name;
    bool http2 = false;
    Instant resolved = kNever;
    std::list<Socket> sockets;
    std::deque<size_t> waiting;
  };
  struct Request {
    Host* host;
    size_t bytes;
    Duration think;
    bool delayable;
    // Its own answer, and the request that must run before it.
    size_t awaited;
    std::vector<size_t> children;
    std::vector<size_t> followers;
  };

  void read(const nlohmann::json& page);
  void at(Instant when, std::function<void()> action);
  void give_up();
  void ask(size_t request);
  void release_delayed();
  void queue(size_t request);
  void serve(Host& host);
  void dial(Host& host);
  void secured(Host& host, Socket& socket);
  void close_when_idle(Host& host, Socket& socket, Duration limit);
  void send(Socket& socket, size_t request);
  void advance(size_t request);
  [[nodiscard]] size_t habit(const char* name) const { return habits_.at(name); }

  client::World& world_;
  Dialer dial_;
  const nlohmann::json& habits_;
  // What was put off is done only while this lasts.
  std::shared_ptr<std::monostate> tab_ = std::make_shared<std::monostate>();
  std::map<std::string, Host> hosts_;
  std::vector<Request> requests_;
  std::deque<size_t> delayed_;
  size_t delayable_under_way_ = 0;
  size_t unfinished_ = 0;
  size_t dialled_ = 0;
};

}  // namespace refract::model
