#include "cover/learn/decrypter.hpp"

#include <absl/strings/match.h>

namespace refract::cover {
namespace {

constexpr std::string_view kNotTls = "did not follow TLS";

}  // namespace

Decrypter::Reading Decrypter::read(Side sender, ByteView record) {
  Direction& direction = directions_[sender];
  const auto type = static_cast<tls::ContentType>(record.front());
  if (type == tls::ContentType::kChangeCipherSpec) {
    return {};
  }
  if (!direction.cipher && type == tls::ContentType::kHandshake) {
    return {read_handshake(sender, record.subspan(tls::kHeaderSize))};
  }
  const auto plaintext = direction.cipher ? direction.cipher->open(record, buffer_) : std::nullopt;
  if (!plaintext || record.size() > kMaxRecordSize) {
    trouble_ = direction.cipher ? "had a record that the logged keys do not open" : kNotTls;
    return {};
  }
  if (direction.http) {
    Reading reading{Reading::Kind::kEvent, read_event(sender, *plaintext)};
    reading.event.size = reading.event.action == Action::kRecord ? record.size() : kAlertSize;
    return reading;
  }
  if (plaintext->type != tls::ContentType::kHandshake) {
    trouble_ = "failed their handshake";
    return {};
  }
  return {read_handshake(sender, plaintext->content)};
}

Decrypter::Reading::Kind Decrypter::read_handshake(Side sender, ByteView content) {
  Direction& direction = directions_[sender];
  if (!direction.messages.add(content)) {
    trouble_ = kNotTls;
  }
  while (const auto message = trouble_.empty() ? direction.messages.next() : std::nullopt) {
    if (message->type == tls::HandshakeType::kClientHello) {
      read_client_hello(message->body);
      return Reading::Kind::kHello;
    }
    if (message->type == tls::HandshakeType::kServerHello) {
      read_server_hello(message->body);
      return Reading::Kind::kHello;
    }
    if (message->type == tls::HandshakeType::kEncryptedExtensions) {
      const auto extensions = tls::EncryptedExtensions::parse(message->body);
      heading_.protocol =
          extensions && extensions->protocol == "h2" ? Protocol::kHttp2 : Protocol::kHttp1;
    } else if (message->type == tls::HandshakeType::kFinished && direction.cipher) {
      direction.cipher.emplace(tls::traffic_keys(suite_, secrets_->application[sender]));
      direction.http = HttpReader::make(heading_.protocol, sender);
      return Reading::Kind::kFinished;
    }
  }
  return Reading::Kind::kHandshake;
}

void Decrypter::read_client_hello(ByteView body) {
  const auto hello = tls::ClientHello::parse(body);
  for_host_ = hello && absl::EqualsIgnoreCase(std::string(hello->server_name()), host_);
  if (!for_host_) {
    trouble_ = "went to another host";
    return;
  }
  heading_.client_random = hello->random;
}

void Decrypter::read_server_hello(ByteView body) {
  const auto hello = tls::ServerHello::parse(body);
  const auto suite = hello ? tls::cipher_suite(hello->cipher_suite) : std::nullopt;
  secrets_ = keys_.find(heading_.client_random);
  if (!suite) {
    trouble_ = "did not use TLS 1.3";
  } else if (secrets_ == nullptr) {
    trouble_ = "have no keys in the key log";
  } else if (!hello->is_retry()) {
    suite_ = *suite;
    heading_.resumed = hello->ticket_index.has_value();
    for (const Side side : kSides) {
      directions_[side].cipher.emplace(tls::traffic_keys(suite_, secrets_->handshake[side]));
    }
  }
}

Event Decrypter::read_event(Side sender, const tls::Plaintext& plaintext) {
  const ByteView content = plaintext.content;
  if (plaintext.type == tls::ContentType::kAlert) {
    if (content.size() != 2 || static_cast<tls::Alert>(content[1]) != tls::Alert::kCloseNotify) {
      trouble_ = "ended with an alert";
    }
    return {.action = Action::kCloseNotify};
  }
  if (plaintext.type == tls::ContentType::kHandshake) {
    if (sender == Side::kClient) {
      trouble_ = "updated their keys";
    }
    return {};
  }
  auto pieces = directions_[sender].http->read(content);
  if (!pieces) {
    trouble_ = "were neither HTTP/1.1 nor HTTP/2";
    return {};
  }
  return {.pieces = std::move(*pieces)};
}

}  // namespace refract::cover
