/* Watch, claim, succession, reboot, expiry and port reuse, in every order. docs/design/verification.md
 * lists what is assumed and how to run it. */

#include "rules.pml"
#include "state.pml"
#include "warden_rules.pml"
#include "tap.pml"

#define answered(t) \
  (watch_answer[t] == EARLY || (!with(WATCH_FIRST) && watch_answer[t] == LATE) || \
   (!with(EVERY_TAP) && watch_answer[t] == 0))
#define may_testify(t) (!alone && is_vouched(t) && (!taps[t].wiped || !with(READY_WITNESS)))
#define is_sound_witness(t) (!alone && is_vouched(t) && !taps[t].wiped)
#define lacks_witness(t) \
  (taps[t].wiped && !is_sound_witness((t + 1) % TAPS) && !is_sound_witness((t + 2) % TAPS))
#define gates (gate_answer[0] + gate_answer[1] + gate_answer[2])
#define first_gate (gate_answer[0] -> 0 : 1)
#define has_followed(packet) (taps[first_gate].passed_to == packet)
#define may_claim \
  (offered && !claims_over && (offer_is_genuine || !with(BOUND_OFFER)) && all_taps(answered) && \
   (gates == 1 || (gates > 1 && !with(ONE_GATE))) && \
   !(has_followed(HALF_TICKET) && with(BOUNDARY)) && !(has_followed(ANSWER) && with(UNANSWERED)))
#define may_expire (claims_over || !with(LOCAL_CLOCKS))
#define knows_the_end(t) (taps[t].phase == NONE || taps[t].phase == RELEASED || taps[t].phase == CLOSED)
#define knows_successor(t) (taps[t].epoch == 2)
#define has_not_closed(t) (taps[t].phase != CLOSED)
#define is_still_open(t) (taps[t].phase != CLOSED || taps[t].epoch == 2)
#define has_relays_word (disowned && (!other_was_wiped || !with(ONE_FORGOT)))
/* True whenever a relay may have heard a tap besides the gate acknowledge a win, or needs none. */
#define has_second_tap \
  (alone || other_was_wiped || silences((gate + 1) % TAPS) || silences((gate + 2) % TAPS))
#define must_keep_asking (is_tentative(gate) && !has_second_tap)
/* A relay that learns of a successor forgets the flow, and then disowns each stray. */
#define disowns_its_win \
  (!with(UNHEARD_WIN) || (succeeded && (has_second_tap || !with(KEEPS_QUIET))))
#define is_quiet(t) (knows_the_end(t) && !taps[t].wiped)

/* Answers that no longer matter are cleared, so that they do not tell states apart. */
inline clear_answers() {
  spread_is_over = false;
  watch_answer[0] = 0; watch_answer[1] = 0; watch_answer[2] = 0;
  gate_answer[0] = false; gate_answer[1] = false; gate_answer[2] = false
}

inline move_on(next) {
  relay = next;
  claim_answer = 0;
  clear_answers()
}

inline give_up() {
  release_sent = true;
  move_on(DONE)
}

proctype Connection() {
  byte packet;
end:
  do
  :: d_step { !finished -> finished = true }
  :: atomic { finished && !offered -> offered = true; if :: offer_is_genuine = true :: skip fi }
  :: atomic {
      /* The decoy sends its next packet, or its last one again. The count is bounded. */
      decoy_alive && finished && unflushed == 0 && stray == 0 && taps[route].passed < MOST_PASSED &&
      !is_untapped(route) ->
      if
      :: !handed_off && decoy_sent < (offered -> ANSWER : TICKET) -> decoy_sent++
      :: decoy_sent > 0
      fi;
      if
      :: may_detour(route) -> start_detour(route, decoy_sent)
      :: handle_decoy_packet(route, decoy_sent)
      fi
    }
  :: atomic {
      stray != 0 && unflushed == 0 ->
      packet = stray;
      stray = 0;
      if
      :: is_trusted -> let_through(packet)
      :: taps[0].is_gate && taps[0].passed < MOST_PASSED -> handle_decoy_packet(0, packet)
      :: taps[1].is_gate && taps[1].passed < MOST_PASSED -> handle_decoy_packet(1, packet)
      :: skip
      fi;
      packet = 0
    }
  :: d_step {
      unflushed != 0 ->
      assert(!handed_off || (with(BY_SEQUENCE) && unflushed <= followed_to)); /* P1 */
      unflushed = 0
    }
  :: d_step { may_reroute && carries(0) -> may_reroute = false; route = 0 }
  :: d_step { may_reroute && carries(1) -> may_reroute = false; route = 1 }
  :: d_step { may_reroute && carries(2) -> may_reroute = false; route = 2 }
  :: d_step {
      /* A client that missed the end tries again. Any tap with an entry resets it. */
      drained && handed_off && !client_was_reset && !taps[route].wiped && !is_untapped(route) ->
      assert(taps[route].phase == CLOSED); /* P1: the decoy would answer with a reset */
      client_was_reset = true
    }
  :: d_step {
      /* A new connection on the same ports is never silenced. */
      drained && (!decoy_alive || !handed_off) && all_taps(is_quiet) ->
      assert(taps[route].phase != CLOSED || with(SPARE_NEW))
    }
  od
}

