#pragma once

#include "device/names.hpp"
#include "device/search_list.hpp"

namespace refract::device {

inline constexpr uint16_t kDnsPort = 53;

// Answers a DNS query without asking anybody: a host has one IPv4 address, which stands for its
// name. Empty if `query` is no query.
Bytes answer_query(ByteView query, Names& names, const DirectRules& rules,
                   const SearchList& search);
Bytes refuse_query(ByteView query);

// The answer did not fit a datagram.
bool is_truncated(ByteView answer);
// The plain_name() that a query asks about.
std::optional<std::string> asked_name(ByteView query);
Bytes make_query(uint16_t id, const std::string& plain_name, bool for_ipv6);
// Nothing unless it answers `query`, with addresses or with a denial.
std::optional<std::vector<IpAddress>> read_answer(ByteView answer, ByteView query);

}  // namespace refract::device
