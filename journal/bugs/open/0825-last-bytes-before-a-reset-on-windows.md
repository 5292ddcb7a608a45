# Bug 825: on Windows a paused program loses the last bytes before a reset (open)

**Found by** CI. Under Wine, one of the 48 streams of `test_random_streams_end_as_they_do_directly` ended otherwise than directly. Its program read 600 KB slowly, and its destination then reset.
The test does not say what differed, and 146 more such streams did not repeat it. So what follows is a real fault, and only the likeliest cause of that failure.

**Cause.** Windows cannot count unacknowledged bytes, so the client [asks whether a tiny buffer has room](../../decisions/portable-client.md#bytes-before-a-reset). Under Wine that buffer still holds about 2 KB.
If a stream's last 2 KB wait behind the program's closed window, the client takes them for delivered, and its reset destroys them. The program does get an error.

| Trial | Result |
|---|---|
| The same check on plain Linux sockets, 1,350 slow readers | In 9, it missed 70 to 1,920 bytes, which waited 0.75 to 0.79 s more |
| Wine, 48 sizes near the window, a reader that pauses for 10 s | Three lost 904 to 2,000 bytes |

The reset was held back for 1 s, which left a fifth of a second to spare, and the failed lab had lost 0.5 s to its host. It is now held until 3 s after the last bytes seemed to have arrived.

**Why it stays open.** The client cannot see what a program has read, and real Windows is said to destroy all unread bytes at a reset, as it does on a direct connection. No fixed wait covers every pause.

**Plain TCP** loses more. A site sent 100, 136 or 300 KB and reset 3 s later, while its reader on Linux paused. Each time 89,520 bytes arrived, and all that waited behind the closed window was lost. The proxy loses at most the last 2 KB of those.

**Test.** `test_a_paused_program_gets_the_last_bytes_before_a_reset`, under Wine, is the expected failure. It sends 500 bytes at a time until the program's window is shut, so the last of them always wait there. No test tells 3 s from 1 s.
