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
#include "wire/raw.hpp"

namespace refract::io {
namespace {

// The kernel's requests end in arrays, so they are kept as words: the command, and its fields.
using Words = std::vector<uint32_t>;
constexpr uint32_t kMostOffloads = 256;

Words ethtool(const std::string& interface, Words request) {
  request.resize(3 + kMostOffloads * ETH_GSTRING_LEN / 4);
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq named{};
  interface.copy(named.ifr_name, IFNAMSIZ - 1);
  named.ifr_data = reinterpret_cast<char*>(request.data());
  checked(ioctl(probe.get(), SIOCETHTOOL, &named), "reach the offloads of " + interface);
  return request;
}

std::vector<std::string> offload_names(const std::string& interface) {
  const Words answer = ethtool(interface, {ETHTOOL_GSTRINGS, ETH_SS_FEATURES});
  std::vector<std::string> names(answer[2]);
  for (size_t i = 0; i < names.size(); ++i) {
    names[i] = reinterpret_cast<const char*>(&answer[3 + i * ETH_GSTRING_LEN / 4]);
  }
  return names;
}

// Only netlink tells the largest.
void read_mtus(Card& card) {
  const struct {
    nlmsghdr header;
    ifinfomsg link;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = RTM_GETLINK, .nlmsg_flags = NLM_F_REQUEST},
            {.ifi_index = static_cast<int>(if_nametoindex(card.name.c_str()))}};
  const Descriptor route(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  Words answer(8192);
  checked(static_cast<int>(send(route.get(), &request, sizeof request, 0)), "ask about a link");
  int left = checked(static_cast<int>(recv(route.get(), answer.data(), 4 * answer.size(), 0)),
                     "read about " + card.name) -
             static_cast<int>(sizeof request);
  for (auto* field = reinterpret_cast<rtattr*>(&answer[sizeof request / 4]); RTA_OK(field, left);
       field = RTA_NEXT(field, left)) {
    if (field->rta_type == IFLA_MTU || field->rta_type == IFLA_MAX_MTU) {
      (field->rta_type == IFLA_MTU ? card.mtu : card.largest_mtu) =
          raw::load<uint32_t>(RTA_DATA(field));
    }
  }
  card.largest_mtu = card.largest_mtu == 0 ? UINT16_MAX : card.largest_mtu;
}

}  // namespace

Card Card::of(const std::string& name) {
  Card card{.name = name};
  const Words states = ethtool(name, {ETHTOOL_GFEATURES, kMostOffloads / 32});
  const auto* blocks = reinterpret_cast<const ethtool_get_features_block*>(&states[2]);
  for (size_t i = 0; const std::string& offload : offload_names(name)) {
    const uint32_t bit = 1U << i % 32;
    const ethtool_get_features_block& block = blocks[i++ / 32];
    card.offloads[offload] = {(block.active & bit) != 0, (block.available & bit) == 0};
  }
  // Loopback has no driver.
  if (!card.offload("loopback").on) {
    card.driver = reinterpret_cast<const char*>(&ethtool(name, {ETHTOOL_GDRVINFO})[1]);
  }
  read_mtus(card);
  return card;
}

void turn_off(const std::string& interface, std::string_view offload) {
  const std::vector<std::string> names = offload_names(interface);
  const size_t index = std::ranges::find(names, offload) - names.begin();
  const auto blocks = static_cast<uint32_t>((names.size() + 31) / 32);
  // Each block is the bits to change, and their new values.
  Words request{ETHTOOL_SFEATURES, blocks};
  request.resize(2 + 2 * blocks);
  request.at(2 + index / 32 * 2) = 1U << index % 32;
  ethtool(interface, request);
}

}  // namespace refract::io
