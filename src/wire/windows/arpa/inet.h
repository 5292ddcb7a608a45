#pragma once

// Windows has inet_pton() and its like under another name.
#include <ws2tcpip.h>
