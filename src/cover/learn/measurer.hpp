#pragma once

#include "cover/deflater.hpp"
#include "cover/http_reader.hpp"
#include "cover/learn/stocking.hpp"

namespace refract::cover {

// Asks for one file after another on one connection, and notes the bytes that each answer takes on
// the wire. No log has those: it lacks the head, and how the server frames or compresses the body.
class Measurer {
 public:
  // After so many a connection has to be replaced, or its window could run out.
  static constexpr size_t kMostRequests = 64;

  // It asks for the encodings that the profile's visitors do. The profile must outlive it.
  explicit Measurer(const Profile& profile);

  // The application data to send.
  Bytes ask(const std::string& target);
  // The application data of one of the server's records. Returns what to send in reply. Throws
  // Error if it is not HTTP.
  Bytes handle(ByteView record);

  [[nodiscard]] bool is_answered() const { return is_answered_; }
  [[nodiscard]] unsigned status() const { return head_.status; }
  // Nothing for an answer that a stock cannot hold.
  [[nodiscard]] std::optional<Item> item() const;
  // The rest of the answer need not be read, but the connection is then of no more use.
  [[nodiscard]] bool is_too_large() const { return item_.answer.body > Stock::kLargestBody; }
  [[nodiscard]] bool is_worn() const;

 private:
  const Profile& profile_;
  std::vector<Head::Field> fields_;
  std::unique_ptr<HttpReader> reader_;
  Deflater deflater_{0};
  uint32_t requests_ = 0;

  Item item_;
  Head head_;
  // The bytes of the body up to the end of its last portion.
  uint32_t portioned_ = 0;
  bool is_answered_ = false;
};

}  // namespace refract::cover
