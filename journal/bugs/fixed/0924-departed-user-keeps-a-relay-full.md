# Bug 924: a user who had gone kept a relay full

**Found by** a tester (a model), on the running programs.

**How it showed.** One user left 480 finished uploads to a hung server, and stopped the client. Minutes later the relay of 32 MB still held them, and a new user got at most 12 of 60 streams.

**Cause.** Nothing that was kept for an absent user ever gave way to one who was there. With [bug 920](0920-silence-counted-as-death.md) mended, every vanished user would leave such a load for 15 minutes.

**Fix.** A tunnel with streams whose client has been silent for 58 s holds no place of `max_tunnels`, and no seat. While a shard has used over three quarters of its memory or descriptors, it ends one such tunnel every 15 ms.
That is before it refuses anyone. Tunnels that hold no byte for a destination go first, and the longest silent first. One whose destinations have taken bytes in the last 30 s stays.

**Cost.** Under that shortage a user who was only cut off loses the streams, with an error at both ends. As a last resort acknowledged bytes go with them: those behind a gap, or for a server that has stalled.

**Tests.** `AbsenceTest.*`, and `test_a_stopped_client_is_an_error_for_the_destination_once_it_is_known_or_shed` in `tests/lab/test_stream_ends.py`.
