# Bug 1501: one damaged root certificate hid all later ones

**Found by** a tester (a model), by reading.

**How it showed.** A list of roots with a damaged block was accepted in silence. Every decoy under a later root then looked intercepted.

**Cause.** The loop took libcrypto's first failure for the end of the file.

**Fix.** Each block is read by itself. A client leaves a damaged one out, since its user can mend neither a bundle nor most systems' lists. `refractctl` refuses to publish such a list, and says which certificate it is.

**Test.** `TrustStore.ADamagedCertificateIsNamedAndHidesNoLaterOne`, `test_roots.py`.
