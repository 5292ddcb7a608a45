#pragma once

// All that the client needs done differently on each system. linux/ and windows/ implement it.
// A call that fails returns -1 or false, and leaves the cause in errno, on Windows too.

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cover/system.hpp"
#include "tunnel/connection.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::io::os {

// Files, by the C library's descriptors.

int open_to_read(const std::filesystem::path& path);
// One that exists, from its start.
int open_to_overwrite(const std::filesystem::path& path);
// Creates it if need be.
int open_to_append(const std::filesystem::path& path);
// Creates a new file, whose name is `name` with its final XXXXXX filled in.
int create_unique(std::string& name);
// Settles who may read the file, and waits until it is on the disk.
bool seal(int file, bool is_private);
bool rename_over(const std::filesystem::path& from, const std::filesystem::path& to);
// Makes the names in it last through a power cut.
bool sync_folder(const std::filesystem::path& folder);
// Holds until the descriptor is closed. EWOULDBLOCK says that someone else has it.
int lock_folder(const std::filesystem::path& folder);
// Closes such a lock. It ends though a forked child has a copy.
void unlock_folder(int lock);
// Where this user's programs keep their state, if the environment says.
std::optional<std::filesystem::path> state_home();
std::filesystem::path program_folder();
// In PEM form.
std::string root_certificates();

// The process.

void prepare_process();
// Called after a last error message, which the user must get to read.
void keep_message_visible();
// The calling thread then gets a core sooner when it wakes, though no larger share of one. It needs
// no privilege. False if the system has no such thing, as before Linux 6.12.
bool shorten_time_slice();
void return_large_blocks_when_freed();
size_t descriptor_limit();
// As far as it goes.
void raise_descriptor_limit();
// This thread gets none that are sent to the process, and no SIGPIPE.
void block_signals();
// Those that ask the program to stop.
std::vector<int> stop_signals();
// Whether a question on standard error would be seen, and could be answered.
bool has_terminal();
// Waits up to so long until a line to standard error would not block. True if the system cannot
// tell.
bool await_room_for_errors(Duration longest);
// By a clock that goes on while the machine sleeps, and that nobody sets.
Duration time_since_boot();

// TCP sockets.

// What is true of a socket. The values are those of Linux's poll().
constexpr uint32_t kReadable = 0x1, kUrgent = 0x2, kWritable = 0x4, kError = 0x8, kClosed = 0x10,
                   kFinArrived = 0x2000;
uint32_t readiness(int socket);
// Forgets it, and returns it as a value of errno.
int take_error(int socket);

// Before bind(). No other program can then listen on the port.
void prepare_listener(int socket);
// Makes it one that does not block or delay, and is reset when the process stops in any way.
void prepare_stream(int socket);
// Asks for a silent peer after `silence`, and gives it up two minutes later. With 0 it never asks.
void keep_alive(int socket, std::chrono::seconds silence);
// In place of those two minutes. At most 21.
void probe_for(int socket, Duration patience);
// How many in a row have had no answer, if the system counts them against bytes that follow.
size_t unanswered_probes(int socket);
// Return how many bytes have moved. EAGAIN says to wait, and EPIPE that a reset came behind a FIN.
ptrdiff_t receive(int socket, std::span<const MutableBytes> rooms);
ptrdiff_t send(int socket, ByteView bytes);
bool send_fin(int socket);
// From now on, closing it is no reset.
void close_cleanly(int socket);
// Call it before closing. If that would reset the socket or stop its listening, this does so at
// once, though a forked child has a copy.
void end_despite_copies(int socket);
size_t waiting_bytes(int socket);
// How long ago its last bytes arrived, or zero if the system does not say.
Duration time_since_input(int socket);
// Lets so many wait, or as many as the system allows, and tells the peer. Some must wait already.
void widen_window(int socket, int bytes = INT32_MAX);
// What the peer has not acknowledged, in bytes and FINs. It is known to be `at_most`, which is the
// answer if the system can only say that there is some.
size_t unacknowledged(int socket, size_t at_most);
// Whether unacknowledged() is blind once a FIN has been sent.
extern const bool kFinHidesCount;
// Whether a reset destroys what has yet to be read, a FIN included.
extern const bool kResetDestroysInput;
// If so, how long to hold one back.
extern const Duration kTimeToRead;
tunnel::Connection::Insight insight(int socket);
// The same, of the socket on this machine that has these ends.
tunnel::Connection::Insight insight(const Endpoint& local, const Endpoint& remote);
// Takes the descriptor that this thread needs for that.
void prepare_insight();
// Whose socket on this machine has these ends. Nothing if there is none, or the system does not
// say.
enum class Transport : uint8_t { kTcp, kUdp };
std::optional<uint32_t> account_of(Transport transport, const Endpoint& local,
                                   const Endpoint& remote);

// Connections to decoys, where times matter. What a system cannot measure is nothing, or zero.

extern const cover::System kSystem;
constexpr std::chrono::seconds kBrowserKeepAlive = 45s;
// Before bind(). Sets those of Chromium's options on this system that show on the wire.
void prepare_as_browser(int socket);
// Before bind(), which would draw other ports than connect() does.
void leave_port_to_connect(int socket);
std::optional<Duration> handshake_round_trip(int socket);
void stamp_arrivals(int socket);
// As receive(). Also says for how long the bytes have been in the kernel.
ptrdiff_t receive_stamped(int socket, MutableBytes room, Duration& age);
size_t unsent_bytes(int socket);
// Both ways, with what was sent again. Zeros where the system does not count.
struct Traffic {
  uint64_t segments = 0;
  uint64_t payload = 0;
};
Traffic traffic(int socket);
// Nothing more of the connection leaves the machine, if the system has a way.
void mute(int socket);

}  // namespace refract::io::os
