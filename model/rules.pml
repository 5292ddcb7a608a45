/* The handoff's safeguards. The tens give the rule's number in docs/design/handoff.md; rules A to E are
 * 21 to 25. */

#define WATCH_FIRST 10     /* every tap watched before the client's Finished passed */
#define EVERY_TAP 11       /* and none is left out for its silence */
#define ONE_GATE 20        /* exactly one tap saw the SYN-ACK */
#define NO_FORWARDING 30   /* a tap that is not the gate does not forward the decoy's packets */
#define NO_DROPPING 31     /* nor does it drop them */
#define WILL_IN_CLAIM 40
#define IDEMPOTENT 50      /* a repeated claim gets the same answer */
#define BOUND_OFFER 60
#define BOUNDARY 70        /* no claim inside a record */
#define UNANSWERED 71      /* no claim once the answer has begun */
#define COUNT 72           /* the gate compares the count of decoy packets */
#define UNCOUNTED 73       /* a packet on a detour has not passed */
#define JUDGED_AGAIN 74    /* and one that the relay sends back races the claim like any other */
#define REPEATED_RESET 80  /* every silenced packet draws a reset */
#define LINGER 90          /* an entry outlives its flow */
#define SPARE_NEW 91       /* but lets a new connection on the same ports through */
#define OUTLAST_CLIENT 92  /* and stays until a client that missed the end has been reset */
#define EPOCHS 100         /* the gate drops a deposed relay's packets */
#define BY_SEQUENCE 110    /* P1 is judged by sequence range, not by when a packet left */
#define LOCAL_CLOCKS 120   /* a lease runs on the clock of the tap that holds it */
#define MUTED 210          /* a gate that has had the client reset passes nothing more */
#define LAST_SUCCESSION 211 /* no successor speaks once any tap may have ended an orphan */
#define GATE_DIES 220      /* a wiped gate never emits for a flow that it is told of */
#define ASKING 221         /* a successor is mute until the taps have taken its owner notice */
#define ONLY_ASKS 222      /* and that notice is no use of a grant to its gate */
#define SECOND_TAP 223     /* nor does it speak on an unused grant before a second tap has answered */
#define NO_LONE_RELEASE 224 /* or release it */
#define NO_LONE_RESET 225  /* nor does the gate have the client of such a grant reset */
#define KEEPS_QUIET 226    /* a deposed relay disowns no win that only the gate may know of */
#define TENTATIVE 230      /* an unused grant resets no decoy */
#define UNCOPIED 231       /* and is copied as a watch */
#define PATIENCE 232       /* a relay never releases a flow whose claim is unanswered */
#define INQUIRY 233        /* only a gate ends a watch without asking the others */
#define NO_TAKING_BACK 234 /* clause open-claim: only a lone gate takes an unused grant back */
#define NO_GUESSING 235    /* nor does a relay end a flow whose claim is unanswered */
#define RELAYS_WORD 236    /* if the gate was wiped, only its relay can say that a grant was unused */
#define ONE_FORGOT 237     /* and not if a second tap was wiped, which a successor may have told */
#define UNHEARD_WIN 238    /* clause late-owner: nor once it has heard that it won */
#define FOR_GOOD 239       /* no notice renews a grant that was taken back */
#define CATCH_UP 240       /* a wiped tap has a witness's entries before it forwards */
#define REPEATED_NOTICES 241 /* or else the relays' notices */
#define ONLY_RISES 242     /* no copy or notice lowers a phase or an epoch */
#define READY_WITNESS 250  /* only a tap that is ready stands for those that are missing */
#define TENURE 251         /* with no witness, the word of a relay that has restarted is not enough */
#define WATCH_SPREAD 252   /* no claim unless all taps stored the watch within kWatchSpread */
#define WITNESS_WAITS 253  /* and a witness waits for longer before it tells a wiped tap */

#include "switch.pml"
