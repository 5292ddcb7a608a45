# Listing thousands of decoys

Subject: Running a station

## The problem

A bundle held every decoy's starter, and about 700 tiny ones filled its 4 MB. A client fetched and kept every profile. Real stations listed 1,500 to 2,000
sites, of which any one user could reach a part. An import past the limit was written to the fleet file before the bundle failed, and every later command
then failed too, `stop` included.

## What goes in the bundle

| Option | Verdict |
|---|---|
| Every decoy, with a smaller starter | 2,000 starters of 4 KB are still 8 MB, and every change sends them to every user. |
| A different bundle for each user | The operator would sign, and the channel carry, one for each. Users pass bundles on, so it would not stay private. |
| The first 48, and the rest through the tunnel | Chosen. If a tenth work, 48 leave 0.6% of users with none; 29 would leave 4.7%. A bundle of 48 lab starters is 345 KB. |

The first 48 of the fleet file, and not 48 by hash, because an operator knows which sites are widely reachable, and an import then changes no bundle.

## A user's part

The decoys outside the bundle lie on a ring by the hash of their names, and a client asks for the 256 after a place that it drew once. That is one lookup
for the relay, and one site more changes one listing. Deriving the place from the client's address would slow a censor who enumerates the catalogue, but a
censor has every address in its country, and a phone would get a new part on each network. It was not built.

Listings are not signed. They come from a relay that has proved its key, as profiles do, and a client still checks each site's certificate.

## What the relay pays

With 2,000 sites of 64 visits a relay took 583 MB, against 45 MB with 50. Parsing a profile only when first offered would save that, but a parse takes
milliseconds and a claim has two, and a relay with thousands of users soon meets most decoys anyway. So memory grows with the catalogue, and nothing else does.
Parsing all again made every change take 4 s, so a reload now shares the profiles that it has. Importing 1,995 decoys into a running relay took 17 s.

## From a name to a decoy

The survey runs the real program, since a profile of our own client would teach it its own tells. Inventing a cookie where a site sets too few
would list a site whose real first requests are 200 bytes shorter than ours, so such a site is refused unless the operator states the size.

A survey that unlists whatever fails would empty the catalogue on the day that its own uplink is down. It unlists only while more sites pass than fail.
