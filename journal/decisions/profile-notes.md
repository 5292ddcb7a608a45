# What seemed to serve only old programs

Subject: The client and the tunnel

**Problem.** A reviewer (a model) named three pieces of code that were written for programs of 0.4.0 and earlier, none of which works with 0.5.0.

| Code | Outcome |
|---|---|
| `recover` allows for a survey of 0.3.0 | Deleted ([bug 1450](../bugs/fixed/1450-recover-loses-opt-outs-and-profiles.md)) |
| `REFRACT_PUBLIC_ADDRESSES` | Kept. The guide of 0.5.0 offers it as a setting of its own. Without it, a relay that relies on it would stop serving, or let users reach its host. |
| A profile's optional fields are notes among its texts | Kept, for the reasons below |

The options for profiles were weighed on paper.

| Option | Why not |
|---|---|
| A version 7 with proper fields | Clients of 0.5.0 refuse it, in a bundle and from a relay. |
| Version 7 for the station, and version 5 for clients | No code goes. Stored profiles need the reader of notes. Starters and shares need the writer, byte for byte, since ids and the marks of opt-outs are their hashes. It adds a second layout, which a relay of 0.5.0 refuses during an upgrade. |

So the notes are the format's way to add a field while users' clients lag behind, and [cover.md](../../docs/design/cover.md) describes them as such.
