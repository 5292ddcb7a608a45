#pragma once

#include "wire/error.hpp"

namespace refract::io {

// An answer, in TLS or HTTP, rules the site out. Nothing else costs users a listed decoy: a reset,
// a stall or a failed lookup may come from anywhere on the way.
struct Unfit : Error {
  using Error::Error;
};

// A failure that says nothing even against a new site, since the fault may be this machine's.
struct Inconclusive : Error {
  using Error::Error;
};

}  // namespace refract::io
