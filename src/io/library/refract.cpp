// The functions of refract.h that start, steer and stop a client.

#include "io/library/refract.h"

#include "io/library/boundary.hpp"
#include "io/library/settings.hpp"

using refract::Error;
namespace io = refract::io;

const char* refract_version() { return REFRACT_VERSION; }

refract_client* refract_start(const refract_settings* settings, refract_error* error) {
  refract_client* client = nullptr;
  io::succeeds(error, [&] {
    io::ClientSettings checked;
    try {
      checked = io::read_settings(settings);
    } catch (const Error& cause) {
      throw io::CodedError(REFRACT_ERROR_ARGUMENT, cause.what());
    }
    client = new refract_client(checked);
  });
  return client;
}

bool refract_stop(refract_client* client, refract_error* error) {
  const std::unique_ptr<refract_client> owned(client);
  return io::succeeds(error, [&] {
    if (const auto failure = owned ? owned->running.stop() : std::nullopt) {
      throw Error("{}", *failure);
    }
  });
}

const char* refract_proxy_address(const refract_client* client) {
  return client->proxy.empty() ? nullptr : client->proxy.c_str();
}

void refract_network_changed(refract_client* client) { client->running.handle_network_change(); }

void refract_set_daily_cap(refract_client* client, uint64_t bytes) {
  client->running.set_daily_cap(bytes == 0 ? std::nullopt : std::optional(bytes));
}
