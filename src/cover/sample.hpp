#pragma once

// An invitation has no room for a decoy's starter, so it holds a sample: a profile of one visit. A
// site has many samples and each invitation takes one at random, so that new clients together
// repeat themselves no more than they do with the starter.

#include "cover/profile.hpp"

namespace refract::cover {

// In their stored form. They depend on the profile alone, so relays cut the same, and find each by
// its id. Invitations outlive a release, so a change to the cut needs a new version of the profile.
std::vector<Bytes> samples_of(const Profile& profile);

// The same stored profile, with the same id, but with its body left as it is. Profiles have much in
// common, so several in this form pack far better together than each does alone.
Bytes without_packing(ByteView stored);

}  // namespace refract::cover
