#include "tap/data_path.hpp"

#include <pcap/pcap.h>
#include <sched.h>
#include <sys/mount.h>

#include <future>
#include <thread>

#include "io/station/boot_clock.hpp"
#include "io/tap/attachment.hpp"
#include "io/tap/ring_reader.hpp"
#include "tap/frames.hpp"
#include "tap/pass_everything.hpp"
#include "tap/soft_path.hpp"

namespace refract::tap::test {
namespace {

class NativePath : public DataPath {
 public:
  [[nodiscard]] const Tables& tables() const override { return memory_.get(); }
  [[nodiscard]] Instant now() const override { return now_; }
  void wait(Duration time) override { now_ += time; }

  Effects send(Interface from, ByteView frame) override {
    path_.handle_frame(from, frame, now_ += 1us);
    return std::exchange(effects_, {});
  }

 private:
  HeapTables memory_{kGeometry};
  Instant now_{1h};
  Effects effects_;
  SoftPath path_{
      memory_.get(),
      [this](uint32_t, const HelloCopy& copy) {
        effects_.hellos.push_back(copy);
        return true;
      },
      [this](Interface to, ByteView frame) { effects_.to(to).push_back(to_bytes(frame)); }};
};

constexpr std::array kNames{"west", "east", "back"};

io::Devices make_sealed_devices() {
  io::checked(unshare(CLONE_NEWNET | CLONE_NEWNS), "make namespaces");
  io::checked(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make mounts private");
  io::checked(mount("bpf", "/sys/fs/bpf", "bpf", 0, nullptr), "mount a BPF file system");
  const char* script = R"(set -e
    echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6
    ip link set lo up
    for name in west east back; do
      ip link add $name mtu 3400 up type veth peer name $name-far mtu 3400
      ip link set $name-far up
    done
    # The backplane's port is then a bond whose first way has failed.
    [ -n "$BONDED" ] || exit 0
    ip link set back down
    ip link set back name second
    ip link add first mtu 3400 type veth peer name first-far mtu 3400
    ip link add back mtu 3400 up type bond mode active-backup miimon 20
    ip link set first master back
    ip link set second master back
    # XDP can send into a bond only if it can into each card, and a veth's far end then needs GRO.
    ip link set first-far up
    ethtool -K first-far gro on
    ip link set first-far down
    until grep -q 'Active Slave: second' /proc/self/net/bonding/back; do sleep 0.1; done)";
  if (std::system(script) != 0) {
    throw Error("cannot make the veths");
  }
  return {io::Device(kNames[0]), io::Device(kNames[1]), io::Device(kNames[2])};
}

// The far end of a veth. libpcap puts back the VLAN tags that the kernel takes off.
class FarEnd {
 public:
  explicit FarEnd(const std::string& name)
      : link_(pass_everything(name)), handle_(pcap_create(name.c_str(), error_.data())) {
    pcap_set_immediate_mode(handle_, 1);
    pcap_set_snaplen(handle_, 3500);
    if (pcap_activate(handle_) < 0 || pcap_setnonblock(handle_, 1, error_.data()) != 0) {
      throw Error("cannot capture on {}: {}", name, pcap_geterr(handle_));
    }
  }
  FarEnd(const FarEnd&) = delete;
  ~FarEnd() { pcap_close(handle_); }

  void send(ByteView frame) {
    io::checked(pcap_inject(handle_, frame.data(), frame.size()), "send a frame");
  }

  std::optional<Bytes> receive() {
    pcap_pkthdr* header = nullptr;
    const uint8_t* data = nullptr;
    if (pcap_next_ex(handle_, &header, &data) != 1) {
      return std::nullopt;
    }
    return Bytes(data, data + header->caplen);
  }

 private:
  io::Descriptor link_;
  std::array<char, PCAP_ERRBUF_SIZE> error_{};
  pcap_t* handle_;
};

// Set up once, because it takes a second.
struct Kernel {
  io::Devices devices = make_sealed_devices();
  io::Maps maps{DataPath::kGeometry};
  std::array<FarEnd, kInterfaceCount> ends{FarEnd("west-far"), FarEnd("east-far"),
                                           FarEnd("back-far")};
  std::vector<HelloCopy> hellos;
  io::RingReader ring{maps.replace_rings(), maps.shared().checker_sleeps[0],
                      [this](const auto& copy) { hellos.push_back(copy); }};

  Kernel() {
    maps.pin("/sys/fs/bpf");
    io::attach("/sys/fs/bpf", devices, maps, io::Programs(maps));
  }
};

class KernelPath : public DataPath {
 public:
  explicit KernelPath(Kernel& kernel) : kernel_(kernel) {
    const Tables& memory = kernel.maps.tables();
    const auto zero = [](auto span) {
      std::ranges::fill(std::as_writable_bytes(span), std::byte{});
    };
    zero(std::span(memory.shared, 1));
    memory.shared->checkers = 1;
    zero(memory.flow_buckets);
    zero(memory.flows);
    zero(memory.handshake_buckets);
    zero(memory.queues);
    zero(memory.notes);
    zero(memory.shelves);
    // With one processor, all that a frame causes is ahead of the next frame in every queue.
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    sched_getaffinity(0, sizeof all_, &all_);
    sched_setaffinity(0, sizeof one, &one);
  }
  ~KernelPath() override { sched_setaffinity(0, sizeof all_, &all_); }

  [[nodiscard]] const Tables& tables() const override { return kernel_.maps.tables(); }
  [[nodiscard]] Instant now() const override { return io::boot_now(); }
  void wait(Duration time) override { std::this_thread::sleep_for(time); }

  Effects send(Interface from, ByteView frame) override {
    Effects effects;
    end(from).send(frame);
    await_marker(Interface::kClient, Interface::kDecoy, effects);
    await_marker(Interface::kDecoy, Interface::kClient, effects);
    while (auto datagram = end(Interface::kBackplane).receive()) {
      effects.to_backplane.push_back(*datagram);
    }
    kernel_.ring.read();
    effects.hellos = std::exchange(kernel_.hellos, {});
    return effects;
  }

 private:
  FarEnd& end(Interface interface) { return kernel_.ends[static_cast<size_t>(interface)]; }

  void await_marker(Interface from, Interface to, Effects& effects) {
    const Bytes marker = hex("020000000009 020000000009 88b5 6d61726b6572");
    end(from).send(marker);
    for (const Instant deadline = now() + 20s; now() < deadline;
         std::this_thread::sleep_for(20us)) {
      const std::optional<Bytes> frame = end(to).receive();
      if (frame == marker) {
        return;
      }
      if (frame) {
        effects.to(to).push_back(*frame);
      }
    }
    throw Error("the tap does not forward");
  }

  Kernel& kernel_;
  cpu_set_t all_{};
};

Kernel& the_kernel() {
  static Kernel kernel;
  return kernel;
}

}  // namespace

std::unique_ptr<DataPath> native_path() { return std::make_unique<NativePath>(); }

std::unique_ptr<DataPath> kernel_path() { return std::make_unique<KernelPath>(the_kernel()); }

bool wakes_the_checker(ByteView frame) {
  Kernel& kernel = the_kernel();
  auto copies = std::async(std::launch::async, [&] { return kernel.ring.await(20s); });
  while (!std::atomic_ref(kernel.maps.shared().checker_sleeps[0]).load()) {
    std::this_thread::sleep_for(1ms);
  }
  std::this_thread::sleep_for(10ms);
  kernel.ends[static_cast<size_t>(Interface::kClient)].send(frame);
  return copies.get() > 0;
}

}  // namespace refract::tap::test
