#pragma once

#include "wire/error.hpp"

namespace refract::io {

// The site itself has told robots to stay away, or users' visits to it would stand out. Nothing
// else costs users a listed decoy at once: any other failure may be this machine's alone, and at
// worst leaves their flows plain.
struct Unfit : Error {
  using Error::Error;
};

// It follows from an owner's word, so no fault of this machine can be the cause.
struct Unwanted : Unfit {
  using Unfit::Unfit;
};

}  // namespace refract::io
