#include "cover/learn/measurer.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "cover/http2.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

// Those of a recorded request that decide what the answer is, for any type of file.
std::vector<Head::Field> fields_of(const Profile& profile) {
  std::vector<Head::Field> fields{{"accept", "*/*"}};
  const std::vector<Part>& parts = profile.recordings.front().scenes.client.front().parts;
  const auto first = std::ranges::find(parts, Part::Kind::kHead, &Part::kind);
  const std::string lines = first == parts.end() ? "" : profile.texts[first->fields];
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    const std::pair<std::string, std::string> field =
        absl::StrSplit(line, absl::MaxSplits(": ", 1));
    if (const std::string name = absl::AsciiStrToLower(field.first);
        name == "accept-encoding" || name == "user-agent") {
      fields.push_back({name, field.second});
    }
  }
  return fields;
}

// It opens both windows as far as they go.
void write_preface(Writer& out) {
  out.bytes(as_bytes(std::string_view(NGHTTP2_CLIENT_MAGIC)));
  FrameHeader{.length = 12, .type = NGHTTP2_SETTINGS}.write(out);
  out.u16(NGHTTP2_SETTINGS_ENABLE_PUSH).u32(0);
  out.u16(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE).u32(NGHTTP2_MAX_WINDOW_SIZE);
  FrameHeader{.length = 4, .type = NGHTTP2_WINDOW_UPDATE}.write(out);
  out.u32(NGHTTP2_MAX_WINDOW_SIZE - NGHTTP2_INITIAL_CONNECTION_WINDOW_SIZE);
}

}  // namespace

Measurer::Measurer(const Profile& profile)
    : profile_(profile),
      fields_(fields_of(profile)),
      reader_(HttpReader::make(profile.protocol, Side::kServer)) {}

Bytes Measurer::ask(const std::string& target) {
  item_ = {target};
  head_ = {};
  portioned_ = 0;
  is_answered_ = false;
  const uint32_t stream = 2 * requests_++ + 1;
  if (profile_.protocol == Protocol::kHttp1) {
    std::string text = fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\n", target, profile_.host);
    for (const auto& [name, value] : fields_) {
      text += fmt::format("{}: {}\r\n", name, value);
    }
    return to_bytes(as_bytes(text + "\r\n"));
  }
  std::vector<Head::Field> fields{
      {":method", "GET"}, {":authority", profile_.host}, {":scheme", "https"}, {":path", target}};
  fields.insert(fields.end(), fields_.begin(), fields_.end());
  Bytes block;
  for (const auto& [name, value] : fields) {
    append(block, deflater_.encode({name, value}));
  }
  Writer out;
  if (stream == 1) {
    write_preface(out);
  }
  FrameHeader{static_cast<uint32_t>(block.size()), NGHTTP2_HEADERS,
              NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM, stream}
      .write(out);
  return out.bytes(block).take();
}

Bytes Measurer::handle(ByteView record) {
  const auto pieces = reader_->read(record);
  if (!pieces) {
    throw Error("its answer for {} breaks the rules of HTTP", item_.target);
  }
  Writer reply;
  Answer& answer = item_.answer;
  size_t head = answer.head;
  for (const Piece& piece : *pieces) {
    if (FrameHeader::of(piece.frame).is_settings()) {
      FrameHeader{.type = NGHTTP2_SETTINGS, .flags = NGHTTP2_FLAG_ACK}.write(reply);
    }
    head += piece.kind == Piece::Kind::kHead ? piece.size : 0;
    answer.body += piece.kind == Piece::Kind::kBody ? piece.size : 0;
    if (piece.head) {
      head_ = *piece.head;
      head -= std::min(head, head_.date_size);
    }
    is_answered_ |= piece.last;
  }
  answer.head = std::min<size_t>(head, UINT16_MAX);
  // A server that does not know the length beforehand flushes what it has, in a short record.
  if (!head_.content_length() && answer.body > portioned_ &&
      (record.size() < tls::kMaxPlaintext || is_answered_) &&
      answer.portions.size() <= Stock::kMostPortions) {
    answer.portions.push_back(answer.body - std::exchange(portioned_, answer.body));
  }
  return reply.take();
}

std::optional<Item> Measurer::item() const {
  const Answer& answer = item_.answer;
  if (!is_answered_ || head_.status != 200 || is_too_large() || answer.head == 0 ||
      answer.head > Stock::kLargestHead || answer.portions.size() > Stock::kMostPortions) {
    return std::nullopt;
  }
  Item item = item_;
  const std::string type = head_.find("content-type").value_or("");
  item.type = absl::AsciiStrToLower(type.substr(0, type.find(';')));
  return item;
}

bool Measurer::is_worn() const {
  return requests_ >= kMostRequests || is_too_large() ||
         absl::EqualsIgnoreCase(head_.find("connection").value_or(""), "close");
}

}  // namespace refract::cover
