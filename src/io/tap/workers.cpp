#include "io/tap/workers.hpp"

#include <spdlog/spdlog.h>

#include "io/station/boot_clock.hpp"
#include "io/station/socket_address.hpp"
#include "io/system/clock.hpp"

namespace refract::io {

MutableBytes DatagramSink::datagram(const Endpoint& to, size_t size) {
  flush();
  to_ = to;
  pending_.resize(size);
  return pending_;
}

void DatagramSink::flush() {
  if (!pending_.empty()) {
    const SocketAddress to = SocketAddress::of(to_);
    sendto(socket_.get(), pending_.data(), pending_.size(), MSG_DONTWAIT, &to.any, to.size());
    pending_.clear();
  }
}

CheckerThread::CheckerThread(const tap::Tables& tables, size_t index, std::vector<Descriptor> rings,
                             const config::NodeKeys& keys, const Descriptor& socket)
    : sink_(socket),
      checker_(tables, keys, system_random(), sink_),
      ring_(std::move(rings), tables.shared->checker_sleeps.at(index),
            [this](const tap::HelloCopy& copy) {
              checker_.handle_copy(copy, boot_now(), wall_now());
              sink_.flush();
            }) {}

void CheckerThread::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void CheckerThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "checker");
  while (!stop.stop_requested()) {
    checker_.has_backlog() ? ring_.read() : ring_.await(100ms);
    while (ring_.is_busy() && checker_.awaits_company(boot_now())) {
      ring_.read_after_nap();
    }
    if (const auto keys = new_keys_.take()) {
      checker_.set_keys(*keys);
    }
    if (checker_.has_backlog()) {
      checker_.check_batch(boot_now(), wall_now());
      sink_.flush();
    }
    counts_.set(checker_.counts());
  }
}

HousekeepingThread::HousekeepingThread(const tap::Tables& tables, const PortKeeper& ports,
                                       const Descriptor& socket)
    : shared_(*tables.shared),
      ports_(ports),
      sink_(socket),
      housekeeping_(tables, sink_, boot_now()),
      liveness_(*tables.shared, prober_, boot_now()),
      link_watch_(*tables.shared),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void HousekeepingThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "housekeeping");
  while (!stop.stop_requested()) {
    liveness_.handle_timer(boot_now());
    housekeeping_.handle_timer(boot_now());
    sink_.flush();
    counts_.set(housekeeping_.counts());
    tend_link(boot_now());
    for (const TcpProber::Answer& answer :
         prober_.await(std::min(housekeeping_.next_timer(), liveness_.next_timer()))) {
      liveness_.handle_answer(answer, boot_now());
    }
  }
}

// Ports that were down stay down while the tap catches up, so that no route uses it before.
void HousekeepingThread::tend_link(Instant now) {
  try {
    if (link_) {
      link_->update(ports_.attached(), pass_link_state_, now);
      link_watch_.update(link_->reaches_clients(), now);
    } else if (raw::peek(shared_.ready) || housekeeping_.counts().ends_darkness) {
      link_.emplace(ports_.devices(), now);
      spdlog::info(shared_.ready ? "ready"
                                 : "not ready, but forwarding all save old connections to decoys");
    }
    link_failed_ = false;
  } catch (const Error& error) {
    if (!std::exchange(link_failed_, true)) {
      spdlog::error("{}", error.what());
    }
  }
}

}  // namespace refract::io
