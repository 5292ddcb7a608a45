#include "io/relay/dns_answer.hpp"

#include <arpa/nameser.h>

namespace refract::io {
namespace {

// An answer can have 4,000, and a dial tries six of a family.
constexpr int kMostRecords = 64;
constexpr size_t kMostAddresses = 16;

}  // namespace

std::optional<std::vector<IpAddress>> addresses_in(ByteView answer) {
  ns_msg message;
  if (ns_initparse(answer.data(), static_cast<int>(answer.size()), &message) != 0) {
    return std::nullopt;
  }
  std::vector<IpAddress> addresses;
  const int records = std::min<int>(ns_msg_count(message, ns_s_an), kMostRecords);
  for (int index = 0; index < records && addresses.size() < kMostAddresses; ++index) {
    ns_rr record;
    if (ns_parserr(&message, ns_s_an, index, &record) != 0) {
      return std::nullopt;
    }
    if (record.rr_class == ns_c_in &&
        ((record.type == ns_t_a && record.rdlength == NS_INADDRSZ) ||
         (record.type == ns_t_aaaa && record.rdlength == NS_IN6ADDRSZ))) {
      addresses.push_back(IpAddress::from_bytes({record.rdata, record.rdlength}));
    }
  }
  return addresses;
}

}  // namespace refract::io
