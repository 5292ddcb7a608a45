# The relay owns a destination's socket to its end

Subject: The client and the tunnel

## The problem

"Wait 15 minutes" was written four times: as `kLongestOutage`, as a count of keep-alives, as `TCP_USER_TIMEOUT`, and as the host's `tcp_retries2`. They disagreed, and each fix made the next bug (3471, 3964, 3969, 5001, 5002). Their tests read options back.

## What Linux does

This is from `net/ipv4/tcp_timer.c` and `tcp_output.c` of 6.12. The tests play it on the kernel that runs them.

| The socket holds | Timer | Ends the connection |
|---|---|---|
| Nothing | Keep-alive | After `TCP_KEEPCNT` probes, or `TCP_USER_TIMEOUT` if that is set |
| Segments in flight | Retransmission | After `TCP_USER_TIMEOUT`, or else 924 s. The last try is at about 805 s |
| Only unsent bytes or a FIN: the window is shut, or they cannot leave the host | Probe | After `TCP_USER_TIMEOUT`, though the peer answers. And always after `tcp_retries2` unanswered probes, keep-alives included: 924 s from a count of 0, with the last try at 805 s |
| The same, but closed | Probe | After eight probes |

So no fixed setting serves. `TCP_USER_TIMEOUT` is needed in the second row and harmful in the third. So is a short `TCP_RTO_MAX_MS`.

## Options

| Option | Verdict |
|---|---|
| A `TCP_USER_TIMEOUT` of weeks, set once | It still limits a shut window, and overflows on routes with microsecond timestamps |
| Raise `tcp_retries2` | It is the whole host's, and the relay's unit may not write it |
| No keep-alives once the uplink is judged dead | The verdict comes after the first has gone unanswered, which already costs 120 of the 924 s |
| **Look at the socket every second while it holds bytes, and steer** | Chosen. `TcpTimers` has it all, with one patience |

The two options are set only while an answer is overdue. Nothing is written behind an unanswered keep-alive. Setting `TCP_NODELAY` makes the kernel try unsent bytes at once and spends no probe, so all 924 s can be used.

Bug 3964's fix had feared that keeping the socket would delay every program's end by a round trip. It does not: the relay says *closed* when the bytes are delivered, and only the socket stays.

By reading, two cases still end before 15 minutes. A window that shuts just as the outage begins has its last probe at 805 s. And a window that shrinks to nothing under segments in flight is given up after four minutes of silence. [Bug 6100](../bugs/open/6100-a-drop-at-the-device-ends-a-stream-in-seconds.md) is a third.

## A relay that hangs

Its kernel must drop an unfinished upload before the horizon, with no help from the process (bug 5004).

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` as a lease | It counts from when the window shut, and starts again whenever the site reads a little. So it cannot bound a slow reader |
| Write only what the destination's window admits | Nothing wakes the relay when the window opens, and each write needs a system call more |
| systemd's watchdog | Not every relay runs under it, and it cannot know when a user fell silent |
| A second process that resets single sockets | It would spare the other users, but needs every such descriptor, and hangs with a frozen cgroup |
| **A POSIX timer that sends SIGKILL** | Chosen. It fires in a stopped process too, and death resets every socket |

The timer runs only while some stream's kernel holds such bytes, so any other hang kills nothing.
