# The journal

Each entry tells of one design decision: the problem, the options that were tried with their numbers, and why one won. Others keep past runs and corner cases.
An entry is true of the time when it was written. The [manual](../README.md#documentation) describes the product as it is.

Bugs are not listed here: each has a file `bug-NNN-words.md`, where NNN is its number in the tests and the [known issues](../docs/known-issues.md).

## Tags and the handoff

- [tag-and-handoff](tag-and-handoff.md): How a station finds its users and takes a connection over
- [tag-checks](tag-checks.md): Checking tags quickly
- [repeated-tags](repeated-tags.md): Why a tag serves only once
- [small-offer](small-offer.md): A shorter offer, and user data in the first request
- [early-takeover](early-takeover.md): Whether to take over before the first request
- [handoff-speed](handoff-speed.md): Winning the race with the decoy
- [forged-sources](forged-sources.md): Packets forged with the decoy's address
- [handoff-corner-cases](handoff-corner-cases.md): The handoff's small rules

## Taps

- [xdp-or-af-xdp](xdp-or-af-xdp.md): Forwarding in the kernel or in user space
- [tap-tables](tap-tables.md): The tables, and one forwarding function for XDP and the simulator
- [tap-delay](tap-delay.md): Where the added delay came from
- [tap-cost](tap-cost.md): What a page costs the taps
- [tap-leases](tap-leases.md): Going on without a silent tap
- [no-leases](no-leases.md): Why a silent tap is waited for
- [tap-corner-cases](tap-corner-cases.md): The tap's small rules
- [tap-past-runs](tap-past-runs.md): Its benchmark before 0.5.0

## The backplane

- [backplane](backplane.md): Authenticating its messages
- [backplane-io](backplane-io.md): What a packet costs on it
- [liveness](liveness.md): How nodes know who is alive
- [fleet-targets](fleet-targets.md): Control traffic and balance in a large fleet
- [backplane-tuning](backplane-tuning.md): Its thresholds and small rules

## A relay's speed

- [relay-cost](relay-cost.md): What one core carries, and why
- [load-rig](load-rig.md): A benchmark that can fill a shard
- [relay-core](relay-core.md): Cutting the time in the relay's own code
- [flat-flow](flat-flow.md): A flatter layout for a flow
- [own-logic](own-logic.md): A second attempt to halve that time
- [shard-io](shard-io.md): Cutting the time in the kernel
- [guided-build](guided-build.md): Profile-guided compilation
- [relay-corner-cases](relay-corner-cases.md): The relay's small rules
- [relay-past-runs](relay-past-runs.md): Its benchmark before 0.5.0

## Faults and overload

- [succession](succession.md): Finishing a dead relay's flows
- [abandoned-flows](abandoned-flows.md): Flows that nobody is left to end
- [lost-memory](lost-memory.md): Keeping flows alive through a wipe; mostly replaced
- [dead-flows](dead-flows.md): Why a flow that has lost its state now ends
- [slow-relays](slow-relays.md): Telling a slow relay from a dead one
- [own-trouble](own-trouble.md): Telling a relay's own fault from a destination's
- [recovery](recovery.md): Finding a new tunnel after a crash
- [overload](overload.md): Refusing users when full; partly replaced
- [seats](seats.md): Making pages take turns instead
- [overload-tuning](overload-tuning.md): Overload's constants and past runs
- [fault-clauses](fault-clauses.md): The fault model's exact conditions

## Looking like the decoy

- [tls-client](tls-client.md): A handshake that looks like a real program's
- [tcp](tcp.md): A TCP that passes for the decoy's
- [bbr](bbr.md): Imitating BBR
- [stock-servers](stock-servers.md): Imitating servers on stock virtual machines
- [relay-timing](relay-timing.md): Sending when the decoy would
- [closed-loop](closed-loop.md): Following the decoy's present timing
- [limits-and-rough-paths](limits-and-rough-paths.md): Tells that need no classifier
- [persona-corner-cases](persona-corner-cases.md): Personas' small rules
- [tcp-corner-cases](tcp-corner-cases.md): All that the relay's TCP imitates

## Cover

- [cover](cover.md): What a flow plays
- [site-model](site-model.md): Making visits from a model of the site
- [shares](shares.md): More and fresher recordings
- [busy-recordings](busy-recordings.md): Learning from a busy machine
- [busy-link](busy-link.md): Starting flows on a busy link
- [cover-corner-cases](cover-corner-cases.md): Cover's small rules

## The classifier

- [classifier](classifier.md): How it was designed
- [tells](tells.md): What removing each tell did
- [signal-by-source](signal-by-source.md): Measuring each source of its signal apart
- [personas-and-successors](personas-and-successors.md): Why Chromium, a lone decoy and killed relays scored higher
- [classifier-method](classifier-method.md): Its load, controls and probes
- [classifier-runs](classifier-runs.md): Its runs on 0.3.0 and 0.4.0

## The client and the tunnel

- [tunnel](tunnel.md): Reliable streams without timers
- [read-ahead](read-ahead.md): How far a relay reads ahead of its user
- [datagrams](datagrams.md): UDP and calls
- [scheduler](scheduler.md): Trading waiting against cover
- [page-frontier](page-frontier.md): Faster pages for the same cover
- [working-set](working-set.md): Which decoys a client uses
- [blame](blame.md): What a failed flow counts against
- [decoy-rates](decoy-rates.md): Avoiding a throttled decoy
- [idle-budget](idle-budget.md): Limiting what idling and chats cost
- [tunnel-says-what-it-knows](tunnel-says-what-it-knows.md): Notices in place of each end's guesses
- [profile-notes](profile-notes.md): What seemed to serve only old programs
- [kept-http-connections](kept-http-connections.md): Keeping `http://` connections open, and why that was undone
- [real-networks](real-networks.md): Networks on which the client failed
- [nat64](nat64.md): Networks with only IPv6
- [portable-client](portable-client.md): Windows and ARM
- [whole-device](whole-device.md): Carrying every program, and direct sites
- [tunnel-corner-cases](tunnel-corner-cases.md): The tunnel's small rules
- [client-rules](client-rules.md): The client's small rules
- [client-runs](client-runs.md): Its benchmarks before 0.5.0

## Running a station

- [catalogue](catalogue.md): Listing thousands of decoys
- [census](census.md): Finding sites that are worth a survey
- [surveyed-bed](surveyed-bed.md): How surveyed real sites serve as decoys
- [prices](prices.md): Telling operators and users what cover will cost
- [relay-swap](relay-swap.md): Upgrading a relay without waiting
- [station-corner-cases](station-corner-cases.md): Small rules of nodes, keys and orders
- [survey-corner-cases](survey-corner-cases.md): Small rules of finding and listing decoys
- [state-corner-cases](state-corner-cases.md): How stored state is used after a fault
- [release-details](release-details.md): Each release's changes in full

## Scale, and versions compared

- [fleet-runs](fleet-runs.md): Running the fleet on separate machines
- [design-load](design-load.md): Attempts at the full load
- [fleet-measurements](fleet-measurements.md): The figures of those runs
- [first-version](first-version.md): The first working version against later ones
- [cost-of-fixes](cost-of-fixes.md): What the fixes after 0.3.0 cost

## Testing

- [lab-links](lab-links.md): How the lab delays and loses packets
- [lab-web-parameters](lab-web-parameters.md): The distributions behind the lab's sites and users
- [test-suite](test-suite.md): Making tests fail only when the product is wrong
- [simulator](simulator.md): The simulator and the model
- [sweeps](sweeps.md): A fault at each step of a handoff
- [simulator-judges](simulator-judges.md): What the model assumes and the simulator demands
- [promise-checker](promise-checker.md): Telling the decoy's packets from the relay's
- [possible-packets](possible-packets.md): Judging whether a decoy could have sent a packet
- [promise-judges](promise-judges.md): What the promise check demands
- [promise-check-of-040](promise-check-of-040.md): Its last run on 0.4.0
- [fault-record-of-050](fault-record-of-050.md): Clients under faults, while 0.5.0 was being built
- [second-fault-record-of-050](second-fault-record-of-050.md): A later and larger such record
- [third-fault-record-of-050](third-fault-record-of-050.md): One on the finished data path, with the upgrade from 0.4.0
- [final-check-of-050](final-check-of-050.md): Every check and timing on the finished 0.5.0
- [leads-after-050](leads-after-050.md): A record of 0.5.0, and suspicions that nobody has tried
- [promise-check-of-service](promise-check-of-service.md): The check's parts for HTTP, UDP, outages and recovery
- [refusals-in-the-checks](refusals-in-the-checks.md): Why the check has thousands of refused streams
- [simulator-after-the-fixes](simulator-after-the-fixes.md): Two million handoffs, and what failed
- [check-after-the-fixes](check-after-the-fixes.md): The promise check, a record and an upgrade, after the fixes of 0.5.0's bugs
- [weakened-checks-of-050](weakened-checks-of-050.md): Each check that 0.5.0 had eased, and what became of it
- [second-check-of-changed-tests](second-check-of-changed-tests.md): Whether the tests that later fixes changed are as strict
- [review](review.md): A model's trial of the guides, and review of the code
- [newcomer-trial](newcomer-trial.md): A model's set-up from the packages and guides alone
- [whole-device-trial](whole-device-trial.md): A second model's search for leaks from the whole device
