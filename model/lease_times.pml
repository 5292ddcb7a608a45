/* One tap leases to another, and tells a shard when that lease has lapsed. The holder must never
 * count on the lease while the shard counts on that word. Messages take any time or are lost, each
 * of the three may restart, and each has a clock of its own. lease_votes.pml builds on this. */

#define MARGIN 1         /* a grantor waits longer than the others count, by the clocks' drift */
#define LEASE_FROM_ASK 2 /* a holder counts from its question, not from the answer */
#define WORD_FROM_ASK 3  /* and so does a shard */
#define OWN_BOOT 4       /* neither takes an answer to a question of its earlier run */
#define LEASE_WAIT 5     /* a grantor gives no word while its lease may hold */
#define WORD_WAIT 6      /* and no lease while its word may */
#define BOOT_WAIT 7      /* one that starts empty first waits out whatever it may have said */
#define STEADY 8         /* assumed: no clock is slower than that, or stands still */
#include "switch.pml"

/* In ticks. A clock loses at most one in SLIP against the grantor's. A faster one only ends early. */
#ifndef LEASE
#define LEASE 6
#define WORD 3
#define SLIP 4
#endif
#define with_drift(span) (span + (with(MARGIN) -> (span + SLIP - 2) / (SLIP - 1) : 0))

#define HOLDER 0
#define SHARD 1
#define span (_pid == HOLDER -> LEASE : WORD)
#define ASKED 1
#define ANSWERED 2
#define down(x) x = (x > 0 -> x - 1 : 0)

/* By asker. On its own clock: what is left of the lease or the word, and of the one asked for. */
byte left[2], worth[2];
byte question[2];
byte steady_for[2];
/* On the grantor's clock: until the asker surely counts on nothing. */
byte promised[2];

inline tick(who) {
  if
  :: down(left[who]); down(worth[who]); down(steady_for[who])
  :: steady_for[who] == 0 || !with(STEADY) -> steady_for[who] = SLIP - 1
  fi;
  down(promised[who])
}

active [2] proctype Asker() {
  do
  :: d_step { question[_pid] = ASKED; worth[_pid] = span }
  :: d_step {
      question[_pid] == ASKED &&
      (promised[1 - _pid] == 0 || (_pid == HOLDER -> !with(WORD_WAIT) : !with(LEASE_WAIT))) ->
      promised[_pid] = with_drift(span);
      question[_pid] = ANSWERED
    }
  :: d_step {
      question[_pid] == ANSWERED ->
      left[_pid] =
        ((_pid == HOLDER -> with(LEASE_FROM_ASK) : with(WORD_FROM_ASK)) -> worth[_pid] : span);
      assert(left[HOLDER] == 0 || left[SHARD] == 0);
      question[_pid] = 0; worth[_pid] = 0
    }
  :: d_step {
      /* It restarts. An old time stamp may look new to it. */
      left[_pid] = 0;
      worth[_pid] = (question[_pid] != 0 && !with(OWN_BOOT) -> span : 0)
    }
  od
}

active proctype Grantor() {
  do
  :: atomic { tick(HOLDER); tick(SHARD) }
  :: d_step {
      promised[HOLDER] = (with(BOOT_WAIT) -> with_drift(LEASE) : 0);
      promised[SHARD] = (with(BOOT_WAIT) -> with_drift(WORD) : 0)
    }
  od
}
