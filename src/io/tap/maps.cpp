#include "io/tap/maps.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>

namespace refract::io {
namespace {

using tap::Bucket;

struct Shape {
  const char* name;
  bpf_map_type type;
  size_t value_size;
  uint32_t count;
};

std::vector<Shape> shapes(tap::Geometry geometry) {
  constexpr bpf_map_type kArray = BPF_MAP_TYPE_ARRAY;
  return {
      {"shared", kArray, sizeof(tap::Shared), 1},
      {"scratch", BPF_MAP_TYPE_PERCPU_ARRAY, sizeof(tap::Scratch), 1},
      {"flow_buckets", kArray, sizeof(Bucket), geometry.flow_buckets},
      {"flows", kArray, sizeof(tap::Entry), geometry.flow_buckets * Bucket::kWays},
      {"syn_buckets", kArray, sizeof(Bucket), geometry.handshake_buckets},
      {"handshakes", kArray, sizeof(tap::Handshake), geometry.handshake_buckets * Bucket::kWays},
      {"noted", kArray, sizeof(tap::Notes), geometry.flow_buckets * tap::Notes::kPerBucket},
      {"shelves", kArray, sizeof(tap::Shelf), geometry.flow_buckets * tap::Shelf::kPerBucket},
      {"archive_ring", kArray, sizeof(tap::Archived), geometry.archive_size},
      {"flight_ring", kArray, sizeof(tap::FlightPacket),
       tap::flight_ring_size(geometry.archive_size)},
      {"queues", kArray, sizeof(tap::Queue), geometry.queues},
      {"pair_keys", kArray, sizeof(backplane::PairKey), tap::kPairKeys},
      {"rings", BPF_MAP_TYPE_ARRAY_OF_MAPS, sizeof(int), tap::kCensusRing + 1},
      {"ports", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), tap::kInterfaceCount},
      {"client_fork", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), tap::kInterfaceCount},
      {"decoy_fork", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), tap::kInterfaceCount},
      {"stray_fork", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), tap::kInterfaceCount},
      {"split1", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), 1},
      {"split2", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), 2},
      {"split3", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), 3},
      {"split4", BPF_MAP_TYPE_DEVMAP, sizeof(bpf_devmap_val), 4},
  };
}

Descriptor make_ring() {
  return Descriptor(
      checked(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "hellos", 0, 0, Maps::kRingBytes, nullptr),
              "make a BPF ring buffer"));
}

Descriptor make_map(const Shape& shape) {
  bpf_map_create_opts options{.sz = sizeof options};
  Descriptor model;
  if (shape.type == BPF_MAP_TYPE_ARRAY) {
    options.map_flags = BPF_F_MMAPABLE;
  } else if (shape.type == BPF_MAP_TYPE_ARRAY_OF_MAPS) {
    model = make_ring();
    options.inner_map_fd = model.get();
  }
  return Descriptor(checked(bpf_map_create(shape.type, shape.name, sizeof(uint32_t),
                                           shape.value_size, shape.count, &options),
                            fmt::format("make the BPF map {} ({} MB)", shape.name,
                                        shape.value_size * shape.count >> 20)));
}

[[noreturn]] void refuse_layout(const Path& folder) {
  throw Error(
      "the state in {} has another version's layout: drain the tap while that version's daemon "
      "runs, move its routes when `refractctl drain` says so, stop it, and use --detach",
      folder.string());
}

}  // namespace

Maps::Maps(tap::Geometry geometry) {
  for (const Shape& shape : shapes(geometry)) {
    maps_[shape.name] = make_map(shape);
  }
  tables_.shared = map_array<tap::Shared>("shared", 1).data();
  map_tables(geometry);
}

Maps::Maps(const Path& folder) {
  for (const Shape& shape : shapes({})) {
    const Path path = folder / shape.name;
    if (!std::filesystem::exists(path)) {
      refuse_layout(folder);
    }
    maps_[shape.name] = Descriptor(checked(bpf_obj_get(path.c_str()), "open " + path.string()));
    bpf_map_info info{};
    uint32_t size = sizeof info;
    checked(bpf_obj_get_info_by_fd(fd(shape.name), &info, &size), "inspect " + path.string());
    if (info.value_size != shape.value_size) {
      refuse_layout(folder);
    }
  }
  tables_.shared = map_array<tap::Shared>("shared", 1).data();
  if (shared().layout_version != tap::kLayoutVersion) {
    refuse_layout(folder);
  }
  map_tables(
      {shared().flow_buckets, shared().handshake_buckets, shared().archive_size, shared().queues});
}

template <typename T>
std::span<T> Maps::map_array(const std::string& name, size_t count) {
  const size_t size = count * sizeof(T);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd(name), 0);
  checked(memory == MAP_FAILED ? -1 : 0, "map " + name);
  mappings_.emplace_back(memory, [size](void* start) { munmap(start, size); });
  return {static_cast<T*>(memory), count};
}

void Maps::map_tables(tap::Geometry geometry) {
  const auto [flows, handshakes, archive, queues] = geometry;
  tables_.flow_buckets = map_array<Bucket>("flow_buckets", flows);
  tables_.flows = map_array<tap::Entry>("flows", flows * Bucket::kWays);
  tables_.handshake_buckets = map_array<Bucket>("syn_buckets", handshakes);
  tables_.handshakes = map_array<tap::Handshake>("handshakes", handshakes * Bucket::kWays);
  tables_.notes = map_array<tap::Notes>("noted", flows * tap::Notes::kPerBucket);
  tables_.shelves = map_array<tap::Shelf>("shelves", flows * tap::Shelf::kPerBucket);
  tables_.archive = map_array<tap::Archived>("archive_ring", archive);
  tables_.flight_ring = map_array<tap::FlightPacket>("flight_ring", tap::flight_ring_size(archive));
  tables_.queues = map_array<tap::Queue>("queues", queues);
  tables_.pair_keys = map_array<backplane::PairKey>("pair_keys", tap::kPairKeys);
}

void Maps::pin(const Path& folder) const {
  for (const auto& [name, map] : maps_) {
    checked(bpf_obj_pin(map.get(), (folder / name).c_str()), "pin a map in " + folder.string());
  }
}

void Maps::unpin(const Path& folder) {
  for (const Shape& shape : shapes({})) {
    const Path path = folder / shape.name;
    if (Descriptor(bpf_obj_get(path.c_str())).get() >= 0) {
      std::filesystem::remove(path);
    }
  }
}

std::vector<Descriptor> Maps::replace_rings() const {
  std::vector<Descriptor> rings(tap::kRings);
  std::array<uint32_t, tap::kRings> keys{};
  std::array<int, tap::kRings> values{};
  for (uint32_t i = 0; i < tap::kRings; ++i) {
    rings[i] = make_ring();
    keys[i] = i;
    values[i] = rings[i].get();
  }
  // In one call, since the kernel waits for all running programs after each.
  uint32_t count = tap::kRings;
  checked(bpf_map_update_batch(fd("rings"), keys.data(), values.data(), &count, nullptr),
          "install the ring buffers");
  return rings;
}

std::vector<tap::Counters> Maps::counters() const {
  std::vector<tap::Scratch> each(libbpf_num_possible_cpus());
  const uint32_t key = 0;
  checked(bpf_map_lookup_elem(fd("scratch"), &key, each.data()), "read the counters");
  std::vector<tap::Counters> counters(each.size());
  std::ranges::transform(each, counters.begin(), &tap::Scratch::counters);
  return counters;
}

}  // namespace refract::io
