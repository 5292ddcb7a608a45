/* One tap, up to four others, and a shard, while the operator adds and removes taps. The tap must
 * never have its lease while the shard leaves it out. By lease_times.pml, each of the others has
 * either a lease or a word outstanding, or neither. */

#define LEASE_MAJORITY 1 /* a tap needs leases from over half of its list, itself counted */
#define WORD_MAJORITY 2  /* a shard needs the word of over half of its list */
#define LISTED_LEASES 3  /* the lease of a tap that is not on the list counts for nothing */
#define LISTED_WORDS 4   /* nor does its word */
#define RECOUNT 5        /* both count anew when their list changes */
#define ONE_TAP 6        /* a change adds or removes one tap */
#define IN_TURN 7        /* and begins only when both have the last */
#define FENCE_FIRST 8    /* taps need leases from one change before shards may leave them out */
#include "switch.pml"

/* A list has a bit for each of the other taps, and two for how far leases are in use. */
#define ALL 15
#define FENCES 16
#define LEAVES_OUT 32
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
byte published = 3, taps_list = 3, shards_list = 3;
byte leases, words;
/* As last counted. */
bool has_lease = true, is_out;

#define all_have_it (taps_list == published && shards_list == published)

#define is_most(votes, list, is_strict) (2 * (votes) + !is_strict > count(list) + 1)

inline count_leases() {
  has_lease = !(taps_list & FENCES) ||
              is_most(1 + count(leases & (with(LISTED_LEASES) -> taps_list : ALL)), taps_list,
                      with(LEASE_MAJORITY))
}

inline count_words() {
  is_out = (shards_list & LEAVES_OUT) &&
           is_most(count(words & (with(LISTED_WORDS) -> shards_list : ALL)), shards_list,
                   with(WORD_MAJORITY))
}

#define me (1 << _pid)

active [4] proctype Other() {
  do
  :: d_step { !(words & me) -> leases = leases ^ me; count_leases() }
  :: d_step { !(leases & me) -> words = words ^ me; count_words() }
  :: d_step { all_have_it || !with(IN_TURN) -> published = published ^ me }
  :: d_step { all_have_it && !with(ONE_TAP) -> published = published ^ me ^ (1 << (_pid + 1) % 4) }
  od
}

active proctype Operator() {
  do
  :: d_step { all_have_it && !(published & LEAVES_OUT) -> published = published ^ FENCES }
  :: d_step { all_have_it && (published & FENCES) -> published = published ^ LEAVES_OUT }
  :: d_step { all_have_it && !with(FENCE_FIRST) -> published = published ^ FENCES ^ LEAVES_OUT }
  :: d_step { taps_list = published; if :: with(RECOUNT) -> count_leases() :: else fi }
  :: d_step { shards_list = published; if :: with(RECOUNT) -> count_words() :: else fi }
  :: assert(!(has_lease && is_out))
  od
}
