# Bug 6201: a stop dropped a closed program's upload in silence (fixed in a terminal)

**Found by** a tester (a model), in [a record under faults](../../runs/record-after-the-warden.md).

**How it showed.** A program wrote 1.4 MB and closed, and the user stopped the client. The rest of the upload was lost, and nobody was told. Plain TCP would have delivered it.

**Cause.** A stop reset every stream. A program that has closed cannot hear a reset.

**Fix.** At its first signal `refract-client` serves on while such uploads move. A second signal, or 20 s with no progress, ends that. Every stop logs how many bytes of closed programs were still unsent. A program that is seen to be waiting is reset as before, since it hears of that.

**Left as it is.** `refract_stop` promises to return in 3 s, and Disconnect on the page promises silence, so both count as insisting. The page does not show the log's line.

**Cost.** A stop can take as long as the upload. A service manager's own limit still ends it.

**Tests.** `tests/lab/test_stopping.py`.
