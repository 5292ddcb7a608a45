#include "linksim/worker.hpp"

#include <bit>

namespace refract::linksim {
namespace {

constexpr Duration kLongestSleep = 200ms;
// Short enough that the ring cannot fill meanwhile.
constexpr Duration kLongestDeafSleep = 500us;
// Well within the shortest link to a program, which takes 15 ms.
constexpr Duration kBatchEvery = 3ms;
constexpr int kDeliveryBatch = 32;

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

Worker::Worker(const Share& share, Carrier* carrier, Duration tick, const std::string& control)
    : tick_(tick),
      socket_(share),
      fabric_(share.index),
      outbox_(carrier != nullptr ? std::make_optional<Carrier::Outbox>(*carrier) : std::nullopt),
      programs_(tick > 0ns ? fmt::format("{}.worker{}", control, share.index) : "",
                std::bind_front(program_path, control)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::unique_lock<std::mutex> Worker::take_turn() {
  const std::lock_guard queued(queue_);
  return std::unique_lock(mutex_);
}

void Worker::configure(const Config& config) {
  const auto turn = take_turn();
  fabric_.configure(config);
}

void Worker::stall(int port, const Stalls& stalls) {
  const auto turn = take_turn();
  fabric_.stall(port, stalls);
}

WorkerCounters Worker::counters() {
  const auto turn = take_turn();
  counters_.fabric = fabric_.counters();
  counters_.missed = socket_.dropped() + programs_.refused();
  return counters_;
}

bool Worker::deliver_due_frames() {
  const Instant time = now();
  int count = 0;
  // With a tick, a frame leaves at the one that is nearest to its time.
  for (std::optional<Delivery> delivery;
       count < kDeliveryBatch && (delivery = fabric_.poll_delivery(time + tick_ / 2)); ++count) {
    const Instant due = delivery->due + delivery->rest;
    const Duration late = std::max(now() - due, 0ns);
    const size_t bucket = std::bit_width(static_cast<uint64_t>(late / 1us));
    ++counters_.lateness[std::min(bucket, counters_.lateness.size() - 1)];
    counters_.overdue += late > kAllowedLateness ? 1 : 0;
    if (delivery->port < 0) {
      outbox_->add(delivery->port, delivery->frame, due, time);
    } else if (delivery->port >= kFirstProgramPort) {
      programs_.add(delivery->port, delivery->frame, due);
    } else if (!socket_.send(delivery->port, delivery->frame)) {
      ++counters_.refused;
    }
  }
  return count == kDeliveryBatch;
}

void Worker::serve_programs(const BatchSocket::Receiver& receiver) {
  if (tick_ > 0ns && now() >= next_batches_) {
    next_batches_ = now() + kBatchEvery;
    programs_.flush();
    while (programs_.receive(receiver)) {
    }
  }
}

void Worker::run(const std::stop_token& stop) {
  const PacketSocket::Receiver receiver = std::bind_front(&Fabric::handle_frame, &fabric_);
  while (!stop.stop_requested()) {
    auto turn = take_turn();
    const bool more_are_due = deliver_due_frames();
    const bool more = socket_.receive(receiver) || more_are_due;
    serve_programs(receiver);
    Instant next = fabric_.next_timer();
    if (outbox_) {
      outbox_->handle_timer(now());
      next = std::min(next, outbox_->next_timer());
    }
    const Duration idle = std::min(next - now(), kLongestSleep);
    const Duration deaf = std::min(fabric_.least_delay(), kLongestDeafSleep);
    turn.unlock();
    if (more || idle <= 0ns) {
      continue;
    }
    if (tick_ > 0ns) {
      std::this_thread::sleep_for(tick_);
    } else if (idle <= deaf) {
      // Nothing that arrives during so short a sleep can be due before it ends.
      std::this_thread::sleep_for(idle);
    } else {
      socket_.wait(idle);
    }
  }
}

}  // namespace refract::linksim
