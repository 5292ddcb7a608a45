#pragma once

#include <map>
#include <span>

#include "cover/stock.hpp"

namespace refract::cover {

// Sets the weights with which draws ask for each object as often as it was counted. `demand` says
// how many turns draw so many different objects; with none, every weight is zero.
void set_weights(std::span<Object> objects, const std::map<size_t, size_t>& demand);

}  // namespace refract::cover
