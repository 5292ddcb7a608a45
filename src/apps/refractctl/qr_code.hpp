#pragma once

#include <optional>
#include <string>

namespace refract::ctl {

// A PNG picture of the link's QR code, which spells it in capitals. Nothing if none can hold it.
std::optional<std::string> qr_code_of(std::string_view link);

}  // namespace refract::ctl
