/* The safeguards of the warden: see docs/design/lost-taps.md. They are in the model only with -DWARDEN. */

#define STAYS_CLOSED 300 /* a closed link does not come back by itself, by repair, restart or another route */
#define CONFIRMED 301    /* the warden answers only once the router has confirmed the closing */
#define IN_ORDER 302     /* no earlier order to open can take effect after that */
#define EACH_FLOW 303    /* it answers each watch; no relay keeps its word for later flows */
#define BEGAN_LATER 304  /* and only for a flow that began after the closing */
#define STOP_FIRST 305   /* it stops answering before it recalls the tap */
#define RECALL 306       /* the link opens only once the tap knows that it must catch up anew */
#define RECALL_WAITS 307 /* a witness waits out kWatchSpread for a recalled tap too */
#define VOUCHED 308      /* a tap whose link is closed is no witness */
#define READS_ROUTER 309 /* a warden that restarts learns from the router which links are closed */
#define SPARE 310        /* it never closes the group's last link */
#define ENDS_ANSWERS 311 /* the carrier stops the warden before it takes a link back */
#define OWNS_UP 312      /* and calls that link taken back, not open, until its tap is recalled */
#define NOT_HIDDEN 313   /* clause: until then it is untapped for the flows that its tap missed */
#define TOLD_FIRST 314   /* it answers only once the relays, which vouch in its place, doubt the tap */
#define FRESH_PROOF 315  /* it answers only while the hook's last `closed` is fresh */
#define WAITS_OUT 316    /* a hook that is not heard to hang up opens the link only after that */
#define FRESH_VIEW 317   /* the hook says `closed` of what it sees, not of what it remembers */

#include "switch.pml"

/* What the warden knows of a link. */
#define IN_USE 0
#define CLOSING 1
#define STANDING_IN 2
#define RECALLING 3
#define TAKEN_BACK 4
#define STALLED 5 /* it stands in, and hears nothing from the hook */
#define LAPSED 6  /* and the last answer has grown old */

#ifdef WARDEN

/* The links that may be closed, any number of times: a bit for each tap. */
#ifndef LINKS
#define LINKS 2
#endif

byte warden[TAPS];
bool held[TAPS];      /* the router has no route over this link */
bool open_sent[TAPS]; /* an order that may take effect at any time */
bool has_word[TAPS];  /* a relay has kept an answer */
bool doubted[TAPS];   /* neither the warden nor half of the relays vouch for the tap */
bool stood_in[TAPS];  /* for this flow, and the tap has not been recalled since */
bool exposed[TAPS];   /* the link was taken back in that state */

#define carries(t) (!held[t])
#define is_vouched(t) (!doubted[t] || !with(VOUCHED))
#define waits_for(t) (warden[t] == IN_USE || with(RECALL_WAITS))
#define is_untapped(t) (exposed[t] && taps[t].phase == NONE && with(NOT_HIDDEN))

#else

#define carries(t) true
#define is_vouched(t) true
#define waits_for(t) true
#define is_untapped(t) false

#endif
