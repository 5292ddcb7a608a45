#pragma once

// Serves the local page to its own user, and to nobody else.
//
// A web page can time a connection to loopback, and so find a port that is open. This one lies at a
// random address of 127.0.0.0/8, among about 4 * 10^11 pairs of address and port. Its paths begin
// with a secret, and any request that is not the page's own is reset without a byte.

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>

#include "wire/http1.hpp"

namespace refract::page {

class Server {
 public:
  struct Answer {
    std::string_view type;
    std::string body;
    // Called once it has been sent, or has failed to be.
    std::function<void()> then;
  };
  // `name` follows the secret. A GET has no `posted` text. With no answer the request is reset.
  using Handler = std::function<std::optional<Answer>(std::string_view name,
                                                      const std::optional<std::string>& posted)>;

  // Throws Error.
  Server(asio::io_context& io, Handler handler);

  [[nodiscard]] std::string url() const { return "http://" + host_ + root_; }

 private:
  class Exchange;

  void accept();
  [[nodiscard]] bool admits(const Http1Head& request) const;

  Handler handler_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_;
  std::string host_;
  // The secret, between slashes.
  std::string root_;
};

}  // namespace refract::page
