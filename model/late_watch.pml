/* A watch that reaches the gate at any point of the decoy's first flight (src/tap/path/flights.hpp).
 * Two processors take the flight's packets, and two take copies of the watch, a step at a time. The
 * last packet is a ticket, which the client does not wait for, so only the gate's count can tell the
 * relay of it. handoff.pml goes on from where the flight has passed. */

#define JOINS_FIRST 1 /* a packet joins the flight before it looks for an entry */
#define ENTRY_FIRST 2 /* a watch makes its entry before it closes the flight */
#define BREAKS 3      /* a packet that cannot be kept breaks the flight */
#define COUNTS_KEPT 4 /* the entry counts the packets that it takes over */
#define COUNTS_LOST 5 /* and for a broken flight, one that the relay never gets */
#define OWNS_UP 6     /* another tap that has passed some of the flight refuses the watch */
#include "switch.pml"

/* Sets of packets. */
#define HELLO 1
#define CERTIFICATE 2
#define TICKET 4
#define HANDSHAKE (HELLO | CERTIFICATE)

/* The flight, and the entry. */
byte kept, kept_count;
bool broken, taken_over;
#define closed (broken || taken_over)
bool watched, owned;
byte count;

/* Another tap, which sends what it gets to the gate once it has the watch. */
bool other_watched, other_passed;

/* Copies on their way to the relay, by number. Each may come at any time, or never. */
#define MOST 6
byte copy[MOST];
byte numbered;
/* The relay has these packets, in so many copies. */
byte seen, seen_count;

byte unsent = HANDSHAKE | TICKET;
byte heard; /* passed by the gate */
/* Processors that have a packet or a watch in hand. */
byte forwarding, watching;

inline send_copy(packet) {
  copy[numbered] = packet;
  numbered++
}

inline send_if_kept(packet) {
  if
  :: taken & packet -> send_copy(packet)
  :: else
  fi
}

inline join_flight() {
  d_step { was_closed = closed; before = kept_count };
  if
  :: was_closed
  :: else ->
    if
    :: d_step { !closed && kept_count == before -> kept = kept | packet; kept_count++ }
    /* The swap fails, or the packet is too long or one too many. */
    :: broken = broken || with(BREAKS)
    fi
  fi;
  d_step { was_closed = false; before = 0 }
}

active [2] proctype Link() {
  byte packet, before;
  bool was_closed, has_entry;
end:
  do
  :: atomic {
      unsent != 0 ->
      if
      :: unsent & HELLO -> packet = HELLO
      :: unsent & CERTIFICATE -> packet = CERTIFICATE
      :: unsent & TICKET -> packet = TICKET
      fi;
      unsent = unsent & ~packet;
      forwarding++
    };
    if
    :: with(JOINS_FIRST) -> join_flight(); has_entry = watched
    :: else -> has_entry = watched; join_flight()
    fi;
    d_step {
      if
      :: has_entry && owned
      :: has_entry && !owned -> count++; send_copy(packet); heard = heard | packet
      :: !has_entry ->
        /* P1, by sequence numbers: it may leave after the grant if the relay has it. */
        assert(!owned || (seen & packet));
        heard = heard | packet
      fi;
      has_entry = false; packet = 0;
      forwarding--
    }
  od
}

active proctype OtherTap() {
  atomic {
    if
    :: unsent & TICKET -> unsent = unsent & ~TICKET; heard = heard | TICKET; other_passed = true
    :: skip
    fi;
    other_watched = !other_passed || !with(OWNS_UP)
  }
}

active [2] proctype Watch() {
  byte taken, number;
  watching++;
  watched = watched || with(ENTRY_FIRST);
  d_step {
    taken = (closed -> 0 : kept);
    number = (taken_over -> 0 : (broken -> with(COUNTS_LOST) : kept_count * with(COUNTS_KEPT)));
    taken_over = true
  };
  watched = true;
  count = count + number;
  d_step {
    send_if_kept(HELLO); send_if_kept(CERTIFICATE); send_if_kept(TICKET);
    taken = 0; number = 0;
    watching--
  }
}

active proctype Relay() {
  byte number;
end:
  do
  :: atomic {
      !owned ->
      select (number : 0 .. MOST - 1);
      if
      :: copy[number] != 0 -> seen = seen | copy[number]; seen_count++; copy[number] = 0
      :: else
      fi;
      number = 0
    }
  :: d_step {
      /* The offer comes a round trip after the flight, and no processor takes so long over a step. */
      !owned && watched && other_watched && forwarding == 0 && watching == 0 &&
      (seen & HANDSHAKE) == HANDSHAKE && count <= seen_count ->
      assert(seen == heard); /* the relay goes on exactly where the client's stream stands */
      owned = true
    }
  od
}
