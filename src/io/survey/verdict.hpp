#pragma once

#include "wire/error.hpp"

namespace refract::io {

// The site itself has told robots to stay away, or users' visits to it would stand out. Nothing
// else costs users a listed decoy: any other failure may be this machine's alone, and at worst
// leaves their flows plain.
struct Unfit : Error {
  using Error::Error;
};

}  // namespace refract::io
