#pragma once

#include <functional>
#include <map>
#include <memory>

#include "wire/address.hpp"
#include "wire/http1.hpp"

namespace refract::io {

// A small HTTP server on threads of its own, for ports that strangers may reach. It takes one
// request a connection, and holds little for any of them, and not for long. No slow or silent
// connection keeps another waiting.
class HttpServer {
 public:
  struct Response {
    unsigned status = 200;
    std::string type = "text/plain";
    std::string body;
  };

  struct Route {
    // Gets the request's body. Two threads may call it at once.
    std::function<Response(const std::string&)> answer;
    // If set, the route takes POST and not GET. Says how long a body this request may have.
    std::function<size_t(const Http1Head&)> longest_body;
  };

  // By path.
  using Routes = std::map<std::string, Route, std::less<>>;

  // Throws Error if the address is taken. Port 0 takes a free one.
  HttpServer(const Endpoint& listen, Routes routes);
  ~HttpServer();

  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }

 private:
  class Listener;
  class Connection;

  Endpoint endpoint_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace refract::io
