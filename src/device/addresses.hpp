#pragma once

#include "wire/address.hpp"

namespace refract::device {

// The device's addresses are from 240.0.0.0/5, which no network uses, and which is so large that
// none need ever stand for a second name. packaging/refract-device has the first two as well.
inline constexpr uint32_t kOwn = 0xf0000001, kPeer = 0xf0000002;
inline constexpr uint32_t kFirstForNames = 0xf0000100, kEndOfNames = 0xf8000000;

IpAddress address_from(uint32_t number);
// Whether it is from that range.
bool is_made_up(const IpAddress& address);
// Multicast, broadcast, or no address at all.
bool is_no_host(const IpAddress& address);
// On this machine, or on a private network.
bool is_local(const IpAddress& address);

}  // namespace refract::device
