#pragma once

// Memory access for code that is also compiled for XDP, where there is no memcpy to call and a
// copy that the compiler cannot prove aligned goes byte by byte.

#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace refract::raw {

static_assert(std::endian::native == std::endian::little);

#ifdef __bpf__
// The kernel lets packets and maps be read unaligned wherever the processor does.
template <typename T>
struct [[gnu::may_alias]] Cell {
  T value;
};
#else
template <typename T>
struct [[gnu::may_alias, gnu::packed]] Cell {
  T value;
};
#endif

template <typename T>
T load(const void* from) {
  return static_cast<const Cell<T>*>(from)->value;
}

template <typename T>
void store(void* to, T value) {
  static_cast<Cell<T>*>(to)->value = value;
}

inline uint16_t load_be16(const void* from) { return __builtin_bswap16(load<uint16_t>(from)); }
inline uint32_t load_be32(const void* from) { return __builtin_bswap32(load<uint32_t>(from)); }
inline void store_be16(void* to, uint16_t value) { store(to, __builtin_bswap16(value)); }
inline void store_be32(void* to, uint32_t value) { store(to, __builtin_bswap32(value)); }

inline uint64_t word(const void* from, size_t index) {
  return load<uint64_t>(static_cast<const uint8_t*>(from) + 8 * index);
}

template <size_t Size>
void copy(void* to, const void* from) {
  static_assert(Size % 8 == 0);
#pragma GCC unroll 64
  for (size_t i = 0; i < Size / 8; ++i) {
    store(static_cast<uint8_t*>(to) + 8 * i, word(from, i));
  }
}

template <typename T>
void assign(T& to, const T& from) {
  copy<sizeof(T)>(&to, &from);
}

template <typename T>
void clear(T& to) {
  static_assert(sizeof(T) % 8 == 0);
#pragma GCC unroll 64
  for (size_t i = 0; i < sizeof(T) / 8; ++i) {
    store(reinterpret_cast<uint8_t*>(&to) + 8 * i, uint64_t{0});
  }
}

// Hides a value's history from the optimiser, so that a bound check stays where the kernel's
// verifier can follow it.
template <typename T>
T opaque(T value) {
  asm volatile("" : "+r"(value));
  return value;
}

// Words that several processors share. BPF has no atomic load or store, and needs none.
template <typename T>
T peek(const T& shared) {
  return *static_cast<const volatile T*>(&shared);
}

template <typename T>
void poke(T& shared, std::type_identity_t<T> value) {
  *static_cast<volatile T*>(&shared) = value;
}

// Other processors see no load or store move past a later store, and no load past a later load.
inline void fence() {
#if !defined(__bpf__)
  __atomic_thread_fence(__ATOMIC_ACQ_REL);
#elif defined(__x86_64__)
  asm volatile("" ::: "memory");
#else
  // BPF has no fence, but an atomic step that returns a value is fully ordered.
  volatile uint64_t word = 0;
  opaque(__sync_lock_test_and_set(&word, 1));
#endif
}

template <typename T>
T fetch_add(T& shared, std::type_identity_t<T> amount) {
  return __sync_fetch_and_add(&shared, amount);
}

template <typename T>
bool swap_if(T& shared, std::type_identity_t<T> expected, std::type_identity_t<T> desired) {
  return __sync_val_compare_and_swap(&shared, expected, desired) == expected;
}

}  // namespace refract::raw
