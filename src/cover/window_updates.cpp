#include "cover/window_updates.hpp"

#include "cover/http2.hpp"

namespace refract::cover {

void WindowUpdates::Window::note_read(size_t bytes, uint32_t size, Instant at) {
  owed += bytes;
  if (due == kNever && bytes > 0 && (owed > size / 2 || at - last_given >= kInterval)) {
    due = at;
  }
}

void WindowUpdates::open(uint32_t stream, Instant now) {
  windows_.try_emplace(0, Window{now});
  windows_.try_emplace(stream, Window{now});
}

void WindowUpdates::handle_response(uint32_t stream, size_t bytes, bool ends, Instant now) {
  const auto own = windows_.find(stream);
  if (stream == 0 || own == windows_.end() || (bytes == 0 && !ends)) {
    return;
  }
  Window& connection = windows_.at(0);
  const Instant read = now + draw(ends ? gaps_.after_end : gaps_.after_part);
  connection.note_read(bytes, kConnectionWindow, read);
  if (ends) {
    // What it held back in the hope of more is read at once.
    connection.due = connection.due == kNever ? kNever : std::min(connection.due, read);
    windows_.erase(own);
  } else {
    own->second.note_read(bytes, kStreamWindow, read);
    if (own->second.due == connection.due && connection.due == read) {
      own->second.due += draw(gaps_.between);
    }
  }
  next_ = soonest()->second.due;
}

Bytes WindowUpdates::take() {
  auto& [stream, window] = *soonest();
  Writer frame;
  FrameHeader{.length = 4, .type = NGHTTP2_WINDOW_UPDATE, .stream = stream}.write(frame);
  frame.u32(std::min<uint64_t>(window.owed, INT32_MAX));
  window = {.last_given = window.due};
  next_ = soonest()->second.due;
  return frame.take();
}

Duration WindowUpdates::draw(const Quantiles& gaps) {
  return 1us * gaps.at(random_.below(UINT16_MAX + 1));
}

std::map<uint32_t, WindowUpdates::Window>::iterator WindowUpdates::soonest() {
  return std::ranges::min_element(windows_, {}, [](const auto& each) { return each.second.due; });
}

}  // namespace refract::cover
