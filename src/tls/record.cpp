#include "tls/record.hpp"

#include <functional>
#include <utility>

#include "tls/openssl.hpp"

namespace refract::tls {
namespace {

// How many bytes the record that starts with `bytes` has, as far as they tell.
size_t record_size(ByteView bytes, RecordSplitter::AwaitsBody awaits_body) {
  const auto header = RecordHeader::parse(bytes);
  return kHeaderSize + (header && awaits_body(*header) ? header->length : 0);
}

ByteView take(ByteView& input, size_t count) {
  const ByteView taken = input.first(std::min(count, input.size()));
  input = input.subspan(taken.size());
  return taken;
}

// Fetched once: libcrypto's implicit look-up costs more than opening a small record.
const EVP_CIPHER* aead(CipherSuite suite) {
  static const std::array kCiphers{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr),
                                   EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr),
                                   EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr)};
  return kCiphers.at(static_cast<size_t>(suite) - static_cast<size_t>(CipherSuite::kAes128Gcm));
}

}  // namespace

std::optional<ByteView> RecordSplitter::next(ByteView& input) {
  return next(input, [](const RecordHeader& header) { return header.length <= kMaxRecordBody; });
}

std::optional<ByteView> RecordSplitter::next(ByteView& input, AwaitsBody awaits_body) {
  if (std::exchange(returned_, false)) {
    held_.clear();
  }
  if (held_.empty() && input.size() >= record_size(input, awaits_body)) {
    return take(input, record_size(input, awaits_body));
  }
  while (held_.size() < record_size(held_, awaits_body)) {
    if (input.empty()) {
      return std::nullopt;
    }
    append(held_, take(input, record_size(held_, awaits_body) - held_.size()));
  }
  returned_ = true;
  return held_;
}

struct RecordCipher::Engine {
  enum Direction : uint8_t { kOpen, kSeal };

  explicit Engine(const TrafficKeys& keys) : iv(keys.iv) {
    require(EVP_EncryptInit_ex2(context.get(), aead(keys.suite), keys.key.data(), nullptr,
                                nullptr) == 1);
  }

  void start(Direction direction, uint64_t sequence, ByteView header) {
    ByteArray<12> nonce{};
    store_number(nonce, sequence);
    std::ranges::transform(nonce, iv, nonce.begin(), std::bit_xor());
    require(EVP_CipherInit_ex2(context.get(), nullptr, nullptr, nonce.data(), direction, nullptr) ==
            1);
    update(header, nullptr);
  }

  void update(ByteView in, uint8_t* out) {
    int written = 0;
    require(in.empty() || EVP_CipherUpdate(context.get(), out, &written, in.data(),
                                           static_cast<int>(in.size())) == 1);
  }

  bool finish() {
    uint8_t none = 0;
    int written = 0;
    return EVP_CipherFinal_ex(context.get(), &none, &written) == 1;
  }

  void tag(int command, uint8_t* bytes) {
    require(EVP_CIPHER_CTX_ctrl(context.get(), command, kAeadTagSize, bytes) == 1);
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
  ByteArray<12> iv;
};

RecordCipher::RecordCipher(const TrafficKeys& keys, uint64_t sequence)
    : keys_(keys), sequence_(sequence), engine_(std::make_unique<Engine>(keys)) {}
RecordCipher::RecordCipher(RecordCipher&&) noexcept = default;
RecordCipher& RecordCipher::operator=(RecordCipher&&) noexcept = default;
RecordCipher::~RecordCipher() = default;

void RecordCipher::seal(ContentType type, ByteView content, Bytes& out, size_t padding) {
  const size_t body_size = content.size() + padding + kRecordOverhead;
  out.resize(out.size() + kHeaderSize + body_size);
  const MutableBytes record = MutableBytes(out).last(kHeaderSize + body_size);
  RecordHeader{.length = static_cast<uint16_t>(body_size)}.write(record);

  const MutableBytes trailer = record.subspan(kHeaderSize + content.size(), 1 + padding);
  trailer[0] = static_cast<uint8_t>(type);
  engine_->start(Engine::kSeal, sequence_++, record.first(kHeaderSize));
  engine_->update(content, &record[kHeaderSize]);
  engine_->update(trailer, trailer.data());
  require(engine_->finish());
  engine_->tag(EVP_CTRL_AEAD_GET_TAG, record.last(kAeadTagSize).data());
}

std::optional<Plaintext> RecordCipher::open(ByteView record, Bytes& buffer) {
  if (record.size() < kHeaderSize + kRecordOverhead) {
    return std::nullopt;
  }
  Reader in(record);
  const ByteView header = in.bytes(kHeaderSize);
  const ByteView sealed = in.bytes(in.remaining() - kAeadTagSize);
  auto tag = in.array<kAeadTagSize>();
  buffer.resize(std::max(buffer.size(), sealed.size()));

  engine_->start(Engine::kOpen, sequence_, header);
  engine_->update(sealed, buffer.data());
  engine_->tag(EVP_CTRL_AEAD_SET_TAG, tag.data());
  if (!engine_->finish()) {
    return std::nullopt;
  }
  ++sequence_;

  // A record of nothing but padding comes out with type 0, which no caller expects.
  size_t end = sealed.size() - 1;
  while (end > 0 && buffer[end] == 0) {
    --end;
  }
  return Plaintext{static_cast<ContentType>(buffer[end]), ByteView(buffer).first(end)};
}

void RecordCipher::keystream(uint64_t sequence, MutableBytes out) {
  std::ranges::fill(out, 0);
  engine_->start(Engine::kSeal, sequence, {});
  engine_->update(out, out.data());
}

}  // namespace refract::tls
