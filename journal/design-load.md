# Showing the design load

## Questions that need separate machines

One machine of 32 cores carries about 40 pages a second in real time, so it cannot answer these.

1. What does the network between two machines carry each way, at what cost in cores, and with what queue? That sets how near to 3,000 pages a second a real run can come. Two machines answer it.
2. Does one route group (3 taps and 19 relays, an eighth of the fleet) carry its share with seats, packing and leases, and what fills first? Its rate is also the base of "85% of linear".
3. Does the whole fleet, which collapsed at 231 pages a second, now carry eight times that with no failed page? And what do users see when a tap and a third of the relays are lost at that load?
