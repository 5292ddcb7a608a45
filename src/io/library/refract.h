/* librefract: the Refraction Relay client, inside your own program. docs/reference/library.md is
 * its guide.
 *
 * A client runs on threads of its own. It handles no signal, writes to no stream or log of the
 * process, changes none of its limits, and serves no port unless its settings name one. Several
 * can run at once, each with its own state folder.
 *
 * Programs that are built with this header work with every later librefract.so.0. Later versions
 * add functions, states, error codes, and fields at the ends of refract_settings and
 * refract_status. Treat a state or a code that you do not know by its text. All text is UTF-8. */

#ifndef REFRACT_H
#define REFRACT_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Errors. Every function that takes a refract_error fills it in when it fails, unless it is NULL.
 */

enum {
  REFRACT_ERROR_OTHER = 1,
  /* A setting or an argument is out of range or malformed. */
  REFRACT_ERROR_ARGUMENT = 2,
  /* No bundle was given, and none is stored. */
  REFRACT_ERROR_NO_BUNDLE = 3,
  /* This is the first bundle, and nobody has confirmed its publisher. Nothing was stored. */
  REFRACT_ERROR_UNCONFIRMED = 4,
  /* The client has stopped, or has no descriptors left for another stream. */
  REFRACT_ERROR_NOT_SERVED = 5,
  /* No relay is in reach. */
  REFRACT_ERROR_NO_RELAY = 6,
  /* The destination refused the connection. */
  REFRACT_ERROR_REFUSED = 7,
  /* It has no address, or does not answer. */
  REFRACT_ERROR_UNREACHABLE = 8,
  /* The relay does not connect there, or one of direct_rules covers it. */
  REFRACT_ERROR_FORBIDDEN = 9,
  /* From refract_end_dial(): the answer has yet to come. */
  REFRACT_ERROR_NOT_YET = 10,
  /* The daily cap is spent, or the client or its relay lacks what another stream needs. */
  REFRACT_ERROR_OVER_LIMIT = 11
};

typedef struct refract_error {
  int32_t code;
  /* In English, for the user. It calls a setting by refract-client's option, as --daily-cap. */
  char message[1020];
} refract_error;

/* What a client tells its program. docs/use/client.md says what the user should do in each state.
 */

enum {
  REFRACT_CONNECTING = 0,
  REFRACT_CONNECTED = 1,
  REFRACT_PAGES_WAIT = 2,
  REFRACT_LITTLE_ROOM = 3,
  REFRACT_NO_ROOM = 4,
  REFRACT_NO_DECOY = 5,
  REFRACT_STATION_BUSY = 6,
  REFRACT_NO_STATION = 7,
  REFRACT_SLOW_NETWORK = 8,
  REFRACT_INTERCEPTED = 9,
  REFRACT_HANDSHAKES_FAIL = 10,
  REFRACT_NO_NETWORK = 11,
  REFRACT_CLOCK_WRONG = 12,
  /* The last one. It comes unasked if the TUN device is removed, or the client fails. */
  REFRACT_STOPPED = 13
};

typedef struct refract_status {
  int32_t state;
  /* With REFRACT_PAGES_WAIT, the relay's last estimate of the wait. Otherwise 0. */
  uint32_t wait_seconds;
  /* The state in English, with what to do. */
  const char* description;
  /* Bytes on the wire since local midnight, both ways, in all runs with this state folder. */
  uint64_t spent_today;
  /* 0 if there is none. Once spent_today has come to it, streams are reset and refused. */
  uint64_t daily_cap;
} refract_status;

enum { REFRACT_LOG_INFO = 1, REFRACT_LOG_WARNING = 2 };

/* Zero it, set `size` and `state_folder`, and then what else you need. Zero and NULL stand for
 * each default. Nothing that it points to is used once refract_start() has returned, except
 * `context`. */
