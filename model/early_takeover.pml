/* Could a relay take a flow over so early that the whole first request is the tunnel's? Here it may
 * claim at any time, and the client seals its request whenever it may. With all four safeguards that
 * never happens, so the design keeps the offer in the request (journal/decisions/early-takeover.md). */

#define COUNTED 1 /* a claim loses once the gate has passed a packet that the relay has not seen */
#define PROOF 2   /* the client sends HTTP until it has heard a relay */
#define FRESH 3   /* a claim waits for client bytes that depend on this connection's ServerHello */
#define PROMPT 4  /* the request leaves with the Finished, as a browser's does */
#include "switch.pml"

#ifndef REPLAYS
#define REPLAYS true
#endif

mtype = { FLIGHT, TICKET, ANSWER, RELAYS, HTTP, SEALED };
chan to_client = [4] of { mtype };
/* The hello is a copy. Its sender has no key, so nothing that it sends later verifies. */
bool is_replay;
bool has_flight, proved, finished, owned, relay_spoke;
mtype request;
/* Of the decoy's packets: sent, passed by the gate, and seen by the relay. */
byte sent, passed, seen;
bool claim_is_open;
byte claimed_at;

inline decoy_sends(packet) {
  sent++;
  if
  :: !owned -> passed++; to_client!packet
  :: else
  fi
}

inline client_asks() {
  request = (proved || !with(PROOF) -> SEALED : HTTP);
  assert(request == HTTP || WITHOUT != 0) /* nothing is gained */
}

active proctype Flow() {
  mtype packet;
  if
  :: is_replay = REPLAYS
  :: skip
  fi;
  do
  :: atomic { sent == 0 -> decoy_sends(FLIGHT) }
  :: atomic { sent == 1 && finished -> decoy_sends(TICKET) }
  :: atomic {
      sent == 2 && request != 0 ->
      assert(owned || request == HTTP); /* P4 */
      decoy_sends(ANSWER)
    }
  :: d_step { seen < passed -> seen++ }
  :: d_step {
      !owned && !claim_is_open && seen < 3 && (finished || !with(FRESH)) ->
      claim_is_open = true; claimed_at = seen
    }
  :: d_step { claim_is_open -> claim_is_open = false } /* lost or refused */
  :: d_step {
      claim_is_open && (claimed_at == passed || !with(COUNTED)) ->
      claim_is_open = false; owned = true;
      assert(!is_replay) /* rule 6 */
    }
  :: atomic { owned && !relay_spoke -> relay_spoke = true; to_client!RELAYS }
  :: atomic {
      !is_replay && nempty(to_client) ->
      to_client?packet;
      /* P1: the relay's bytes follow just those of the decoy's that it knows of. */
      assert(!proved && (packet != RELAYS || claimed_at == passed));
      proved = packet == RELAYS;
      has_flight = true
    }
  :: d_step {
      has_flight && !finished ->
      finished = true;
      if
      :: with(PROMPT) || proved -> client_asks()
      :: else
      fi
    }
  :: d_step {
      finished && request == 0 && (proved || passed > 1) ->
      client_asks();
      assert(false) /* P5: it has waited a round trip */
    }
  od
}
