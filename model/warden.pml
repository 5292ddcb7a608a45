/* The warden and the carrier's router, for one link. The warden may close the link at any time,
 * whether or not its tap is really lost, and then answers watches in that tap's place.
 *
 * Once the relay has claimed, or no longer can, no further answer matters. So the steps that only
 * lead to one are left out from then on. */

#define is_spare(t) (warden[t] == IN_USE && !held[t])
#define may_close(t) \
  (may_yet_claim && (is_spare((t + 1) % TAPS) || is_spare((t + 2) % TAPS) || !with(SPARE)))
#define stands_in(t) \
  (warden[t] == STANDING_IN || warden[t] == STALLED || has_word[t] || \
   (warden[t] == RECALLING && !with(STOP_FIRST)) || (warden[t] == LAPSED && !with(FRESH_PROOF)))

/* The tap keeps its entries, but holds back as if wiped until it has caught up. */
inline recall(t) {
  taps[t].wiped = taps[t].wiped || with(RECALL);
  stood_in[t] = false;
  exposed[t] = false
}

proctype Warden(byte t) {
end:
  do
  :: d_step {
      (warden[t] == IN_USE || warden[t] == TAKEN_BACK) && may_close(t) ->
      warden[t] = CLOSING
    }
  :: atomic {
      /* The router obeys, as late as it likes, and moves the route. */
      warden[t] == CLOSING && (!held[t] || (open_sent[t] && with(IN_ORDER))) ->
      held[t] = true;
      exposed[t] = false;
      open_sent[t] = open_sent[t] && !with(IN_ORDER);
      assert(carries(0) || carries(1) || carries(2)); /* P3 */
      if
      :: route != t
      :: route == t && carries((t + 1) % TAPS) -> route = (t + 1) % TAPS
      :: route == t && carries((t + 2) % TAPS) -> route = (t + 2) % TAPS
      fi
    }
  :: d_step {
      warden[t] == CLOSING &&
      ((held[t] && (!open_sent[t] || !with(IN_ORDER))) || !with(CONFIRMED)) ->
      warden[t] = STANDING_IN;
      has_word[t] = !with(EACH_FLOW)
    }
  :: d_step { warden[t] == STANDING_IN && !doubted[t] -> doubted[t] = true }
  :: d_step {
      /* To the relay this is the answer of a tap that is not the gate. Nothing is stored. */
      stands_in(t) && (doubted[t] || !with(TOLD_FIRST)) && watch_sent && may_yet_claim &&
      (!taps[t].saw_syn_ack || !with(BEGAN_LATER)) ->
      watch_answer[t] = (finished || (spread_is_over && with(WATCH_SPREAD)) -> LATE : EARLY);
      gate_answer[t] = false;
      stood_in[t] = true
    }
  :: d_step { warden[t] == STANDING_IN -> warden[t] = RECALLING; recall(t) }
  :: d_step { warden[t] == RECALLING && may_yet_claim -> warden[t] = STANDING_IN } /* lost again */
  :: d_step {
      /* Usually once it has caught up, but sooner if the link is needed. */
      warden[t] == RECALLING ->
      warden[t] = IN_USE;
      doubted[t] = false;
      open_sent[t] = may_yet_claim;
      held[t] = held[t] && open_sent[t]
    }
  :: d_step { open_sent[t] -> open_sent[t] = false; held[t] = false }
  :: d_step { held[t] && !with(STAYS_CLOSED) -> held[t] = false }
  :: d_step {
      /* The warden restarts. It has no disk. */
      (warden[t] == STANDING_IN || warden[t] == RECALLING) &&
      (may_yet_claim || !with(READS_ROUTER)) ->
      warden[t] = (with(READS_ROUTER) -> CLOSING : IN_USE);
      doubted[t] = doubted[t] && with(READS_ROUTER)
    }
  :: atomic {
      /* The carrier takes the link back, at any time. Its other links may have failed. */
      held[t] && warden[t] != IN_USE ->
      held[t] = false;
      open_sent[t] = false;
      exposed[t] = stood_in[t];
      if
      :: with(ENDS_ANSWERS) ->
        warden[t] = (with(OWNS_UP) -> TAKEN_BACK : IN_USE);
        doubted[t] = doubted[t] && with(OWNS_UP)
      :: else
      fi;
      if
      :: route = t
      :: skip
      fi
    }
  :: d_step { warden[t] == STANDING_IN && may_yet_claim -> warden[t] = STALLED }
  :: d_step { warden[t] == STALLED -> warden[t] = LAPSED }
  :: atomic {
      /* The carrier takes the link back, and the warden does not hear of it. */
      held[t] && (warden[t] == LAPSED || (warden[t] == STALLED && !with(WAITS_OUT))) ->
      held[t] = false;
      exposed[t] = stood_in[t];
      if
      :: route = t
      :: skip
      fi
    }
  :: d_step {
      /* The hook is heard again, or has restarted. */
      warden[t] == LAPSED ->
      warden[t] = (held[t] || !with(FRESH_VIEW) -> STANDING_IN : TAKEN_BACK)
    }
  :: d_step { warden[t] == TAKEN_BACK -> recall(t); warden[t] = IN_USE; doubted[t] = false }
  od
}

inline start_wardens() {
  if :: LINKS & 1 -> run Warden(0) :: else fi;
  if :: LINKS & 2 -> run Warden(1) :: else fi;
  if :: LINKS & 4 -> run Warden(2) :: else fi
}
