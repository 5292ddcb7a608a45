#include "io/tap/census_feed.hpp"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <spdlog/spdlog.h>

#include <set>

#include "io/station/boot_clock.hpp"
#include "io/tap/device.hpp"
#include "io/tap/programs.hpp"
#include "io/tap/xdp/census_copy.hpp"

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "refract_census_object: .incbin \"" CENSUS_OBJECT
    "\"\n"
    "refract_census_object_end:\n"
    ".popsection");
extern "C" const char refract_census_object[], refract_census_object_end[];

namespace refract::io {
namespace {

// 0.4 s of copies, at 25,000 handshakes a second.
constexpr uint32_t kRingBytes = 64 << 20;

// The id of the ring that a data path copies to, or 0.
uint32_t ring_of(const Path& pin_folder) {
  const Descriptor rings(bpf_obj_get((pin_folder / "rings").c_str()));
  uint32_t id = 0;
  bpf_map_lookup_elem(rings.get(), &tap::kCensusRing, &id);
  return id;
}

void remove_ring(const Maps& maps) {
  raw::poke(maps.shared().takes_census, false);
  bpf_map_delete_elem(maps.fd("rings"), &tap::kCensusRing);
}

// The interface takes every frame for as long as the socket lives.
Descriptor listen_on(const std::string& interface, int filter) {
  const std::string action = "listen on " + interface;
  const auto index = static_cast<int>(Device(interface).index());
  Descriptor own(checked(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), action));
  checked(setsockopt(own.get(), SOL_SOCKET, SO_ATTACH_BPF, &filter, sizeof filter), action);
  const packet_mreq every{.mr_ifindex = index, .mr_type = PACKET_MR_PROMISC};
  checked(setsockopt(own.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &every, sizeof every), action);
  sockaddr_ll link{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = index};
  socklen_t size = sizeof link;
  checked(bind(own.get(), reinterpret_cast<sockaddr*>(&link), size), action);
  checked(getsockname(own.get(), reinterpret_cast<sockaddr*>(&link), &size), action);
  if (link.sll_hatype != ARPHRD_ETHER) {
    throw Error("{} is no Ethernet interface", interface);
  }
  return own;
}

}  // namespace

CensusFeed::CensusFeed(Count count)
    : count_(std::move(count)),
      ring_(checked(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "census", 0, 0, kRingBytes, nullptr),
                    "make a BPF ring buffer, which needs root")),
      reader_(ring_buffer__new(ring_.get(), take, this, nullptr), ring_buffer__free),
      booted_(std::chrono::system_clock::now() - boot_now().time_since_epoch()) {
  checked(reader_ ? 0 : -1, "read a ring buffer");
}

CensusFeed::CensusFeed(census::Counter& counter, const Path& pin_folder)
    : CensusFeed(std::bind_front(&census::Counter::count, &counter)) {
  attach(pin_folder, false);
}

CensusFeed::CensusFeed(census::Tallier& tallier, const Path& pin_folder)
    : CensusFeed(std::bind_front(&census::Tallier::count, &tallier)) {
  attach(pin_folder, true);
}

void CensusFeed::attach(const Path& pin_folder, bool reads_records) {
  if (!exists(pin_folder / "rings")) {
    throw Error("no tap forwards from {}: start it first, or name a --mirror", pin_folder.string());
  }
  pin_folder_ = pin_folder;
  presence_ = Descriptor(
      checked(open(pin_folder.c_str(), O_RDONLY | O_CLOEXEC), "open " + pin_folder.string()));
  const struct flock shared{.l_type = F_RDLCK};
  checked(fcntl(presence_.get(), F_OFD_SETLK, &shared), "lock " + pin_folder.string());
  const int ring = ring_.get();
  checked(
      bpf_map_update_elem(maps_.emplace(pin_folder).fd("rings"), &tap::kCensusRing, &ring, BPF_ANY),
      "install a ring buffer");
  ring_id_ = ring_of(pin_folder);
  raw::poke(maps_->shared().census_reads_records, reads_records);
  read();
}

CensusFeed::CensusFeed(census::Counter& counter, std::span<const std::string> mirrors)
    : CensusFeed(std::bind_front(&census::Counter::count, &counter)) {
  const Descriptor scratch(
      checked(bpf_map_create(BPF_MAP_TYPE_PERCPU_ARRAY, "scratch", sizeof(uint32_t),
                             sizeof(CensusScratch), 1, nullptr),
              "make a BPF map"));
  const BpfObject object = load_object(
      {refract_census_object, refract_census_object_end},
      [&](const std::string& map) { return map == "ring" ? ring_.get() : scratch.get(); });
  const int filter = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  for (const std::string& mirror : std::set(mirrors.begin(), mirrors.end())) {
    sockets_.push_back(listen_on(mirror, filter));
  }
}

CensusFeed::~CensusFeed() {
  if (maps_ && !is_cut_off()) {
    remove_ring(*maps_);
  }
}

bool CensusFeed::read() {
  taken_ = 0;
  const bool kept_up = ring_buffer__consume(reader_.get()) >= 0;
  if (maps_ && !raw::peek(maps_->shared().takes_census)) {
    raw::poke(maps_->shared().takes_census, true);
  }
  return kept_up;
}

int CensusFeed::take(void* self, void* data, size_t size) {
  auto& feed = *static_cast<CensusFeed*>(self);
  const auto& copy = *static_cast<const CensusCopy*>(data);
  feed.count_(ByteView(copy.start).first(std::min(copy.size, CensusCopy::kMost)), copy.size,
              feed.booted_ + Duration(copy.boot_nanoseconds));
  feed.taken_ += size;
  return feed.taken_ < kRingBytes - kRingBytes / 16 ? 0 : -EAGAIN;
}

bool CensusFeed::is_cut_off() const { return maps_ && ring_of(pin_folder_) != ring_id_; }

void end_abandoned_census(const Maps& maps, const Descriptor& pin_folder) {
  uint32_t id = 0;
  struct flock holder{.l_type = F_WRLCK};
  if (bpf_map_lookup_elem(maps.fd("rings"), &tap::kCensusRing, &id) == 0 &&
      fcntl(pin_folder.get(), F_OFD_GETLK, &holder) == 0 && holder.l_type == F_UNLCK) {
    remove_ring(maps);
    spdlog::info("a census was killed; its copies of handshakes are freed");
  }
}

}  // namespace refract::io
