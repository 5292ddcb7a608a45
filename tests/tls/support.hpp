#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "crypto/random.hpp"
#include "tls/client.hpp"
#include "tls/messages.hpp"

namespace refract::tls {

inline constexpr WallTime kToday{1'800'000'000s};
inline constexpr Instant kStart{1h};
inline constexpr const char* kHost = "decoy.example";

inline Bytes hex(std::string_view text) { return from_hex(text).value(); }

inline std::vector<Bytes> records_in(ByteView bytes) {
  std::vector<Bytes> records;
  RecordSplitter splitter;
  while (const auto record = splitter.next(bytes)) {
    records.push_back(to_bytes(*record));
  }
  return records;
}

// Returns the application data.
inline std::string feed(Client& client, ByteView bytes, Instant now = kStart) {
  std::string data;
  RecordSplitter splitter;
  while (const auto record = splitter.next(bytes, std::bind_front(&Client::awaits_body, &client))) {
    data += as_text(client.handle_record(*record, now));
  }
  return data;
}

// It points into `record`.
inline ClientHello hello_in(const Bytes& record) {
  return ClientHello::parse(ByteView(record).subspan(kHeaderSize + kMessageHeaderSize)).value();
}

inline ClientOptions options_for(crypto::Random& random, std::optional<Ticket> ticket = {}) {
  return {kHost, random.key(), random.key(), std::move(ticket), kToday};
}

}  // namespace refract::tls