/* A relay that gives up before it claims is, to the assertions, one that never claims. */
proctype Relay() {
end:
  do
  :: d_step {
      relay == FOLLOWING && may_claim ->
      gate = first_gate;
      followed = taps[gate].passed;
      followed_to = taps[gate].passed_to;
      claim_sent = true;
      move_on(CLAIMING)
    }
  :: d_step {
      relay == CLAIMING && claim_answer == WON ->
      move_on(OWNING);
      own_sent[1] = true;
      remembers[1] = true;
      will_sent = !with(WILL_IN_CLAIM)
    }
  :: d_step { relay == CLAIMING && claim_answer == REFUSED -> give_up() }
  :: d_step {
      (relay == CLAIMING || (relay == OWNING && disowns_its_win)) && gate_was_wiped ->
      watch_sent = false; own_sent[1] = false; remembers[1] = false;
      disowned = true; move_on(DONE)
    }
  :: d_step { relay == CLAIMING && !with(PATIENCE) -> give_up() }
  :: d_step { relay == CLAIMING && !with(NO_GUESSING) -> close_sent[1] = true; move_on(DONE) }
  :: d_step { relay == OWNING -> handle_emit(1) }
  :: d_step { may_end && relay == OWNING -> close_sent[1] = true; move_on(DONE) }
  :: d_step {
      /* It dies. Whatever it has sent is lost with it, or has arrived. */
      (relay == CLAIMING || remembers[1]) && may_lose ->
      losses--;
      has_restarted = true;
      move_on(DONE);
      remembers[1] = false;
      watch_sent = false; claim_sent = false; own_sent[1] = false; close_sent[1] = false
    }
  od
}

/* The gate may give up on the owner at any time, so a pause needs no fault. */
proctype Successor() {
end:
  do
  :: d_step {
      !drained && gate != NOBODY && taps[gate].is_gate && taps[gate].phase == OWNED &&
      taps[gate].epoch == 1 ->
      assert(taps[gate].has_will); /* P2: the successor can close as the decoy would */
      taps[gate].epoch = 2;
      succeeded = true;
      own_sent[2] = true;
      remembers[2] = true
    }
  :: d_step {
      own_sent[2] && !close_sent[2] && (!must_keep_asking || !with(SECOND_TAP)) &&
      (all_taps(knows_successor) || all_taps(has_not_closed) || !with(ASKING)) &&
      (!reset_as_orphan || !with(LAST_SUCCESSION)) ->
      assert(all_taps(is_still_open)); /* that tap may have had the client reset */
      handle_emit(2)
    }
  :: d_step {
      own_sent[2] && !close_sent[2] &&
      (!must_keep_asking || !with(NO_LONE_RELEASE)) -> close_sent[2] = true
    }
  :: d_step {
      remembers[2] && may_lose ->
      losses--;
      has_restarted = true;
      remembers[2] = false;
      own_sent[2] = false; close_sent[2] = false
    }
  od
}

proctype Backplane(byte t) {
end:
  do
  :: d_step { watch_sent -> handle_watch(t) }
  :: atomic { claim_sent && t == gate && !gate_was_wiped -> handle_claim(t) }
  :: d_step { will_sent && t == gate -> taps[t].has_will = true }
  :: d_step { release_sent -> handle_release(t) }
  :: d_step { own_sent[1] -> handle_notice(t, OWNED, 1) }
  :: d_step { own_sent[2] && !(is_tentative(t) && with(ONLY_ASKS)) -> handle_notice(t, OWNED, 2) }
  :: d_step { close_sent[1] -> handle_notice(t, CLOSED, 1) }
  :: d_step { close_sent[2] -> handle_notice(t, CLOSED, 2) }
  od
}

