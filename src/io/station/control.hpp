#pragma once

// The channel from refractctl to a node: one HTTP POST to the node's backplane address and port,
// with request and reply sealed under a key that only those two hold. docs/reference/formats.md has
// the rest.

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>

#include "config/fleet.hpp"
#include "crypto/key.hpp"

namespace refract::io {

using Json = nlohmann::json;

inline constexpr std::string_view kHasAnotherKey =
    "it has another node key; export its folder again";

// Throws Error if the node cannot be reached, or with the node's own words if it refuses.
Json ask_node(const config::Node& node, const crypto::Key& key, const Json& request);

// The file in a node's reply. Throws Error if there is none: a node that does not know a request
// answers with its status.
std::string content_of(const Json& reply);

// Whether a control port answers there, under whatever key.
bool takes_orders(const config::Node& node);
// Whether its machine says that nothing listens on its port. Silence, or a firewall's ICMP, proves
// nothing.
bool is_known_down(const config::Node& node);

class HttpServer;

class ControlPort {
 public:
  // What it throws goes back to the caller. Two threads may call it at once.
  using Answer = std::function<Json(const Json&)>;

  ControlPort(const config::Node& node, const crypto::Key& key, Answer answer);
  ~ControlPort();

 private:
  std::unique_ptr<HttpServer> server_;
};

}  // namespace refract::io
