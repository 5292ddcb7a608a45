#pragma once

#include "device/names.hpp"
#include "device/search_list.hpp"

namespace refract::device {

inline constexpr uint16_t kDnsPort = 53;

// Answers a DNS query without asking anybody: a host has one IPv4 address, which stands for its
// name. Empty if `query` is no query.
Bytes answer_query(ByteView query, Names& names, const DirectRules& rules,
                   const SearchList& search);

}  // namespace refract::device
