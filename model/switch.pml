/* Each safeguard has a switch. `spin -DWITHOUT=NAME` leaves one out, and the search must then fail. */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define with(rule) (WITHOUT != rule)
