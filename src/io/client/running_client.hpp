#pragma once

#include <future>
#include <thread>

#include "io/client/service.hpp"

namespace refract::io {

// A client on threads of its own, from its start to its stop. Any thread may call it.
// io/library/refract.h gives it to programs.
class RunningClient {
 public:
  struct NoBundle : Error {
    using Error::Error;
  };
  struct Unconfirmed : Error {
    using Error::Error;
  };

  // Throws Error if it cannot start.
  explicit RunningClient(const ClientSettings& settings);
  RunningClient(const RunningClient&) = delete;
  RunningClient& operator=(const RunningClient&) = delete;
  ~RunningClient();

  [[nodiscard]] const std::optional<Endpoint>& proxy() const { return proxy_; }
  // It stops by itself once closed programs' uploads have left, or stand still.
  void stop_after_uploads();
  void handle_network_change();
  void set_daily_cap(std::optional<uint64_t> bytes);
  // Takes over one end of a TCP connection on IPv4's loopback, and serves it as the proxy would.
  // Returns false, and leaves it to the caller, if the client has stopped.
  [[nodiscard]] bool serve(int connection);
  // Waits for the last callback. Returns why the client had failed before, if it had.
  std::optional<std::string> stop();
  // For a program that exits: its callbacks may no longer work, and this thread may be within one.
  // The first begins a stop without them, and the second waits for that. stop() may still follow.
  void begin_silent_stop();
  void await_stop(std::chrono::steady_clock::time_point deadline);

 private:
  void start(const ClientSettings& settings);
  void run();
  void join();
  void report(const ClientReport& report);
  template <typename Call>
  void post(Call call);

  std::shared_ptr<Embedder> embedder_;
  std::function<void(const ClientReport&)> report_;
  ClientReport last_report_;
  std::optional<StateFolder> state_;
  // Guards the pointer, which is null once the client has stopped.
  std::mutex mutex_;
  std::unique_ptr<Service> service_;
  std::optional<Endpoint> proxy_;
  std::optional<std::string> failure_;
  std::promise<void> ended_;
  std::future<void> end_ = ended_.get_future();
  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace refract::io