/* Reboots, and leases that run out. */
proctype Lifetime(byte t) {
end:
  do
  :: d_step {
      !taps[t].wiped && may_lose && unflushed == 0 -> /* a reboot outlasts a poll */
      losses--;
      wipe(t)
    }
  :: d_step {
      /* All the taps lose power together. */
      t == 0 && !alone && may_lose && unflushed == 0 ->
      losses--;
      wipe(0); wipe(1); wipe(2)
    }
  :: d_step { taps[t].wiped && may_testify((t + 1) % TAPS) -> trust_witness(t, (t + 1) % TAPS) }
  :: d_step { taps[t].wiped && may_testify((t + 2) % TAPS) -> trust_witness(t, (t + 2) % TAPS) }
  :: d_step {
      /* With no witness, the relays tell it. If that is not enough, it waits out the flow. */
      lacks_witness(t) && (!has_restarted || !with(TENURE)) ->
      take_notice_of(t, 1);
      take_notice_of(t, 2);
      if
      :: relay <= CLAIMING -> handle_watch(t)
      :: else
      fi;
      taps[t].wiped = false
    }
  :: d_step {
      /* The flow is an orphan for too long, and a relay resets the client through this tap. */
      may_end && t != gate && taps[t].phase == OWNED && !taps[t].wiped && !remembers[1] &&
      !succeeded ->
      taps[t].phase = CLOSED;
      reset_as_orphan = true
    }
  :: d_step {
      t == gate && is_tentative(t) && ((alone && !succeeded) || !with(NO_TAKING_BACK)) ->
      handed_off = acted;
      taps[t].taken_back = true;
      taps[t].phase = RELEASED
    }
  :: d_step {
      /* Or through the gate, which may do so at any time. */
      may_end && t == gate && taps[t].phase == OWNED && !taps[t].wiped &&
      (taps[t].used || !with(NO_LONE_RESET)) ->
      acted = true;
      taps[t].used = true;
      taps[t].phase = CLOSED;
      taps[t].muted = true;
      gate_has_reset = true
    }
  :: d_step {
      taps[t].phase == WATCHED && may_expire && (taps[t].is_gate || !with(INQUIRY)) ->
      handle_release(t) /* an expired entry still shows that no claim won */
    }
  :: d_step {
      taps[t].phase == WATCHED && (may_expire || relay == DONE) && !taps[t].is_gate &&
      all_taps(can_answer) && (!gate_was_wiped || has_relays_word || !with(RELAYS_WORD)) ->
      hear_inquiry(t)
    }
  :: d_step { taps[t].phase == RELEASED && drained -> forget(t) }
  :: d_step {
      /* A closed entry outlasts two tries of a decoy that is still alive, and one of the client. */
      taps[t].phase == CLOSED && drained && (!decoy_alive || silenced == 2) && stray == 0 &&
      (client_was_reset || !with(OUTLAST_CLIENT)) ->
      forget(t)
    }
  od
}

proctype Time() {
  d_step { claims_over = true; clear_answers() };
end:
  d_step {
    /* Requests are repeated until every tap has the last of them, and then they die out. */
    relay == DONE && own_sent[2] == close_sent[2] && all_taps(is_quiet) ->
    drained = true;
    reset_as_orphan = false;
    watch_sent = false; claim_sent = false; will_sent = false;
    release_sent = false;
    remembers[1] = false; remembers[2] = false; has_restarted = false; other_was_wiped = false;
    losses = 0;
    own_sent[1] = false; own_sent[2] = false; close_sent[1] = false; close_sent[2] = false
  }
}

#ifdef WARDEN
#include "warden.pml"
#else
#define start_wardens() skip
#endif

init {
  atomic {
    /* The SYN-ACK crossed the only tap, or one of three; or was sent again and crossed a second;
     * or has been forgotten. */
    if
    :: taps[0].saw_syn_ack = true; alone = true; may_reroute = false
    :: taps[0].saw_syn_ack = true
    :: taps[0].saw_syn_ack = true; taps[1].saw_syn_ack = true; route = 1
    :: skip
    fi;
    watch_sent = true;
    run Connection(); run Relay();
    if
    :: may_end -> run Successor(); run Time()
    :: else
    fi;
    run Backplane(0); run Lifetime(0);
    if
    :: !alone -> run Backplane(1); run Backplane(2); run Lifetime(1); run Lifetime(2); start_wardens()
    :: else
    fi
  }
}
