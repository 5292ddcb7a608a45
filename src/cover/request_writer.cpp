#include "cover/request_writer.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <utility>

namespace refract::cover {
namespace {

constexpr std::string_view kCookieName = "s=";
constexpr std::string_view kCookieCharacters =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

// What comes before the first `separator`. `text` keeps what comes after it.
std::string_view cut(std::string_view& text, std::string_view separator) {
  const std::string_view front = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), front.size() + separator.size()));
  return front;
}

size_t rank_of(std::string_view field) {
  const auto is_it = [&](const char* name) {
    return absl::EqualsIgnoreCase({field.data(), field.size()}, name);
  };
  return std::ranges::find_if(kPublicFields, is_it) - kPublicFields.begin();
}

// What comes before a multipart body's first boundary is ignored (RFC 2046, section 5.1.1). So
// noise and then this is a form with one empty field. Without it a server may wait for a boundary
// for ever.
std::string form_ending(std::span<const RequestWriter::Field> fields) {
  for (auto [name, value] : fields) {
    if (absl::EqualsIgnoreCase({name.data(), name.size()}, "content-type") &&
        cut(value, "boundary=").starts_with("multipart/") && !value.empty()) {
      return fmt::format(
          "\r\n--{0}\r\nContent-Disposition: form-data; name=\"a\"\r\n\r\n\r\n--{0}--\r\n", value);
    }
  }
  return "";
}

}  // namespace

bool yields_to_offer(std::string_view field) {
  const absl::string_view name(field.data(), field.size());
  return rank_of(field) > rank_of("user-agent") && !absl::EqualsIgnoreCase(name, "host") &&
         !absl::EqualsIgnoreCase(name, "content-length");
}

std::unique_ptr<RequestWriter> RequestWriter::make(const Profile& profile, const Visit& visit,
                                                   crypto::Random& random) {
  return (profile.protocol_of(visit.socket) == Protocol::kHttp1 ? http1 : http2)(profile, visit,
                                                                                 random);
}

RequestWriter::RequestWriter(const Profile& profile, const Visit& visit, crypto::Random& random)
    : profile_(profile), parts_(visit.parts), random_(random) {
  if (visit.socket) {
    socket_key_ = absl::Base64Escape(std::string(as_text(random.bytes<16>())));
  }
  // What a draw added to a record, or took from it, goes to its last body, or else its last head.
  for (auto first = parts_.begin(); first != parts_.end();) {
    int spare = visit.steps.client[first->step].size - static_cast<int>(kRecordFrame);
    auto elastic = first;
    for (const uint32_t step = first->step; first != parts_.end() && first->step == step; ++first) {
      spare -= first->size;
      elastic = first->kind >= elastic->kind ? first : elastic;
    }
    elastic->size = std::max(0, elastic->size + spare);
  }
}

Visitor::Content RequestWriter::write(size_t step) {
  size_t requests = 0;
  for (const Part& part : parts_of(step)) {
    noise_ = 0;
    requests += part.last && part.kind >= Part::Kind::kHead ? 1 : 0;
    if (part.kind == Part::Kind::kHead) {
      const Request request = request_of(part);
      write_head(part, request);
      if (std::string ending = form_ending(request.fields);
          !ending.empty() && request.body_size >= ending.size()) {
        forms_[part.request] = {*request.body_size, std::move(ending)};
      }
      offered_ = true;
    } else if (part.kind == Part::Kind::kBody) {
      write_body(part);
    } else if (part.kind >= Part::Kind::kMessage) {
      frames_.write(part, out_);
    } else {
      write_control(part);
    }
  }
  return {std::exchange(out_, {}).take(), std::exchange(offer_at_, {}),
          std::exchange(cookie_size_, 0), std::exchange(noise_, 0), requests};
}

void RequestWriter::write_payload(const Part& part) {
  const MutableBytes payload = out_.reserve(payload_of(part));
  random_.fill(payload);
  noise_ = payload.size();
  if (const auto found = forms_.find(part.request); found != forms_.end()) {
    auto& [left, ending] = found->second;
    left -= std::min<uint64_t>(left, payload.size());
    if (left < ending.size()) {
      const size_t due = ending.size() - left;
      std::ranges::copy(as_bytes(ending).first(due), payload.last(due).begin());
      ending.erase(0, due);
      noise_ = 0;
    }
  }
}

std::span<const Part> RequestWriter::parts_of(size_t step) const {
  return std::ranges::equal_range(parts_, step, {}, &Part::step);
}

std::string_view RequestWriter::on_our_system(std::string_view value) {
  constexpr std::string_view kLinux = "X11; Linux x86_64";
  if (system_ == System::kLinux) {
    return value;
  }
  if (const size_t at = value.find(kLinux); at != std::string_view::npos) {
    // Made once, since requests hold views of it. A connection has one browser.
    if (user_agent_.empty()) {
      user_agent_ = std::string(value).replace(at, kLinux.size(), "Windows NT 10.0; Win64; x64");
    }
    return user_agent_;
  }
  return value == R"("Linux")" ? R"("Windows")" : value;
}

RequestWriter::Request RequestWriter::request_of(const Part& head) {
  std::string_view line = profile_.texts[head.text];
  const std::string_view method = cut(line, " ");
  Request request{.method = method,
                  .target = line,
                  .carries_offer = !offered_,
                  .opens_socket = !socket_key_.empty()};
  for (std::string_view rest = profile_.texts[head.fields]; !rest.empty();) {
    std::string_view value = cut(rest, "\n");
    const std::string_view name = cut(value, ": ");
    const bool is_key = absl::EqualsIgnoreCase({name.data(), name.size()}, "sec-websocket-key");
    request.fields.emplace_back(name, is_key ? socket_key_ : on_our_system(value));
  }
  if (head.last) {
    return request;
  }
  uint64_t size = 0;
  bool ended = false;
  for (const Part* part = &head; part != parts_.data() + parts_.size() && !ended; ++part) {
    if (part->kind == Part::Kind::kBody && part->request == head.request) {
      size += payload_of(*part);
      ended = part->last;
    }
  }
  // A request that the visit breaks off must look unfinished.
  request.body_size = size + (ended ? 0 : 1);
  return request;
}

std::vector<RequestWriter::Field> RequestWriter::fitting(
    const Request& request, size_t room, const std::function<size_t(const Field&)>& size_of) {
  std::vector<Field> by_need = request.fields;
  std::ranges::sort(by_need, {}, [&](const Field& field) {
    return std::pair(!request.opens_socket || !is_needed_by_socket(field.first),
                     rank_of(field.first));
  });
  std::vector<Field> kept = request.fields;
  for (const Field& field : by_need) {
    if (const size_t size = size_of(field); size <= room) {
      room -= size;
    } else {
      kept.erase(std::ranges::find(kept, field));
    }
  }
  return kept;
}

size_t RequestWriter::cookie_minimum(const Request& request) {
  return kCookieName.size() + (request.carries_offer ? crypto::kOfferChars : 0);
}

void RequestWriter::write_cookie(size_t size, const Request& request) {
  out_.bytes(as_bytes(kCookieName));
  if (request.carries_offer) {
    offer_at_ = out_.size();
    cookie_size_ = size - kCookieName.size();
  }
  const MutableBytes value = out_.reserve(size - kCookieName.size());
  random_.fill(value);
  for (uint8_t& character : value) {
    character = kCookieCharacters[character % kCookieCharacters.size()];
  }
}

}  // namespace refract::cover
