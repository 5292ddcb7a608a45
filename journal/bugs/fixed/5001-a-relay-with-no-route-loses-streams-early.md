# Bug 5001: a relay with no route lost streams after two minutes, not 15 (fixed)

**Found by** a tester (a model), in records of streams.

**How it showed.** A relay had no route, or its firewall dropped its output, for 150 s. Idle streams wrote a line from 125 s on. All six lines were lost, three of them in silence. Plain TCP delivered its lines. An uplink that was dead for 870 s also lost 13 streams.

**Cause.** Linux has one count for unanswered keep-alives and for probes of bytes that cannot leave the host, and ends the connection when that reaches `tcp_retries2`. The relay's own keep-alives had used it up. And TCP's last try comes after about 805 s, two minutes before it gives up.

**Fix.** No byte or FIN is written behind an unanswered keep-alive. Bytes that cannot leave are offered again every second, and lost ones are repeated for 17 minutes. See [the decision](../../decisions/a-socket-through-an-outage.md).

**Cost.** One `getsockopt` a second for each stream that is in use, and a timer while its kernel holds bytes. A write that meets a keep-alive in flight waits for the answer. A destination that has vanished holds its stream for 17 minutes, not 15.

**Tests.** `EachOutage.BytesAndAFinArriveThoughKeepAlivesHadGoneUnanswered` and `EachOutage.BytesArriveThoughItOutlastsTheKernelsLastTry`.
