#include <fmt/format.h>

#include "cover/request_writer.hpp"

namespace refract::cover {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kCookieField = "\r\nCookie: ";
constexpr std::string_view kHeadEnd = "\r\n\r\n";

class Http1Writer final : public RequestWriter {
 public:
  Http1Writer(const Profile& profile, const Visit& visit, crypto::Random& random)
      : RequestWriter(profile, visit, random) {}

 private:
  void write_head(const Part& part, const Request& request) override {
    std::string head =
        fmt::format("{} {} HTTP/1.1\r\nHost: {}", request.method, request.target, profile_.host);
    if (request.body_size) {
      head += fmt::format("\r\nContent-Length: {}", *request.body_size);
    }
    const size_t least_cookie = kCookieField.size() + cookie_minimum(request);
    const size_t reserved = kHeadEnd.size() + (request.carries_offer ? least_cookie : 0);
    const auto line = [](const Field& field) {
      return fmt::format("{}{}: {}", kLineEnd, field.first, field.second);
    };
    const size_t room = part.size - std::min<size_t>(part.size, head.size() + reserved);
    for (const Field& field :
         fitting(request, room, [&](const Field& each) { return line(each).size(); })) {
      head += line(field);
    }
    const size_t spare =
        std::max<size_t>(part.size, head.size() + reserved) - head.size() - kHeadEnd.size();
    if (spare < least_cookie) {
      // RFC 9112 section 5: a field's value may be followed by white space.
      out_.bytes(as_bytes(head.append(spare, ' ')));
    } else {
      out_.bytes(as_bytes(head.append(kCookieField)));
      write_cookie(spare - kCookieField.size(), request);
    }
    out_.bytes(as_bytes(kHeadEnd));
  }

  void write_body(const Part& part) override { write_payload(part); }
  [[nodiscard]] size_t payload_of(const Part& part) const override { return part.size; }
};

}  // namespace

std::unique_ptr<RequestWriter> RequestWriter::http1(const Profile& profile, const Visit& visit,
                                                    crypto::Random& random) {
  return std::make_unique<Http1Writer>(profile, visit, random);
}

}  // namespace refract::cover
