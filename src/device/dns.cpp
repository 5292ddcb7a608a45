#include "device/dns.hpp"

#include <absl/strings/str_split.h>

namespace refract::device {
namespace {

constexpr size_t kHeaderSize = 12, kLongestName = 254, kLongestLabel = 63;
constexpr uint16_t kIsAnswer = 0x8000, kOpcode = 0x7800, kTruncated = 0x200,
                   kWantsRecursion = 0x100, kRecurses = 0x80;
constexpr uint16_t kInternet = 1, kA = 1, kAaaa = 28, kSvcb = 64, kHttps = 65;
constexpr uint16_t kNameInQuestion = 0xc000 | kHeaderSize;

enum Code : uint8_t {
  kFine = 0,
  kMalformed = 1,
  kFailed = 2,
  kNoSuchName = 3,
  kUnsupported = 4,
  kRefused = 5
};

// No relay can reach these, so none should hear of them. The last tells Firefox to leave its own
// DNS off.
bool is_private(const std::string& name) {
  const std::string dotted = "." + name;
  return name.find('.') == std::string::npos ||
         std::ranges::any_of(
             std::array{".arpa", ".home", ".internal", ".invalid", ".lan", ".local", ".localdomain",
                        ".localhost", ".onion", ".use-application-dns.net"},
             [&](const char* end) { return dotted.ends_with(end); });
}

// With a last dot. A dot within a label becomes a letter that no host's name has.
std::string read_name(Reader& in) {
  std::string name;
  for (ByteView label; !(label = in.prefixed(1)).empty();) {
    std::ranges::replace_copy(as_text(label), std::back_inserter(name), '.', '?');
    name += '.';
    if (label.size() > kLongestLabel || name.size() > kLongestName) {
      in.fail();
    }
  }
  return name;
}

void skip_name(Reader& in) {
  size_t size = in.u8();
  for (; size != 0 && size <= kLongestLabel; size = in.u8()) {
    in.bytes(size);
  }
  // The rest of a pointer.
  in.bytes(size == 0 ? 0 : 1);
}

}  // namespace

Bytes answer_query(ByteView query, Names& names, const DirectRules& rules,
                   const SearchList& search) {
  Reader in(query);
  const uint16_t id = in.u16(), flags = in.u16(), questions = in.u16();
  in.bytes(6);
  if (!in.ok() || (flags & kIsAnswer) != 0) {
    return {};
  }
  const auto asked = plain_name(read_name(in));
  const auto name = asked ? search.meant_by(*asked, rules) : std::nullopt;
  const uint16_t type = in.u16(), network = in.u16();
  const bool is_sound = in.ok() && questions == 1;

  const auto reply = [&](Code code, std::optional<IpAddress> address = std::nullopt) {
    Writer out;
    out.u16(id).u16(kIsAnswer | kRecurses | (flags & (kOpcode | kWantsRecursion)) | code);
    out.u16(is_sound ? 1 : 0).u16(address ? 1 : 0).u32(0);
    if (is_sound) {
      out.bytes(query.first(query.size() - in.remaining()).subspan(kHeaderSize));
    }
    if (address) {
      out.u16(kNameInQuestion)
          .u16(kA)
          .u16(kInternet)
          .u32(Names::kTimeToLive / 1s)
          .prefixed(2, address->raw());
    }
    return out.take();
  };
  if (!is_sound) {
    return reply(kMalformed);
  }
  if ((flags & kOpcode) != 0 || network != kInternet) {
    return reply(kUnsupported);
  }
  if (!name || (is_private(*name) && !rules.covers(*name))) {
    return reply(kNoSuchName);
  }
  if (type == kA) {
    const auto address = names.assign(*name);
    return reply(address ? kFine : kFailed, address);
  }
  // To deny other records would be a wrong answer: without an MX, mail goes to another host.
  return reply(type == kAaaa || type == kSvcb || type == kHttps ? kFine : kUnsupported);
}

Bytes refuse_query(ByteView query) {
  Reader in(query);
  const uint16_t id = in.u16(), flags = in.u16();
  return Writer()
      .u16(id)
      .u16(kIsAnswer | kRecurses | (flags & kWantsRecursion) | kRefused)
      .bytes(in.rest())
      .take();
}

bool is_truncated(ByteView answer) { return (Reader(answer).u32() & kTruncated) != 0; }

std::optional<std::string> asked_name(ByteView query) {
  Reader in(query);
  in.bytes(kHeaderSize);
  return plain_name(read_name(in));
}

Bytes make_query(uint16_t id, const std::string& plain_name, bool for_ipv6) {
  Writer out;
  out.u16(id).u16(kWantsRecursion).u16(1).u16(0).u32(0);
  const std::vector<std::string> labels = absl::StrSplit(plain_name, '.');
  for (const std::string& label : labels) {
    out.prefixed(1, as_bytes(label));
  }
  return out.u8(0).u16(for_ipv6 ? kAaaa : kA).u16(kInternet).take();
}

std::optional<std::vector<IpAddress>> read_answer(ByteView answer, ByteView query) {
  Reader in(answer);
  const uint16_t id = in.u16(), flags = in.u16(), questions = in.u16(), records = in.u16();
  in.bytes(4);
  const ByteView question = query.subspan(kHeaderSize);
  const int code = flags & 15;
  if (id != Reader(query).u16() || (flags & kIsAnswer) == 0 || questions != 1 ||
      (code != kFine && code != kNoSuchName) ||
      !std::ranges::equal(in.bytes(question.size()), question)) {
    return std::nullopt;
  }
  std::vector<IpAddress> addresses;
  for (size_t record = 0; record < records && in.ok(); ++record) {
    skip_name(in);
    const uint16_t type = in.u16();
    in.bytes(6);
    const ByteView data = in.prefixed(2);
    if ((type == kA && data.size() == 4) || (type == kAaaa && data.size() == 16)) {
      addresses.push_back(IpAddress::from_bytes(data));
    }
  }
  return in.ok() ? std::optional(addresses) : std::nullopt;
}

}  // namespace refract::device
