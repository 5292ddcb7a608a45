#pragma once

#include "tunnel/range_set.hpp"
#include "tunnel/stream_buffer.hpp"
#include "tunnel/types.hpp"

namespace refract::tunnel {

// The receiving half of a stream. It gives out each byte once and in order.
class Incoming {
 public:
  explicit Incoming(uint64_t window) : window_(window), credit_(window) {}

  // These three return false if the peer contradicts itself or exceeds its credit.
  [[nodiscard]] bool receive(uint64_t offset, ByteView bytes);
  [[nodiscard]] bool announce(uint64_t extent);
  [[nodiscard]] bool end(uint64_t offset, Ending ending);

  [[nodiscard]] ByteView peek() const { return buffer_.view(consumed_, ranges_.first_missing()); }
  void consume(size_t count);
  // Frees the buffer and the credit. Nothing may be received afterwards.
  void abandon();
  [[nodiscard]] std::optional<Ending> ending() const {
    return consumed_ == extent_ ? ending_ : std::nullopt;
  }

  [[nodiscard]] uint64_t consumed() const { return consumed_; }
  // Every byte is here, and so is the end.
  [[nodiscard]] bool has_all() const { return ending_ && received_ == extent_; }
  [[nodiscard]] bool ends_with(Ending ending) const { return ending_ == ending; }
  [[nodiscard]] bool whole() const { return has_all() && ending_ == Ending::kFinished; }

  // Credit runs one window past what is consumed, and past that only as far as the peer has
  // announced bytes. So an idle stream holds none of the tunnel's budget. Returns the new credit if
  // it is worth a frame.
  std::optional<uint64_t> grant(uint64_t budget);
  // What it holds of the budget.
  [[nodiscard]] uint64_t extra_credit() const {
    return credit_ - std::min(credit_, consumed_ + window_);
  }

  [[nodiscard]] uint64_t credit() const { return credit_; }
  [[nodiscard]] uint64_t received() const { return received_; }
  // Announced, covered by credit, and not yet here.
  [[nodiscard]] uint64_t awaited() const { return std::min(extent_, credit_) - received_; }

 private:
  StreamBuffer buffer_;
  RangeSet ranges_;
  uint64_t window_;
  uint64_t credit_;
  uint64_t consumed_ = 0;
  uint64_t received_ = 0;
  // The end of the last byte stored, and of the last that is known to exist.
  uint64_t highest_ = 0;
  uint64_t extent_ = 0;
  std::optional<Ending> ending_;
};

}  // namespace refract::tunnel
