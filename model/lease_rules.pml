/* With -DLEASES, a relay may leave tap 2 out of a handoff once its lease has lapsed.
 * docs/silent-taps.md has the design. These are its safeguards. */

#define FENCE 260          /* a tap with no lease holds back a connection that it has not noted */
#define FENCE_STAYS 261    /* also once it has a lease again, until it has caught up */
#define REJOIN 262         /* for which it needs a witness's entries */
#define LEASE_FIRST 263    /* as they are when it has that lease */
#define FENCED_WITNESS 264 /* and until then it is no witness itself */
#define WORD_HOLDS 265     /* a relay claims without it only while the taps' word against it holds */
#define BEGAN_LATER 266    /* and has held without a gap since before the flow began */
#define ONE_SYN_ACK 267    /* the flow's only SYN-ACK crossed the gate, and no tap in series */
