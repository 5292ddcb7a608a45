# Bug 1106: a stopped client's destinations waited 15 minutes

**Found by** a developer (a model), as a cost of the fix of [bug 920](0920-silence-counted-as-death.md).

**How it showed.** After Ctrl+C, the destinations of open streams were reset only after 920 s, and a drain of their relay waited as long.

**Cause.** The client left without a word, which a relay cannot tell from an outage.

**Fix.** A signal ends its allowance, so it fails its streams and says farewell as at the daily cap. It exits when its relays have acknowledged that, after 3 s, or at a second signal. With no stream it exits at once.

**Cost.** A client with streams takes up to 3 s to stop, holds its port and state folder as long, and may start one more visit for each tunnel, which its exit cuts short like the others.
If no visit has room in that time, or the client is killed, the destinations wait as before: [bug 1107](../open/1107-unreported-crash-shows-late.md).

**Tests.** `Client.OneThatLeavesSoonHasItsRelayTold`, and `test_a_stopped_client_is_an_error_for_the_destination_*` in `tests/lab/test_stream_ends.py`.
