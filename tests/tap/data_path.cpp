#include "tap/data_path.hpp"

#include <linux/if_packet.h>
#include <pcap/pcap.h>
#include <sched.h>
#include <sys/mount.h>

#include <atomic>
#include <barrier>
#include <future>
#include <mutex>
#include <thread>

#include "io/station/boot_clock.hpp"
#include "io/tap/attachment.hpp"
#include "io/tap/ring_reader.hpp"
#include "tap/frames.hpp"
#include "tap/pass_everything.hpp"
#include "tap/soft_path.hpp"

namespace refract::tap::test {
namespace {

void run_on(int cpu) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(cpu, &one);
  sched_setaffinity(0, sizeof one, &one);
}

// Calls `serve` for each queue at the same moment, on the next of the processors.
template <typename Serve>
void serve_at_once(std::span<const QueueFrames> queues, const cpu_set_t& processors, Serve serve) {
  std::atomic<size_t> awaited = queues.size();
  std::vector<std::jthread> threads;
  for (int cpu = 0; threads.size() < queues.size(); cpu = (cpu + 1) % CPU_SETSIZE) {
    if (CPU_ISSET(cpu, &processors)) {
      threads.emplace_back([&, cpu, queue = threads.size()] {
        run_on(cpu);
        for (--awaited; awaited > 0;) {
          std::this_thread::yield();
        }
        serve(queues[queue]);
      });
    }
  }
}

class NativePath : public DataPath {
 public:
  [[nodiscard]] const Tables& tables() const override { return memory_.get(); }
  [[nodiscard]] Instant now() const override { return now_; }
  void wait(Duration time) override { now_ += time; }

  Effects send(Interface from, ByteView frame) override {
    path_.handle_frame(from, frame, now_ += 1us);
    return std::exchange(effects_, {});
  }

  Effects send_at_once(std::span<const QueueFrames> queues) override {
    cpu_set_t processors;
    sched_getaffinity(0, sizeof processors, &processors);
    Effects effects;
    std::mutex mutex;
    serve_at_once(queues, processors, [&](const QueueFrames& frames) {
      SoftPath own(
          memory_.get(), [](uint32_t, const HelloCopy&) { return true; },
          [&](Interface to, ByteView frame) {
            const std::scoped_lock lock(mutex);
            effects.to(to).push_back(to_bytes(frame));
          });
      for (const auto& [from, frame] : frames) {
        own.handle_frame(from, frame, now_);
      }
    });
    return effects;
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
      ip link add $name mtu 3400 numrxqueues 64 numtxqueues 1 up type veth \
        peer name $name-far mtu 3400 numrxqueues 1 numtxqueues 64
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

  // A frame then takes the queue of the processor that sends it, and no capture here sees it.
  void pick_queues_by_processor(int on) {
    io::checked(setsockopt(pcap_fileno(handle_), SOL_PACKET, PACKET_QDISC_BYPASS, &on, sizeof on),
                "set a socket's option");
  }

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
    sched_getaffinity(0, sizeof all_, &all_);
    run_on(sched_getcpu());
  }
  ~KernelPath() override { sched_setaffinity(0, sizeof all_, &all_); }

  [[nodiscard]] const Tables& tables() const override { return kernel_.maps.tables(); }
  [[nodiscard]] Instant now() const override { return io::boot_now(); }
  void wait(Duration time) override { std::this_thread::sleep_for(time); }

  Effects send(Interface from, ByteView frame) override {
    Effects effects;
    end(from).send(frame);
    gather(effects);
    effects.hellos = std::exchange(kernel_.hellos, {});
    return effects;
  }

  Effects send_at_once(std::span<const QueueFrames> queues) override {
    Effects effects;
    std::mutex mutex;
    std::barrier all_sent(std::ssize(queues));
    std::ranges::for_each(kernel_.ends, [](FarEnd& each) { each.pick_queues_by_processor(1); });
    serve_at_once(queues, all_, [&](const QueueFrames& frames) {
      for (const auto& [from, frame] : frames) {
        end(from).send(frame);
      }
      all_sent.arrive_and_wait();
      const std::scoped_lock lock(mutex);
      gather(effects);
    });
    std::ranges::for_each(kernel_.ends, [](FarEnd& each) { each.pick_queues_by_processor(0); });
    kernel_.hellos.clear();
    return effects;
  }

 private:
  // All that this processor's frames have caused.
  void gather(Effects& effects) {
    await_marker(Interface::kClient, Interface::kDecoy, effects);
    await_marker(Interface::kDecoy, Interface::kClient, effects);
    while (auto datagram = end(Interface::kBackplane).receive()) {
      effects.to_backplane.push_back(*datagram);
    }
    kernel_.ring.read();
  }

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
