/* What a tap does with the decoy's packets and with the relays' requests. */

#define silences(t) (taps[t].phase >= OWNED)
#define is_tentative(t) (taps[t].phase == OWNED && !taps[t].used)
#define may_lose (losses > 0 && !drained)

inline let_through(packet) {
  assert(!handed_off); /* P1 */
  heard_to = (packet > heard_to -> packet : heard_to);
  unflushed = packet
}

inline reset_decoy() {
  assert(acted); /* P4: the flow could still turn out plain */
  assert(handed_off || gate_was_wiped); /* or be plain, but for the clause late-owner */
  if
  :: may_lose_reset -> may_lose_reset = false
  :: decoy_alive = false
  fi
}

inline handle_decoy_packet(t, packet) {
  if
  :: taps[t].wiped -> skip /* assumed: a real one forwards if it saw the connection begin */
  :: else ->
    if
    :: taps[t].phase == NONE || taps[t].phase == RELEASED -> let_through(packet)
    :: taps[t].phase == WATCHED && taps[t].is_gate ->
      taps[t].passed++;
      taps[t].passed_to = (packet > taps[t].passed_to -> packet : taps[t].passed_to);
      let_through(packet)
    :: taps[t].phase == WATCHED && !taps[t].is_gate ->
      if
      :: !with(NO_FORWARDING) -> let_through(packet)
      :: !with(NO_DROPPING) -> assert(handed_off) /* P4 */
      :: else -> stray = packet
      fi
    :: taps[t].phase >= OWNED ->
      silenced = (taps[t].phase == CLOSED && silenced < 2 -> silenced + 1 : silenced);
      if
      :: with(REPEATED_RESET) && !(is_tentative(t) && with(TENTATIVE)) -> reset_decoy()
      :: else
      fi
    fi
  fi
}

/* The gate may send any packet round, whatever the relay has asked for. It may never come back. */
#define may_detour(t) (taps[t].is_gate && (taps[t].phase == WATCHED || taps[t].phase == RELEASED))

inline start_detour(t, packet) {
  stray = packet;
  is_trusted = !with(JUDGED_AGAIN);
  if
  :: !with(UNCOUNTED) -> taps[t].passed++; taps[t].passed_to = packet
  :: else
  fi
}

inline forget(t) {
  taps[t].phase = NONE;
  taps[t].epoch = 0;
  taps[t].is_gate = false;
  taps[t].passed = 0;
  taps[t].passed_to = 0;
  taps[t].used = false;
  taps[t].taken_back = false;
  taps[t].muted = false;
  taps[t].has_will = false
}

/* A grant dies with its gate if no tap has heard of its use. */
inline wipe(t) {
  handed_off = handed_off && (acted || t != gate);
  gate_was_wiped = gate_was_wiped || t == gate;
  other_was_wiped = other_was_wiped || (acted && t != gate); /* an earlier wipe loses no notice */
  forget(t);
  taps[t].saw_syn_ack = false;
  taps[t].wiped = true
}

inline handle_watch(t) {
  if
  :: taps[t].phase <= WATCHED ->
    taps[t].phase = WATCHED;
    taps[t].is_gate = taps[t].saw_syn_ack;
    if
    :: may_yet_claim ->
      watch_answer[t] = (finished || (spread_is_over && with(WATCH_SPREAD)) -> LATE : EARLY);
      gate_answer[t] = taps[t].is_gate
    :: else
    fi
  :: else
  fi
}

