#include "cover/manner.hpp"

#include "cover/http2.hpp"

namespace refract::cover {

bool suits(const Profile& profile, const tls::Persona& persona) {
  const auto says = [&](std::string_view words) {
    return std::ranges::any_of(profile.texts, [&](const std::string& text) {
      return text.find(words) != std::string::npos;
    });
  };
  if (profile.protocol == Protocol::kHttp1) {
    // A profile keeps the public fields of its requests. Their User-Agent says nothing, since
    // surveys give curl a browser's, but a browser also states the mode of each fetch. Only a
    // browser opens a WebSocket.
    return (says("\nSec-Fetch-Mode: ") || says("\nSec-WebSocket-Key: ")) == persona.is_browser();
  }
  const ByteView frames = persona.http2_settings;
  const std::string_view settings =
      as_text(Reader(frames).bytes(kFrameHeaderSize + Reader(frames).u24()));
  return !settings.empty() && says(settings);
}

}  // namespace refract::cover
