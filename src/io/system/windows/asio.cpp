// Asio's own code, but with a high-resolution timer. Its usual one fires only every 15.6 ms, which
// would show in a visit's gaps.

#include <winsock2.h>
// After winsock2.h.
#include <windows.h>

#undef CreateWaitableTimer
#define CreateWaitableTimer(attributes, manual_reset, name) \
  CreateWaitableTimerExW(attributes, name, CREATE_WAITABLE_TIMER_HIGH_RESOLUTION, TIMER_ALL_ACCESS)

#include <asio/impl/src.hpp>
