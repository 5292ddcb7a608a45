# Bug 1202: a large POST still went out after its program had given up

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** With `curl -m 5 --retry` an order was done three times: at 50 KB under Wine, and at 200 KB from another machine.

**Cause.** The fix of [bug 1160](1160-request-of-a-program-that-gave-up.md) asked only a program whose FIN was known. Behind an unread body only `sock_diag` shows one.

**Fix.** A program that cannot be seen is asked whenever some of its body is unread, and has 200 ms for its reset.

**Cost.** Such an upload begins 200 ms later.

**Test.** `test_a_request_is_not_sent_once_its_program_has_given_up`, under Wine and QEMU.
