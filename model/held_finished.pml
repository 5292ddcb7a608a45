/* Could a fenced tap pass all but bare resets, if the up tap kept the client's Finished from the
 * decoy until the claim is decided? Only under the assumptions below, which no network gives. So the
 * design keeps the whole fence (journal/tap-leases.md). */

#define HOLD 1          /* the up tap keeps the Finished back */
#define FENCED_RESETS 2 /* the fenced tap drops the decoy's bare resets */
#define FIRST_TRY 3     /* assumed: no earlier try of the Finished has crossed the fenced tap */
#define RESET_ARRIVES 4 /* assumed: the reset that follows a won claim is never lost */
#define RESET_FIRST 5   /* assumed: it reaches the decoy before anything more of the client's */
#include "switch.pml"

mtype = { SHAKING, SERVING, GONE };
mtype decoy = SHAKING;
/* Whether each direction crosses the fenced tap. Routes move freely. */
bool up_is_fenced, down_is_fenced;
bool offered, decided, handed_off, reset_under_way;
bool answer_was_heard;

inline decoy_gets_finished() {
  decoy = (decoy == SHAKING -> SERVING : decoy)
}

active proctype Flow() {
  do
  :: up_is_fenced = !up_is_fenced
  :: down_is_fenced = !down_is_fenced
  :: d_step {
      /* The client sends its Finished and its offer, perhaps again. */
      !up_is_fenced ->
      offered = true;
      if
      :: !handed_off && (decided || !with(HOLD)) -> decoy_gets_finished()
      :: else
      fi
    }
  :: d_step {
      up_is_fenced && (decided || (offered -> !with(RESET_FIRST) : !with(FIRST_TRY))) &&
      (!reset_under_way || !with(RESET_FIRST)) ->
      decoy_gets_finished();
      assert(!(handed_off && decoy == GONE && down_is_fenced && !with(FENCED_RESETS))) /* P1 */
    }
  :: d_step { offered && !decided -> decided = true }
  :: d_step {
      offered && !decided ->
      assert(!answer_was_heard); /* the gate cannot have counted it */
      decided = true; handed_off = true; reset_under_way = true
    }
  :: d_step { reset_under_way -> reset_under_way = false; decoy = GONE }
  :: d_step { reset_under_way && !with(RESET_ARRIVES) -> reset_under_way = false }
  :: d_step {
      /* It answers, or long after gives up on the handshake and closes. */
      down_is_fenced && (decoy == SERVING || (decoy == SHAKING && decided && !reset_under_way)) ->
      assert(!handed_off); /* P1 */
      answer_was_heard = true
    }
  od
}
