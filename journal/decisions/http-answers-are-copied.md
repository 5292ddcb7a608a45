# The `http://` proxy copies answers, and parses only their heads

Subject: The client and the tunnel

**Problem.** The proxy followed each answer to its end, to close behind it and to hold its last byte during an upload. Its parser was stricter than programs are, so a sloppy site drew a reset or a 520, and wget posted again.
A tester (a model) ran curl, wget and Node against odd sites in 27 cases, directly and through proxies. Each difference from plain TCP counts as a fault.

**What must stay.** Every answer says `Connection: close`, or one site can [answer for another](kept-http-connections.md). But curl and Node break an upload off at the end of such an answer, with no error.
So the end of an early answer must wait, and the question is how to do that without finding it.

| Option | Result |
|---|---|
| A more lenient parser | Tried twice before. Each time another tester found another line |
| Hold the whole early answer until the upload ends, as tinyproxy does | Not built. A site that echoes an upload would deadlock at any bound on memory, curl would send all of a redirected upload, and a site's reset would lose the answer |
| Always hold the latest byte | Not built. A program that waits for each echo before it sends more would hang |
| **Copy the body. During an upload, hold the last byte of an empty line, and send a body that has a length in chunks** | 26 of 27 cases are as on plain TCP |

Chunks end with an empty line however sloppy they are, and so does an answer that is all head. In chunks, every byte of a body reaches the program at once, and a site's reset still shows as an error.
The head is read line by line, and only its status must make sense. The proxy's `close` comes first, so that a program has seen it wherever it thinks the head ends.

**What this gives up.** The proxy no longer sends a FIN behind an answer, or drops what follows it. A program must obey `close` (RFC 9112 section 9.6). curl and wget are tested against a site that sends a second answer.

## Early redirections

curl stops sending at the head of a redirection, and Node at its end. The end therefore waits until the upload is whole, or has paused for 3 s.
That pause cannot be seen behind megabytes in the program's socket, which is how [a 301 once hung curl](../bugs/fixed/2200-an-early-301-hung-curl.md).
So a 301, 307 or 308, which does not accept the body, waits only while the tunnel keeps up with the upload. Errors do not wait, since a program may send until it is refused.

## A program that wants no answer

A request whose program had closed was dropped, since that program [may have given up and asked again](../bugs/fixed/1160-request-of-a-program-that-gave-up.md). Plain TCP, tinyproxy and privoxy deliver it.
One that closes within 500 ms of its request never waited, so its request now goes out. Linux says how long ago a request arrived, so a paused client is not misled. Windows does not.

## What no proxy can do

A program that uploads until it has a whole answer never ends ([bug 1725](../bugs/open/1725-the-held-byte-hangs-a-program.md)). tinyproxy 1.11.1 and privoxy hang in that case too.
Until they have the answer's end, that program and one that the end would stop send the same bytes.
