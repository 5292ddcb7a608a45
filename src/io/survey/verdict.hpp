#pragma once

#include "wire/error.hpp"

namespace refract::io {

// The site itself has told robots to stay away, or users' visits to it would stand out. Nothing
// else costs users a listed decoy that day: any other failure may be this machine's alone, and at
// worst leaves their flows plain.
struct Unfit : Error {
  using Error::Error;
};

// The site has said so, and needs no second look.
struct KeptOut : Unfit {
  using Unfit::Unfit;
};

// It follows from an owner's word to the operator, so no fault of this machine can be the cause.
struct Unwanted : KeptOut {
  using KeptOut::KeptOut;
};

}  // namespace refract::io
