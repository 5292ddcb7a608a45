/* lease_times.pml, for a holder and a shard whose clocks may stand still for any time. The shard
 * must never count on a word that had run out when the grantor stored its watch. The holder must
 * not count on its lease once it has had a ping from a shard that left it out. Until that ping
 * nothing can tell it (journal/bug-651-clock-stands-still.md). */

#define REPLY_STAMP 1 /* a shard takes the time that it has missed off its word, at a watch's reply */
#define PONG_STAMP 2  /* and at a pong, before it counts from that */
#define TOLD 3        /* its pings name the holder's generation at the time of the word */
#define STAYS_TOLD 4  /* also once the word has run out */
#define OLD_GRANTS 5  /* the holder then takes no lease that it had asked for before */
#include "switch.pml"

#define LEASE 4
#define WORD 3
#define ASKED 1
#define REFUSED 2
#define GIVEN 3
#define less(x, by) x = (x > by -> x - by : 0)
#define more(x) x = (x < WORD -> x + 1 : x)

/* The grantor's clock is the true one. */
byte lease_promised, word_promised;

byte lease_question, lease_worth, lease_left;
bool is_told; /* and its clock has run since */

byte word_question, word_worth, word_left;
/* How long the shard's clock has stood since the stamp of its last pong, and of the next. */
byte stood, stood_since_next;
/* Both hold until the holder's next gap, after which it catches up. */
bool names_generation, was_left_out;

inline gap() { names_generation = false; was_left_out = false }

active proctype Time() {
  do
  :: atomic {
      less(lease_promised, 1); less(word_promised, 1);
      if
      :: less(lease_left, 1); less(lease_worth, 1)
      :: is_told = false
      fi;
      if
      :: less(word_left, 1); less(word_worth, 1)
      :: more(stood); more(stood_since_next)
      fi
    }
  od
}

active proctype Holder() {
  do
  :: d_step { lease_question = ASKED; lease_worth = LEASE }
  :: d_step {
      lease_question == ASKED && word_promised == 0 ->
      lease_promised = LEASE; lease_question = GIVEN
    }
  :: d_step {
      lease_question == GIVEN ->
      if
      :: lease_left == 0 -> gap()
      :: else
      fi;
      lease_left = lease_worth; lease_question = 0;
      assert(!is_told || lease_left <= lease_promised)
    }
  :: d_step {
      /* A ping of the shard's. */
      if
      :: names_generation && with(TOLD) && (word_left > 0 || with(STAYS_TOLD)) && lease_left > 0 ->
        lease_left = 0;
        lease_worth = (with(OLD_GRANTS) -> 0 : lease_worth);
        is_told = true
      :: else
      fi;
      assert(!was_left_out || lease_left == 0)
    }
  od
}

active proctype Shard() {
  do
  :: d_step { word_question = ASKED; word_worth = WORD }
  :: d_step {
      word_question == ASKED ->
      word_question = (lease_promised == 0 -> GIVEN : REFUSED);
      word_promised = (lease_promised == 0 -> WORD : word_promised);
      stood_since_next = 0
    }
  :: d_step {
      word_question >= REFUSED ->
      less(word_left, (with(PONG_STAMP) -> stood : 0));
      stood = stood_since_next;
      word_left = (word_question == GIVEN -> word_worth : word_left);
      names_generation = names_generation || word_left > 0;
      word_question = 0
    }
  :: d_step {
      /* The grantor stores a watch, and stamps its reply. */
      less(word_left, (with(REPLY_STAMP) -> stood : 0));
      stood = 0;
      assert(word_left == 0 || word_promised > 0);
      names_generation = names_generation || word_left > 0;
      was_left_out = was_left_out || word_left > 0
    }
  od
}