typedef struct refract_settings {
  /* sizeof(refract_settings) */
  size_t size;

  /* Where the client keeps its bundle and what it has learned. It is made if need be. */
  const char* state_folder;
  /* A bundle, an invitation's link, or a message that holds one. NULL for the last that was given.
   */
  const char* bundle;
  /* The fingerprint that the bundle's publisher must have. The first bundle pins its publisher,
   * and needs this or confirm_publisher. */
  const char* publisher;

  /* Passed to each callback. */
  void* context;
  /* Asks the user whether a first bundle's fingerprint is right. It is called within
   * refract_start(), on its thread. */
  bool (*confirm_publisher)(void* context, const char* fingerprint);
  /* These two are called in order, on one thread that does nothing else, and may call any function
   * here but refract_stop(). Their arguments last until they return. The status comes at the start
   * and after each change; bytes are counted every 5 s. No line names a destination. */
  void (*on_status)(void* context, const refract_status* status);
  void (*on_log)(void* context, int level, const char* line);
  /* Gets each socket that is to reach the network, before it is used, as for Android's
   * VpnService.protect(). On false the socket is closed unused. The client waits for the answer,
   * so do nothing else there. Calls come from several threads, but never two at once. */
  bool (*protect)(void* context, int socket);

  /* Points to the descriptor of a TUN device to serve. The client uses a copy, so the descriptor
   * stays yours. */
  const int* tun;
  /* Where to serve SOCKS and HTTP, such as "127.0.0.1:1080". Port 0 takes any that is free. */
  const char* listen;
  /* Of 8 to 255 bytes, for the proxies. Needed to listen beyond loopback. */
  const char* password;
  /* Names and prefixes, one on each line, of sites that stay outside the tunnel, in the censor's
   * sight. Only the proxy at direct_listen serves them. */
  const char* direct_rules;
  const char* direct_listen;
  /* Local addresses, with commas between them. If there are any, flows leave only from these. */
  const char* sources;
  /* A file that gets a line of JSON for each connection to a decoy. */
  const char* flow_log;

  /* As refract-client's options of these names, but in bytes where those take megabytes. */
  uint64_t daily_cap;
  uint64_t idle_budget;
  double thrift;
  double most_busy;
  uint64_t spacing_ms;
  uint64_t ports;
} refract_settings;

typedef struct refract_client refract_client;

/* Such as "0.5.0". */
const char* refract_version(void);

/* Returns once the client serves, which is before any relay has answered. NULL if it cannot start.
 * Any thread may then use the client, and several at once, until refract_stop() is called. */
refract_client* refract_start(const refract_settings* settings, refract_error* error);

/* Resets the streams that are open, takes up to 3 s to tell the relay, and frees the client. No
 * callback follows. Returns false if the client had failed before. NULL is ignored.
 * A client that still runs at exit() is stopped then, without callbacks. */
bool refract_stop(refract_client* client, refract_error* error);

/* The proxy's address and port, or NULL if there is none. It lasts as long as the client. */
const char* refract_proxy_address(const refract_client* client);

/* The machine is on another network, so decoys are tried anew. Open streams go on. */
void refract_network_changed(refract_client* client);

/* 0 lifts the cap. It is not stored. */
void refract_set_daily_cap(refract_client* client, uint64_t bytes);

/* Opens a stream to a name or an address, and waits until the relay has connected, or has failed.
 * Returns a blocking TCP socket, which is yours to close, or -1.
 *
 * Its bytes arrive once and in order, and a cut is a reset (ECONNRESET), never a clean end.
 * shutdown() passes a FIN on, and a close with SO_LINGER at 0 passes a reset on. Write with
 * MSG_NOSIGNAL, as to any socket. */
int refract_dial(refract_client* client, const char* host, uint16_t port, refract_error* error);

/* refract_dial() in two halves, for an event loop. Neither waits. The first returns the socket, or
 * -1. Leave that alone until it is readable, and then call the second, which says whether the
 * stream is open, and never closes the socket. To give up, close it. */
int refract_begin_dial(refract_client* client, const char* host, uint16_t port,
                       refract_error* error);
bool refract_end_dial(int socket, refract_error* error);

#ifdef __cplusplus
}
#endif

#endif
