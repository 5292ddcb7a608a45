# The journal

An entry is true of the time when it was written. The [manual](../README.md#documentation) describes the product as it is.

| Folder | One file for each |
|---|---|
| `decisions/` | Design decision: the problem, the options tried with their numbers, why one won |
| `runs/` | Past measurement, check or trial |
| `prototypes/` | Design that lost and was never merged, as a patch that a decision describes |
| [`bugs/`](bugs/README.md) | Bug, in `open/` or `fixed/`, under the number that it has in tests |

`python3 journal/index.py` writes this page and the list of bugs.

## Decisions

### A relay's speed

- [Cheaper load](decisions/cheaper-load.md)
- [What a page costs the client's core](decisions/client-cost.md)
- [A flatter speaking flow, and the relay's own time](decisions/flat-flow.md)
- [Building the relay by a profile](decisions/guided-build.md)
- [A rig that fills a shard](decisions/load-rig.md)
- [A second attempt to halve the relay's own time](decisions/own-logic.md)
- [The relay's own time](decisions/relay-core.md)
- [The relay's corner cases](decisions/relay-corner-cases.md)
- [What a relay core costs](decisions/relay-cost.md)
- [How near a shard is to its floor, and what surveyed sites cost it](decisions/shard-floor.md)
- [A busy shard's time in the kernel](decisions/shard-io.md)
- [How the lab and the simulators stall a machine](decisions/stalls-bed.md)

### Cover

- [Starting flows on a busy link](decisions/busy-link.md)
- [Profiles from a busy machine](decisions/busy-recordings.md)
- [Counts in the product](decisions/counts.md)
- [Cover's corner cases](decisions/cover-corner-cases.md)
- [Cover: what a flow plays](decisions/cover.md)
- [Keeping the decoy's socket alive](decisions/live-decoy.md)
- [WebSockets, and finding a site's long connections](decisions/long-connections.md)
- [A WebSocket is listed only after a trial](decisions/plain-sockets.md)
- [Pools, batches and shares](decisions/shares.md)
- [Visits from a model of the site](decisions/site-model.md)
- [Steering visits by the user's need](decisions/steering.md)

### Faults and overload

- [A cheap line: overload without collapse](decisions/a-cheap-line.md)
- [Flows that nobody is left to end](decisions/abandoned-flows.md)
- [A flow that has lost its state is over](decisions/dead-flows.md)
- [The fault model's clauses in full](decisions/fault-clauses.md)
- [Flows that outlive the nodes that knew them](decisions/lost-memory.md)
- [A relay's memory limit follows its machine](decisions/memory-of-the-machine.md)
- [Overload: constants and past runs](decisions/overload-tuning.md)
- [Refusing before degrading](decisions/overload.md)
- [A relay's own trouble passed for the destination's](decisions/own-trouble.md)
- [A new tunnel after a crash](decisions/recovery.md)
- [Late handoffs, room elsewhere, and a crash at peak](decisions/room-elsewhere.md)
- [Seats: sharing a station that is too small](decisions/seats.md)
- [Slow is not dead](decisions/slow-relays.md)
- [A host's stalls lose races, but they are not load](decisions/stalls-are-not-load.md)
- [Finishing a dead relay's flows](decisions/succession.md)
- [Pages that wait cheaply, and relays whose time is withheld](decisions/waiting-pages.md)

### Looking like the decoy

- [BBR](decisions/bbr.md)
- [Following the decoy in a closed loop](decisions/closed-loop.md)
- [Tells that need no classifier](decisions/limits-and-rough-paths.md)
- [Personas' corner cases](decisions/persona-corner-cases.md)
- [Playing other people's queues](decisions/playing-queues.md)
- [Playing a flow that has met a queue](decisions/queued-paths.md)
- [Sending when the decoy would](decisions/relay-timing.md)
- [How near a queued flow may be played](decisions/shortest-trip.md)
- [Stock servers](decisions/stock-servers.md)
- [What the relay's TCP imitates, in detail](decisions/tcp-corner-cases.md)
- [A TCP that passes for the decoy's](decisions/tcp.md)
- [The TLS client and personas](decisions/tls-client.md)

### Running a station

- [Listing thousands of decoys](decisions/catalogue.md)
- [Finding decoys with a census](decisions/census.md)
- [A bed of sites whose connections last](decisions/lasting-bed.md)
- [When a node may leave service](decisions/leaving-service.md)
- [Which of the operator's warnings became defaults](decisions/operator-warnings.md)
- [Telling the price](decisions/prices.md)
- [A station keeps the profile version that its users read](decisions/profile-version.md)
- [The operator's "no" is one log that only grows](decisions/refusals.md)
- [Upgrading a relay without waiting](decisions/relay-swap.md)
- [Rolling a restart](decisions/rolling-restarts.md)
- [A survey looks twice before it unlists a site](decisions/second-look.md)
- [Corner cases of the state and of a tap's record](decisions/state-corner-cases.md)
- [Corner cases of running a station](decisions/station-corner-cases.md)
- [Corner cases of finding and listing decoys](decisions/survey-corner-cases.md)
- [What the survey learns, and a bed that shows it](decisions/surveyed-bed.md)

### Tags and the handoff

- [The decoy's early answer goes round by the relay](decisions/detour.md)
- [A takeover before the first request](decisions/early-takeover.md)
- [Packets forged with the decoy's address](decisions/forged-sources.md)
- [The handoff's corner cases](decisions/handoff-corner-cases.md)
- [Winning the race with the decoy](decisions/handoff-speed.md)
- [The gate keeps the decoy's flight for a late watch](decisions/kept-flights.md)
- [A tag serves once](decisions/repeated-tags.md)
- [A small offer, and frames in the first request](decisions/small-offer.md)
- [The tag and the handoff](decisions/tag-and-handoff.md)
- [Checking tags quickly](decisions/tag-checks.md)

### Taps

- [A hook that looks afresh, and never reloads BIRD](decisions/hook-without-configure.md)
- [Removing leases](decisions/no-leases.md)
- [One owner for what a shard knows of its taps](decisions/route-group.md)
- [The tap's corner cases](decisions/tap-corner-cases.md)
- [What a page costs the taps](decisions/tap-cost.md)
- [Where the tap's added delay came from](decisions/tap-delay.md)
- [Leaving out a silent tap by leases](decisions/tap-leases.md)
- [A tap with several queues](decisions/tap-queues.md)
- [The tap's tables, and one function for XDP and the simulator](decisions/tap-tables.md)
- [A warden for a lost tap](decisions/warden.md)
- [Forwarding in XDP or in user space](decisions/xdp-or-af-xdp.md)

### Testing

- [A bed of real browsers](decisions/browser-bed.md)
- [Carrying the lab's frames](decisions/lab-links.md)
- [The parameters of the lab's web](decisions/lab-web-parameters.md)
- [Long connections: the promise check, the classifier and browsers](decisions/lasting-checks.md)
- [Could the decoy have sent this?](decisions/possible-packets.md)
- [The promise check learns to judge service](decisions/promise-check-of-service.md)
- [Telling the decoy's packets from the relay's](decisions/promise-checker.md)
- [What the promise checker's judges demand](decisions/promise-judges.md)
- [Why the promise checks refuse thousands of streams](decisions/refusals-in-the-checks.md)
- [A lab with real routers](decisions/routed-lab.md)
- [What the model assumes, and what the simulator's judges demand](decisions/simulator-judges.md)
- [The simulator and the model](decisions/simulator.md)
- [Sweeping faults over the steps of a handoff](decisions/sweeps.md)
- [A suite that fails only when the product is wrong](decisions/test-suite.md)

### The backplane

- [What a packet costs on the backplane](decisions/backplane-io.md)
- [The backplane's thresholds and corner cases](decisions/backplane-tuning.md)
- [Authenticating the backplane](decisions/backplane.md)
- [Control traffic and balance](decisions/fleet-targets.md)
- [Knowing who is alive](decisions/liveness.md)
- [What 0.6.1 changes in the backplane's protocol](decisions/protocol-of-061.md)

### The classifier

- [A bed for the Chromium persona](decisions/chromium-bed.md)
- [Chromium's tells: window updates, the Finished, and waits](decisions/chromium-tells.md)
- [The classifier's bed, controls and probes](decisions/classifier-method.md)
- [The classifier](decisions/classifier.md)
- [Why Chromium, a lone decoy and killed relays scored higher](decisions/personas-and-successors.md)
- [The decoy's present load, and what carries the rest of the score](decisions/present-load.md)
- [Second tests for the classifier](decisions/second-tests.md)
- [Cutting the classifier's signal at its sources](decisions/signal-by-source.md)
- [Tells, and what removing each one did](decisions/tells.md)

### The client and the tunnel

- [The relay owns a destination's socket to its end](decisions/a-socket-through-an-outage.md)
- [Who is to blame for a failed flow](decisions/blame.md)
- [The client's small rules and constants](decisions/client-rules.md)
- [Flows that crowd each other out of a slow link](decisions/crowded-flows.md)
- [Datagrams and calls](decisions/datagrams.md)
- [A throttled decoy](decisions/decoy-rates.md)
- [The order of a dial's attempts](decisions/dialling.md)
- [The client is a library, and a dialled stream is a socket](decisions/embedded-client.md)
- [An error is final, and a guess never costs a byte](decisions/final-errors.md)
- [The `http://` proxy copies answers, and parses only their heads](decisions/http-answers-are-copied.md)
- [A budget for idling and small talk](decisions/idle-budget.md)
- [Invitations: one visit of three decoys, and another for each person](decisions/invitations.md)
- [The `http://` proxy kept its connection, and no longer does](decisions/kept-http-connections.md)
- [Chats and idle connections](decisions/light-use.md)
- [The client's page: hidden on loopback, and no handler for links](decisions/local-page.md)
- [A network with only NAT64](decisions/nat64.md)
- [Needs as values, and one place that starts flows](decisions/needs.md)
- [One made-up address is one server](decisions/one-address-one-server.md)
- [One exit address for a sitting](decisions/one-exit-address.md)
- [One forecast for all programs](decisions/one-forecast.md)
- [Downloads keep within a NAT's ports, and cover spares a throttled uplink](decisions/own-line.md)
- [A learned forecast for browsers' pages](decisions/page-forecast.md)
- [The frontier for pages on the five decoys](decisions/page-frontier.md)
- [A flow that stays plain by chance is no sign of overload](decisions/plain-by-chance.md)
- [One client for Linux, Windows and ARM](decisions/portable-client.md)
- [What seemed to serve only old programs](decisions/profile-notes.md)
- [How far a relay reads ahead](decisions/read-ahead.md)
- [Real networks, programs and hosts](decisions/real-networks.md)
- [The scheduler: wait against cover](decisions/scheduler.md)
- [A browser's spare connections wait for the first](decisions/spare-dials.md)
- [A stall's plain flows count once](decisions/stalls-at-the-client.md)
- [The safe browser gets a desktop of its own](decisions/the-safe-browsers-desktop.md)
- [The tunnel's thresholds and corner cases](decisions/tunnel-corner-cases.md)
- [What changes in the tunnel for 0.6.1](decisions/tunnel-of-061.md)
- [Each end of a tunnel says what it knows](decisions/tunnel-says-what-it-knows.md)
- [Reliability without timers](decisions/tunnel.md)
- [On the whole device, UDP follows a new lookup](decisions/udp-follows-a-new-lookup.md)
- [Which of the user's warnings became defaults](decisions/user-warnings.md)
- [What the client concludes must expire, or be tested again](decisions/verdicts.md)
- [The whole device, and direct sites](decisions/whole-device.md)
- [Where the wire's bytes go, and what could be saved](decisions/wire-account.md)
- [Which decoys a client uses](decisions/working-set.md)

## Runs

### A relay's speed

- [The relay's past runs](runs/relay-past-runs.md)

### Running a station

- [Each release's changes in full](runs/release-details.md)
- [The upgrade from 5b999a08, tried](runs/upgrade-from-5b999a08.md)

### Scale, and versions compared

- [Real browsers, before and after the learned forecast](runs/browsers.md)
- [The fleet in cells, on a cheaper rig](runs/cells-again.md)
- [The fleet in cells, with its hosts' stalls on record](runs/cells-under-stalls.md)
- [The fleet in cells, and where its time goes](runs/cells.md)
- [What final errors and queued paths cost a shard](runs/cost-of-final-errors.md)
- [What the fixes after 0.3.0 cost: the runs that failed or were spoilt](runs/cost-of-fixes.md)
- [Showing the design load](runs/design-load.md)
- [The first working version, the released one, and the present one](runs/first-version.md)
- [The fleet's measurements, up to 0.5.0](runs/fleet-measurements.md)
- [Running the fleet on separate machines](runs/fleet-runs.md)
- [The last figures of 0.6.0](runs/last-figures-of-060.md)
- [One tap, and one relay, at their design load](runs/one-node.md)
- [The speed of 0.6.1, against 0.6.0](runs/speed-of-061.md)
- [Where the time goes when machines stall: 0.6.0](runs/stalls-of-060.md)
- [Where the time goes when machines stall: after the cures](runs/stalls-of-061.md)
- [Version 0.6.0 beside 5b999a08 and the first working version](runs/three-versions.md)

### Taps

- [Where the routed lab loses ordinary packets](runs/routed-losses.md)
- [The tap's past runs](runs/tap-past-runs.md)

### Testing

- [The checks after the fixes of 0.5.0's bugs](runs/check-after-the-fixes.md)
- [The promise check and the simulator, after the warden and long connections](runs/check-after-the-warden.md)
- [A check of the tests that changed after 0.6.0](runs/check-of-tests-after-060.md)
- [A check of the tests that changed with final errors and queued paths](runs/check-of-tests-after-final-errors.md)
- [A check of the tests that changed with the work on bottlenecks](runs/check-of-tests-after-the-bottlenecks.md)
- [A check of the tests that changed with the work on stalls](runs/check-of-tests-after-the-stalls.md)
- [A check of the tests that changed with the warden, queues and long connections](runs/check-of-tests-after-the-warden.md)
- [What became of the checks that were eased before 0.6.0](runs/eased-checks-restored.md)
- [A record of clients under faults, while 0.5.0 was being built](runs/fault-record-of-050.md)
- [The manual's figures from before 0.6.0](runs/figures-before-060.md)
- [The final check of 0.5.0](runs/final-check-of-050.md)
- [The final check of 0.6.0](runs/final-check-of-060.md)
- [A record of 0.5.0, and leads](runs/leads-after-050.md)
- [A newcomer's trial of the guides](runs/newcomer-trial.md)
- [A newcomer tries the manual](runs/newcomer.md)
- [The last promise check of version 0.4.0](runs/promise-check-of-040.md)
- [A record of clients under faults, after errors were made final](runs/record-after-final-errors.md)
- [A record of clients under faults, after the work on bottlenecks](runs/record-after-the-bottlenecks.md)
- [A record of clients under faults, after the warden, the library and invitations](runs/record-after-the-warden.md)
- [The independent record of 0.6.0](runs/record-of-060.md)
- [A trial and a review](runs/review.md)
- [A second check of changed tests](runs/second-check-of-changed-tests.md)
- [A second record of clients under faults, for 0.5.0](runs/second-fault-record-of-050.md)
- [The simulator after the fixes that followed 0.5.0](runs/simulator-after-the-fixes.md)
- [A third record of clients under faults, for 0.5.0](runs/third-fault-record-of-050.md)
- [What 0.5.0 had weakened, and what became of it](runs/weakened-checks-of-050.md)
- [A second search for leaks from the whole device](runs/whole-device-trial.md)

### The classifier

- [The classifier at full size, with Chromium](runs/classifier-at-full-size.md)
- [The classifier's runs of 0.3.0 and 0.4.0](runs/classifier-runs.md)

### The client and the tunnel

- [The client's benchmarks in 0.3.0 and 0.4.0](runs/client-runs.md)
