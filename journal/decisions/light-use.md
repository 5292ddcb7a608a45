# Chats and idle connections

Subject: The client and the tunnel

**Problem.** On the ten surveyed sites a tester (a model) paid 143 MB an hour for Chromium's chat of a line every 7 s, and 13 MB and 0.45 flows a second for a silent connection. `decoy cost` had said 51 for the chat.

## Where it went

- **Room was kept ready.** A light visit started every 700 ms so that a line would find room: ten visits for each line.
- **The relay was heard every 2 s**, however long the connection had been silent.
- **A minute after its start Chromium looks for updates.** That stream, to an unknown host, is taken for a page, and drew about 45 visits before it had written a byte. Two minutes of measuring, scaled to an hour, made most of the 143. [One forecast](one-forecast.md) has since made it cheap on these sites.
- **The stand-in's flows are too cheap.** A real visit to `gallery` takes 8.2 KB and the model's 6.3, for want of a certificate chain and of bare packets. `decoy cost` now adds that. It says 6.2 MB an hour for idling, where 5.6 were measured, and 19.6 for a chat, against 17 and 18 once the browser has settled.

## Options

In the model, for that chat: MB an hour, and the share of answers within 2 s. Each is the median of four users.

| | Ten sites | Five decoys |
|---|---|---|
| Before | 34.7; 100% | 16.5; 83% |
| Pauses that follow the conversation (below) | 15.0; 100% | 19.3; 97% |
| And no room kept ready; the forecast buys it for a line | 13.8; 100% | 63.9; 100% |
| And instead the cheapest room that comes in a second. **Chosen** | 12.7; 100% | 13.3; 100% |

The forecast is made for pages, and pays for a heavy `app` visit to save a fraction of a second. The chosen rule gives that up: on the ten sites the median answer takes 1.3 s, where it took 0.5.

**Pauses.** The relay must be heard within 0.8 s while a line awaits its answer, within 2.05 s for 20 s after any message, and then within 4.6 s.
So the first push after a long silence is up to 4.6 s late, where it was 2. A long, light visit such as `feed` costs nothing to keep unbroken, and its users' pushes are as prompt as before.

The 4.6 s is what the promise leaves: a stream has its error within 5 s of its relay's death, and only a visit can bring that news. A pause of 10 s would about halve the cost, by arithmetic, and still miss 0.05 flows a second. It was not built.

**A wrong guess.** The pause first followed the tunnel's own count of bytes sent. The client's requests for shares then passed for conversation, and a silent connection made 19 visits a minute in place of 13.

## In the lab

`./run bench messaging`, with two users of each kind on four busy cores, run once on fresh seeds. Both users' figures are given. Chats and silences last 420 s. Over 140 s the old client's chat came to 111 and 207 MB an hour, and the new one's to 81 and 86.
The later columns also have the learned forecast of pages, which the first lacks.

| | Ten sites, before | Ten sites | With the lasting sites | Targets |
|---|---|---|---|---|
| Chat, MB an hour | 62, 70 | 30, 39 | **75, 99** | 50; 15 |
| The same, in the second half | 44, 45 | 17, 18 | **15.1, 16.7** | |
| Answers within 2 s | 100% | 100% | 100% | 95% |
| Idle, MB an hour | 14.4, 14.8 | 5.6, 5.7 | **5.5, 5.9** | 6; 3 |
| Idle, flows a second | 0.48, 0.49 | 0.200, **0.202** | **0.20, 0.21** | 0.2; 0.05 |
| Sending 3 MB, seconds | 62, 71 | **68, 73** | 5.8, 8.1 | 61; 12 |
| Sending 3 MB, MB | 45, 46 | 31, **39** | 5.8, 6.7 | 38; 9 |
| Call, MB an hour | 1,242, 1,300 | **1,244, 1,301** | **1,258, 1,547** | 1,100; 400 |
| Call, on time | 99.2% | 99.2% | 99.2% | 97%; 99% |
| Download, flows a second | | 28, 28 | **29, 29** | 1 |

Misses are bold. On the ten sites the call and the upload are about what they were in this benchmark; their targets came from another.

**The misses with the lasting sites** have one cause: [none of them is cheap enough](long-connections.md#what-they-are-worth) to listen, chat or call by, and [large visits lost](long-connections.md#long-downloads-by-large-visits-lost) for downloads.
The chat's first half is dearer there than on the ten. Probably what is taken for a page then draws visits of megabytes, but that was not traced.

## `costly upload`

The meter charged an upload for all that the client spent meanwhile. In a test, a large visit that was still playing made a cheap upload "45 times its size". Nothing is now said while a decoy works whose room upward costs under four bytes a byte.
