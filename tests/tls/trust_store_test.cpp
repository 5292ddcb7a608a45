#include "tls/trust_store.hpp"

#include <openssl/pem.h>

#include <thread>

#include "io/survey/authority.hpp"
#include "known_bug.hpp"
#include "rehearsal/tls_server/tls_server.hpp"
#include "tls/support.hpp"

namespace refract::tls {
namespace {

ChainVerdict verdict(const TrustStore& roots, const sim::Credentials& server) {
  const std::array<ByteView, 1> chain{server.certificate};
  return roots.verify(chain, kHost, kToday).verdict;
}

// A survey's probes all begin at once, with one store that has seen no chain yet.
TEST(TrustStore, ThreadsMayShareIt) {
  constexpr size_t kThreads = 8;
  constexpr size_t kChecks = 50;
  const auto server = sim::Credentials::make(kHost, kToday);
  for (int round = 0; round < 50; ++round) {
    const TrustStore roots(server.root);
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t check = 0; check < kChecks; ++check) {
          EXPECT_EQ(verdict(roots, server), ChainVerdict::kValid);
        }
      });
    }
    threads.clear();
    ASSERT_EQ(roots.unlogged_in_a_row(), kThreads * kChecks);
  }
}

TEST(TrustStore, ADamagedCertificateIsNamedAndHidesNoLaterOne) {
  const std::string other = io::Authority("Other", kToday).pem();
  const auto server = sim::Credentials::make(kHost, kToday);
  for (const size_t lost : {size_t{130}, std::string::npos}) {
    const TrustStore roots(other + std::string(other).erase(40, lost) + "\n" + server.root);
    EXPECT_EQ(verdict(roots, server), ChainVerdict::kValid);
    EXPECT_EQ(roots.first_damaged(), 2);
  }
}

// In PEM, as its issuer would publish it.
std::string revocation_of(ByteView der, EVP_PKEY& issuers_key) {
  const uint8_t* next = der.data();
  const Owned<X509, X509_free> certificate(d2i_X509(nullptr, &next, static_cast<long>(der.size())));
  const Owned<X509_CRL, X509_CRL_free> list(X509_CRL_new());
  const Owned<BIO, BIO_free> output(BIO_new(BIO_s_mem()));
  X509_REVOKED* entry = X509_REVOKED_new();
  X509_REVOKED_set_serialNumber(entry, X509_get_serialNumber(certificate.get()));
  X509_REVOKED_set_revocationDate(entry, X509_getm_notBefore(certificate.get()));
  X509_CRL_add0_revoked(list.get(), entry);
  X509_CRL_set_issuer_name(list.get(), X509_get_issuer_name(certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), X509_get0_notBefore(certificate.get()));
  require(X509_CRL_sign(list.get(), &issuers_key, EVP_sha256()) > 0 &&
          PEM_write_bio_X509_CRL(output.get(), list.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_ctrl(output.get(), BIO_CTRL_INFO, 0, static_cast<void*>(&text));
  return {text, size};
}

TEST(TrustStore, ARevokedCertificateIsRefused) {
  const Key key = io::generate_key("P-256");
  const io::Authority authority("Ours", kToday, Key(EVP_PKEY_dup(key.get())));
  const Bytes certificate = authority.issue(kHost, kToday).certificate;
  const std::array chain{ByteView(certificate)};
  ASSERT_EQ(TrustStore(authority.pem()).verify(chain, kHost, kToday).verdict, ChainVerdict::kValid);
  const TrustStore roots(authority.pem() + revocation_of(certificate, *key));
  KNOWN_BUG(44, { EXPECT_NE(roots.verify(chain, kHost, kToday).verdict, ChainVerdict::kValid); });
}

TEST(TrustStore, TextAroundTheCertificatesIsPassedOver) {
  const auto server = sim::Credentials::make(kHost, kToday);
  EXPECT_EQ(verdict(TrustStore("# Ours\r\n" + server.root + "\r\n# The end\r\n"), server),
            ChainVerdict::kValid);
}

}  // namespace
}  // namespace refract::tls