inline handle_claim(t) {
  if
  :: taps[t].is_gate && taps[t].phase == OWNED && taps[t].epoch == 1 ->
    claim_answer = (with(IDEMPOTENT) -> WON : REFUSED)
  :: taps[t].phase == WATCHED && taps[t].is_gate && !claims_over &&
     (taps[t].passed == followed || !with(COUNT)) ->
    /* The handoff point. The relay goes on exactly where the client's stream stands. */
    assert(offer_is_genuine && followed_to == heard_to);
    assert(heard_to != HALF_TICKET && heard_to != ANSWER);
    handed_off = true;
    taps[t].passed = 0; followed = 0; /* so that they do not tell states apart */
    decoy_sent = ANSWER; /* from here on, any packet is as forbidden as any other */
    taps[t].phase = OWNED;
    taps[t].epoch = 1;
    taps[t].has_will = with(WILL_IN_CLAIM);
    claim_answer = WON
  :: taps[t].epoch == 2 || taps[t].phase == CLOSED -> skip
  :: else -> claim_answer = REFUSED
  fi;
  claim_answer = (relay == CLAIMING -> claim_answer : 0)
}

/* A release at epoch 0. */
inline handle_release(t) {
  if
  :: taps[t].phase <= WATCHED -> taps[t].phase = RELEASED
  :: else
  fi
}

/* An owner notice, a release at the owner's epoch, or a peer's entry: the flow has come this far. */
inline advance(t, to_phase, to_epoch) {
  if
  :: to_phase == CLOSED && !with(LINGER) -> forget(t)
  :: taps[t].taken_back && with(FOR_GOOD) -> skip
  :: else ->
    if
    :: to_phase >= OWNED &&
       ((to_epoch >= taps[t].epoch && to_phase >= taps[t].phase) || !with(ONLY_RISES)) ->
      taps[t].phase = (t == gate && gate_was_wiped && with(GATE_DIES) -> CLOSED : to_phase);
      taps[t].is_gate = taps[t].is_gate || (t == gate && !with(GATE_DIES));
      taps[t].epoch = to_epoch;
      taps[t].used = true
    :: to_phase == WATCHED && taps[t].phase == NONE && taps[t].wiped -> taps[t].phase = WATCHED
    :: else
    fi
  fi
}

inline handle_notice(t, to_phase, to_epoch) {
  acted = true;
  advance(t, to_phase, to_epoch)
}

#define shown_phase(t) (is_tentative(t) && with(UNCOPIED) -> WATCHED : taps[t].phase)

inline take_copy(t, from) {
  advance(t, shown_phase(from), taps[from].epoch)
}

inline take_copies(t) {
  take_copy(t, (t + 1) % TAPS);
  take_copy(t, (t + 2) % TAPS)
}

/* The other tap and the relays may be missing. */
inline trust_witness(t, witness) {
  spread_is_over =
    spread_is_over ||
    (watch_answer[t] != 0 && taps[t].phase == NONE && with(WITNESS_WAITS) && waits_for(t));
  if
  :: with(CATCH_UP) -> take_copy(t, witness)
  :: else
  fi;
  taps[t].wiped = false
}

inline take_notice_of(t, owner) {
  if
  :: remembers[owner] && with(REPEATED_NOTICES) ->
    handle_notice(t, (close_sent[owner] -> CLOSED : OWNED), owner)
  :: else
  fi
}

#define can_answer(t) (!taps[t].wiped && !is_tentative(t))

/* A tap whose watch nobody has ended has asked the others, after the time for claims or once its
 * relay is gone. A gate ends its own watch before it answers. */
inline hear_inquiry(t) {
  if
  :: taps[0].is_gate -> handle_release(0)
  :: else
  fi;
  if
  :: taps[1].is_gate -> handle_release(1)
  :: else
  fi;
  take_copies(t);
  handle_release(t)
}

inline handle_emit(epoch_of_sender) {
  if
  :: !taps[gate].wiped && taps[gate].is_gate && silences(gate) &&
     !(taps[gate].muted && with(MUTED)) && (taps[gate].epoch == epoch_of_sender || !with(EPOCHS)) ->
    assert(!gate_has_reset); /* a server with no socket says nothing more */
    assert(!reset_as_orphan);
    acted = true;
    taps[gate].used = true;
    assert(handed_off && succeeded == (epoch_of_sender == 2)); /* one voice at a time */
    assert(epoch_of_sender == 2 || followed_to == heard_to) /* and no other bytes for a range */
  :: else
  fi
}
