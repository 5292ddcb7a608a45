# A survey looks twice before it unlists a site

Subject: Running a station

## The problem

One refusal by the check unlisted a site. But the check has refused sound servers, for [seconds at a time](../bugs/open/1865-bbr-at-163-percent.md).

## The options

| Option | Verdict |
|---|---|
| Unlist only on a second day's refusal | If the server has really changed, users stand out there for up to 36 hours more. It also needs a stored note for sites that have no record. |
| More tries within the check | They follow each other within seconds, as the three that it demands already do. |
| **Look again in the same survey, after `--seconds` (330)** | Kept. It stores nothing, and users stand out for minutes. A spell that outlasts it still unlists the site, until the next day's survey. |

A closed `robots.txt` and an owner's word need no second look, since they are no measurements.

A [false denial by DNS](../bugs/open/1452-survey-unlists-a-sound-site.md) is left as it was. A resolver keeps a denial for minutes or hours, so a second look would mostly get the same answer.

## The pace of BBR

The check compares a server's pace with BBR's, to within 1%. It took that pace from the second segment of a flight and the last, so one late timer at either end spoiled a try.
It now takes the line that lies under all arrivals and nearest to them, since a stall only ever delays a segment.

Both were computed for the same 341 flights of a lab's nginx, on three cores of a machine with a load of 13 to 60.

| The pace is taken from | Flights outside 99 to 101% | The worst three |
|---|---|---|
| The second and the last segment | 17 | 32%, 76%, 78% |
| The line under all | 9 | 37%, 91%, 97% |

Five of the nine were read. Their gaps were even, so the server's round trip had probably differed from ours, by a late SYN or hello. Such a try only costs another.
