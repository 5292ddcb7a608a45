/* One flow, three taps, the relay that watches it, and a successor. */

#define TAPS 3
#define NOBODY TAPS
#define all_taps(test) (test(0) && (alone || (test(1) && test(2))))
bool alone; /* tap 0 is the only one that carries this client */

/* The decoy's bytes after its handshake, as three packets: a ticket in two halves, then the answer. */
#define HALF_TICKET 1
#define TICKET 2
#define ANSWER 3
#define MOST_PASSED 3

/* A tap's entry. An owner is known by its epoch: 1 for the first relay, 2 for the successor. */
#define NONE 0
#define WATCHED 1
#define RELEASED 2
#define OWNED 3
#define CLOSED 4

typedef Tap {
  byte phase;
  byte epoch;
  bool is_gate;
  bool saw_syn_ack;
  bool wiped; /* and not yet ready */
  byte passed; /* how many decoy packets it let through as a gate */
  byte passed_to; /* and the highest of them */
  bool used; /* its grant is no longer tentative */
  bool taken_back; /* it has ended a grant that nobody used */
  bool muted; /* it has closed the flow itself */
  bool has_will
};
Tap taps[TAPS];

/* The backplane. A request, once sent, may arrive at any time, any number of times, or never, until
 * the network drains. An answer waits in its slot, where it may be overwritten or never read. */
bool watch_sent, claim_sent, will_sent, release_sent;
bool own_sent[3], close_sent[3]; /* by epoch */
bool drained;
bool claims_over; /* the first half of the gate's lease has passed */

#define WON 1
#define REFUSED 2
#define EARLY 1
#define LATE 2
byte watch_answer[TAPS];
bool gate_answer[TAPS];
byte claim_answer;
bool spread_is_over; /* kWatchSpread has surely passed since a tap stored the watch */

/* The first relay. */
#define FOLLOWING 0
#define CLAIMING 1
#define OWNING 2
#define DONE 3
byte relay;
#define may_yet_claim (relay == FOLLOWING && !claims_over)
/* By epoch: it has won, is alive, and will tell a wiped tap. */
bool remembers[3];
bool has_restarted; /* a relay has lost its memory */
bool disowned;
byte gate = NOBODY;
byte followed, followed_to; /* its copy of the gate's `passed` and `passed_to` */

/* The connection. */
bool finished, offered, offer_is_genuine;
bool decoy_alive = true;
bool client_was_reset;
byte decoy_sent;
byte route; /* the tap that the decoy's packets cross */
byte stray; /* a packet on its way to the gate: from another tap, or on a detour by the relay */
bool is_trusted; /* the gate will pass it as it comes */
byte unflushed; /* a packet that a tap has let through but not yet sent */
byte silenced; /* packets since the flow closed */

/* What may still go wrong. */
bool may_reroute = true;
bool may_lose_reset = true;
#ifndef LOSSES
#define LOSSES 2
#endif
byte losses = LOSSES; /* of a tap's or a relay's memory */
/* With -DBRIEF no flow ends, expires or has a successor, and the search is far shorter. */
#ifdef BRIEF
#define may_end false
#else
#define may_end true
#endif

/* The record that the assertions judge. */
bool handed_off; /* false again if the grant dies unused */
bool acted; /* a tap has had an owner's notice or packet, or has had the client reset */
bool succeeded, gate_was_wiped, other_was_wiped, gate_has_reset;
bool reset_as_orphan; /* through another tap, when no successor had come in time */
byte heard_to; /* the highest decoy packet that any tap let through */
