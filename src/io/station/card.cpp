#include "io/station/card.hpp"

#include <linux/ethtool.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <vector>

#include "io/station/descriptor.hpp"
#include "io/station/netlink.hpp"
#include "wire/raw.hpp"

namespace refract::io {
namespace {

// The kernel's requests end in arrays, so they are kept as words: the command, and its fields.
using Words = std::vector<uint32_t>;
constexpr uint32_t kMostOffloads = 256;

int ask(const std::string& interface, unsigned long question, void* data = nullptr) {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq named{};
  interface.copy(named.ifr_name, IFNAMSIZ - 1);
  named.ifr_data = static_cast<char*>(data);
  return ioctl(probe.get(), question, &named);
}

Words ethtool(const std::string& interface, Words request) {
  request.resize(3 + kMostOffloads * ETH_GSTRING_LEN / 4);
  checked(ask(interface, SIOCETHTOOL, request.data()), "reach the driver of " + interface);
  return request;
}

std::vector<std::string> names_of(const std::string& interface, ethtool_stringset set) {
  const Words answer = ethtool(interface, {ETHTOOL_GSTRINGS, set});
  std::vector<std::string> names(answer[2]);
  for (size_t i = 0; i < names.size(); ++i) {
    names[i] = reinterpret_cast<const char*>(&answer[3 + i * ETH_GSTRING_LEN / 4]);
  }
  return names;
}

void read_driver(Card& card) {
  const auto driver = raw::load<ethtool_drvinfo>(ethtool(card.name, {ETHTOOL_GDRVINFO}).data());
  card.driver = driver.driver;
  if (driver.n_priv_flags > 0) {
    const uint32_t set = ethtool(card.name, {ETHTOOL_GPFLAGS})[1];
    for (size_t i = 0; const std::string& flag : names_of(card.name, ETH_SS_PRIV_FLAGS)) {
      card.private_flags[flag] = (set >> i++ % 32 & 1) != 0;
    }
  }
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  if (ask(card.name, SIOCETHTOOL, &channels) == 0) {
    card.queues = channels.combined_count + channels.tx_count;
  }
}

// Only netlink tells the largest.
void read_mtus(Card& card) {
  const ifinfomsg link{.ifi_index = static_cast<int>(if_nametoindex(card.name.c_str()))};
  const auto fields = ask_rtnetlink(
      RTM_GETLINK, {reinterpret_cast<const uint8_t*>(&link), sizeof link}, sizeof link);
  const auto number = [&](uint16_t type) {
    return fields.contains(type) ? raw::load<uint32_t>(fields.at(type).data()) : 0;
  };
  card.mtu = number(IFLA_MTU);
  card.largest_mtu = number(IFLA_MAX_MTU) == 0 ? UINT16_MAX : number(IFLA_MAX_MTU);
}

}  // namespace

Card Card::of(const std::string& name) {
  Card card{.name = name, .has_address = ask(name, SIOCGIFADDR) == 0};
  const Words states = ethtool(name, {ETHTOOL_GFEATURES, kMostOffloads / 32});
  const auto* blocks = reinterpret_cast<const ethtool_get_features_block*>(&states[2]);
  for (size_t i = 0; const std::string& offload : names_of(name, ETH_SS_FEATURES)) {
    const uint32_t bit = 1U << i % 32;
    const ethtool_get_features_block& block = blocks[i++ / 32];
    card.offloads[offload] = {(block.active & bit) != 0, (block.available & bit) == 0};
  }
  // Loopback has no driver.
  if (!card.offload("loopback").on) {
    read_driver(card);
  }
  read_mtus(card);
  return card;
}

void turn_off(const std::string& interface, std::string_view offload) {
  const std::vector<std::string> names = names_of(interface, ETH_SS_FEATURES);
  const size_t index = std::ranges::find(names, offload) - names.begin();
  const auto blocks = static_cast<uint32_t>((names.size() + 31) / 32);
  // Each block is the bits to change, and their new values.
  Words request{ETHTOOL_SFEATURES, blocks};
  request.resize(2 + 2 * blocks);
  request.at(2 + index / 32 * 2) = 1U << index % 32;
  ethtool(interface, request);
}

void set_private_flag(const std::string& interface, std::string_view flag) {
  const std::vector<std::string> names = names_of(interface, ETH_SS_PRIV_FLAGS);
  const uint32_t bit = 1U << (std::ranges::find(names, flag) - names.begin());
  ethtool(interface, {ETHTOOL_SPFLAGS, ethtool(interface, {ETHTOOL_GPFLAGS})[1] | bit});
}

}  // namespace refract::io
