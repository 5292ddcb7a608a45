#include "io/station/control.hpp"

#include <httplib.h>

#include "crypto/aead.hpp"
#include "io/station/descriptor.hpp"
#include "io/station/http_server.hpp"
#include "io/station/refusal.hpp"
#include "io/station/socket_address.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

using crypto::Aead;
using crypto::Key;

constexpr size_t kMaxMessage = 64 << 20;
// A longer request has to show in its head that its sender holds the key.
constexpr size_t kMaxUnproven = 64 << 10;
constexpr const char* kProof = "Refract-Length-Proof";
constexpr const char* kType = "application/octet-stream";

// A fresh salt, then the message under a key of its own.
std::string seal(const Key& key, const Json& message) {
  const Bytes plain = Json::to_cbor(message);
  const Key salt = system_random().key();
  Writer out;
  const MutableBytes sealed = out.bytes(salt).reserve(plain.size() + Aead::kTagSize);
  Aead(crypto::derive(key, "control", {salt})).seal(0, {}, plain, sealed);
  return std::string(as_text(out.view()));
}

std::optional<Json> open(const Key& key, std::string_view text) {
  if (text.size() < sizeof(Key) + Aead::kTagSize) {
    return std::nullopt;
  }
  Reader in(as_bytes(text));
  const Aead aead(crypto::derive(key, "control", {in.bytes(sizeof(Key))}));
  Bytes plain(in.remaining() - Aead::kTagSize);
  if (!aead.open(0, {}, in.rest(), plain)) {
    return std::nullopt;
  }
  return Json::from_cbor(plain);
}

// So that no other reply, and no request, passes for the reply to this one.
Key reply_key(const Key& key, std::string_view sealed_request) {
  return crypto::derive(key, "reply", {as_bytes(sealed_request).first(sizeof(Key))});
}

std::string length_proof(const Key& key, uint64_t length) {
  return to_hex(crypto::derive(key, "length", {Writer().u64(length).view()}));
}

size_t longest_request(const Key& key, const Http1Head& head) {
  const std::string proof = length_proof(key, head.content_length.value_or(0));
  const bool proven = crypto::same_bytes(as_bytes(head.find(kProof).value_or("")), as_bytes(proof));
  return proven ? kMaxMessage : kMaxUnproven;
}

}  // namespace

Json ask_node(const config::Node& node, const Key& key, const Json& request) {
  const std::string sealed = seal(key, request);
  if (sealed.size() > kMaxMessage) {
    throw Error("the changed files exceed {} MB; apply fewer at a time", kMaxMessage >> 20);
  }
  httplib::Client client(node.address.to_string(), node.port);
  client.set_connection_timeout(2s);
  client.set_read_timeout(request.empty() || request.contains("show") ? 2s : 30s);
  const httplib::Result result =
      client.Post("/control", {{kProof, length_proof(key, sealed.size())}}, sealed, kType);
  if (!result) {
    throw Error("no answer from {}", Endpoint{node.address, node.port}.to_string());
  }
  if (result->status == 404) {
    throw Error("it runs without a node key, and takes no orders");
  }
  const std::optional<Json> reply = open(reply_key(key, sealed), result->body);
  if (!reply) {
    throw Error("{}", kHasAnotherKey);
  }
  if (reply->contains("error")) {
    throw Error("{}", reply->at("error").get<std::string>());
  }
  return *reply;
}

std::string content_of(const Json& reply) {
  const auto content = reply.find("content");
  if (content == reply.end() || !content->is_binary()) {
    throw Error("it hands back no files; upgrade it");
  }
  return std::string(as_text(content->get_binary()));
}

bool takes_orders(const config::Node& node) {
  httplib::Client client(node.address.to_string(), node.port);
  client.set_connection_timeout(2s);
  client.set_read_timeout(2s);
  const httplib::Result result = client.Post("/control", "?", kType);
  return result && result->status == 403;
}

bool is_known_down(const config::Node& node) {
  const SocketAddress to = SocketAddress::of({node.address, node.port});
  const Descriptor caller(
      checked(socket(to.any.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  constexpr timeval kPatience{.tv_sec = 2};
  checked(setsockopt(caller.get(), SOL_SOCKET, SO_SNDTIMEO, &kPatience, sizeof kPatience),
          "set a timeout");
  constexpr int kOn = 1;
  checked(setsockopt(caller.get(), SOL_IP, IP_RECVERR, &kOn, sizeof kOn), "ask for ICMP errors");
  return connect(caller.get(), &to.any, to.size()) != 0 && errno == ECONNREFUSED &&
         !has_icmp_error(caller.get());
}

ControlPort::ControlPort(const config::Node& node, const Key& key, Answer answer) {
  const auto serve = [key,
                      answer = std::move(answer)](const std::string& body) -> HttpServer::Response {
    const std::optional<Json> request = open(key, body);
    if (!request) {
      return {.status = 403};
    }
    Json reply;
    try {
      reply = answer(*request);
    } catch (const std::exception& error) {
      reply = {{"error", error.what()}};
    }
    return {.type = kType, .body = seal(reply_key(key, body), reply)};
  };
  const auto longest = [key](const Http1Head& head) { return longest_request(key, head); };
  server_ = std::make_unique<HttpServer>(Endpoint{node.address, node.port},
                                         HttpServer::Routes{{"/control", {serve, longest}}});
}

ControlPort::~ControlPort() = default;

}  // namespace refract::io
