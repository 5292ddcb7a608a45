#include "tls/record.hpp"

#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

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

  static IMB_MGR* library() {
    static IMB_MGR* const manager = [] {
      IMB_MGR* made = alloc_mb_mgr(0);
      init_mb_mgr_auto(made, nullptr);
      return made;
    }();
    return manager;
  }

  explicit Engine(const TrafficKeys& all) : keys(all) {
    if (keys.suite == CipherSuite::kAes128Gcm) {
      IMB_AES128_GCM_PRE(library(), keys.key.data(), &expanded);
    } else if (is_gcm()) {
      IMB_AES256_GCM_PRE(library(), keys.key.data(), &expanded);
    }
  }

  [[nodiscard]] bool is_gcm() const { return keys.suite <= CipherSuite::kAes256Gcm; }

  [[nodiscard]] ByteArray<12> nonce_of(uint64_t sequence) const {
    ByteArray<12> nonce{};
    store_number(nonce, sequence);
    std::ranges::transform(nonce, keys.iv, nonce.begin(), std::bit_xor());
    return nonce;
  }

  bool open(uint64_t sequence, ByteView header, ByteView sealed, MutableBytes sent, uint8_t* out) {
    if (!is_gcm()) {
      start(kOpen, sequence, header);
      update(sealed, out);
      tag(EVP_CTRL_AEAD_SET_TAG, sent.data());
      return finish();
    }
    gcm_context_data state;
    ByteArray<kAeadTagSize> own{};
    (keys.suite == CipherSuite::kAes128Gcm ? library()->gcm128_dec : library()->gcm256_dec)(
        &expanded, &state, out, sealed.data(), sealed.size(), nonce_of(sequence).data(),
        header.data(), header.size(), own.data(), own.size());
    return CRYPTO_memcmp(own.data(), sent.data(), own.size()) == 0;
  }

  void start(Direction direction, uint64_t sequence, ByteView header) {
    if (!context) {
      context.reset(EVP_CIPHER_CTX_new());
      require(EVP_EncryptInit_ex2(context.get(), aead(keys.suite), keys.key.data(), nullptr,
                                  nullptr) == 1);
    }
    const ByteArray<12> nonce = nonce_of(sequence);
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

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context;
  TrafficKeys keys;
  alignas(64) gcm_key_data expanded;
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

  if (!engine_->open(sequence_, header, sealed, tag, buffer.data())) {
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
