#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cover/profile.hpp"
#include "cover/visitor.hpp"
#include "cover/websocket.hpp"
#include "crypto/offer.hpp"

namespace refract::cover {

// The fields that a profile keeps, by how much a head needs them: those that decide what the answer
// is and those that servers log come first.
inline constexpr std::array kPublicFields{"expect",
                                          "content-type",
                                          "range",
                                          "accept-encoding",
                                          "user-agent",
                                          "accept",
                                          "accept-language",
                                          "cache-control",
                                          "connection",
                                          "te",
                                          "priority",
                                          "upgrade-insecure-requests",
                                          "sec-fetch-dest",
                                          "sec-fetch-mode",
                                          "sec-fetch-site",
                                          "sec-fetch-user",
                                          "sec-ch-ua",
                                          "sec-ch-ua-mobile",
                                          "sec-ch-ua-platform"};

// A cookie field of this size holds an offer, in either version of HTTP.
inline constexpr size_t kOfferRoom = crypto::kOfferChars + 12;

// Whether a first request can do without a field, where its visitor has too short a cookie for the
// offer. A browser's has enough of those with no cookie at all.
bool yields_to_offer(std::string_view field);

// Spells a visit's requests as valid HTTP that fills the client's records exactly. A head keeps as
// many of the learned fields as fit, and a random cookie takes up the rest.
class RequestWriter {
 public:
  using Field = std::pair<std::string_view, std::string_view>;

  static std::unique_ptr<RequestWriter> make(const Profile& profile, const Visit& visit,
                                             crypto::Random& random);
  virtual ~RequestWriter() = default;

  void set_system(System system) { system_ = system; }
  // Each of the client's records once, in order.
  Visitor::Content write(size_t step);

  // Whatever the server has sent.
  void handle(const Piece& piece) {
    handle_frame(piece.frame);
    frames_.handle(piece);
  }
  // An HTTP/2 control frame from the server.
  virtual void handle_frame(ByteView /*frame*/) {}
  // False while flow control holds the record back.
  [[nodiscard]] virtual bool may_write(size_t /*step*/) const { return true; }
  // The record begins with the rest of a frame, so that no other may come before it.
  [[nodiscard]] virtual bool continues_frame(size_t /*step*/) const { return false; }

 protected:
  struct Request {
    std::string_view method;
    std::string_view target;
    std::vector<Field> fields;
    // Nothing if it has no body.
    std::optional<uint64_t> body_size;
    bool carries_offer = false;
    bool opens_socket = false;
  };

  RequestWriter(const Profile& profile, const Visit& visit, crypto::Random& random);

  // Each appends part.size bytes, or more if that cannot be done.
  virtual void write_head(const Part& part, const Request& request) = 0;
  virtual void write_body(const Part& part) = 0;
  virtual void write_control(const Part& /*part*/) {}
  // How many of a body part's bytes count toward Content-Length.
  [[nodiscard]] virtual size_t payload_of(const Part& part) const = 0;

  // Those of the request's fields that fit into `room` bytes, in the visitor's order.
  static std::vector<Field> fitting(const Request& request, size_t room,
                                    const std::function<size_t(const Field&)>& size_of);
  // A cookie of `size` characters, at least cookie_minimum().
  void write_cookie(size_t size, const Request& request);
  [[nodiscard]] static size_t cookie_minimum(const Request& request);
  // A body part's payload: noise, and in a form's last bytes what makes that a form.
  void write_payload(const Part& part);
  [[nodiscard]] std::span<const Part> parts_of(size_t step) const;

  const Profile& profile_;
  // As in the visit, but adding up to their records' sizes.
  std::vector<Part> parts_;
  Writer out_;

 private:
  // Of a request with a multipart body.
  struct Form {
    uint64_t left = 0;
    std::string ending;
  };

  static std::unique_ptr<RequestWriter> http1(const Profile&, const Visit&, crypto::Random&);
  static std::unique_ptr<RequestWriter> http2(const Profile&, const Visit&, crypto::Random&);

  [[nodiscard]] Request request_of(const Part& head);
  // What a browser on our system says, where one on Linux said `value`.
  [[nodiscard]] std::string_view on_our_system(std::string_view value);

  crypto::Random& random_;
  FrameWriter frames_{random_};
  // Empty unless the visit opens a WebSocket.
  std::string socket_key_;
  System system_ = System::kLinux;
  std::string user_agent_;
  bool offered_ = false;
  std::optional<size_t> offer_at_;
  size_t cookie_size_ = 0;
  // So many of the last bytes in `out_` are noise.
  size_t noise_ = 0;
  std::map<uint32_t, Form> forms_;
};

}  // namespace refract::cover
