#include "crowd/talk.hpp"

#include <utility>

namespace refract::crowd {
namespace {

constexpr size_t kHeadSize = 16;

}  // namespace

void Talk::ask(size_t request, size_t answer, uint64_t name, std::function<void()> done) {
  const std::string head(as_text(Writer().u32(request - kHeadSize).u32(answer).u64(name).take()));
  owed_.push_back({head, web::Content(head), request - kHeadSize});
  expected_.push_back({{}, web::Content(head), answer, std::move(done)});
  wake();
}

void Talk::hang_up() {
  hung_up_ = true;
  failed = [](std::string_view) {};
  for (Body& body : expected_) {
    body.done = [] {};
  }
  wake();
}

void Talk::fail(std::string_view why) {
  std::exchange(failed, [](std::string_view) {})(why);
}

void Talk::expect_request() {
  Reader head(as_bytes(head_));
  const size_t request = head.u32();
  const Body answer{{}, web::Content(head_), head.u32()};
  expected_.push_back({{}, answer.content, request, [this, answer] { owed_.push_back(answer); }});
  head_.clear();
}

bool Talk::take(ByteView bytes) {
  while (!bytes.empty()) {
    if (expected_.empty() && role_ == Role::kBrowser) {
      return false;
    }
    if (expected_.empty()) {
      const ByteView part = bytes.first(std::min(bytes.size(), kHeadSize - head_.size()));
      head_ += as_text(part);
      bytes = bytes.subspan(part.size());
      if (head_.size() == kHeadSize) {
        expect_request();
      }
      continue;
    }
    Body& body = expected_.front();
    const ByteView part = bytes.first(std::min(bytes.size(), body.left));
    if (!body.content.expect(as_text(part))) {
      return false;
    }
    bytes = bytes.subspan(part.size());
    body.left -= part.size();
    if (body.left == 0) {
      const auto done = std::move(body.done);
      expected_.pop_front();
      done();
    }
  }
  return true;
}

size_t Talk::unsent() const {
  size_t size = output_.size() - sent_;
  for (const Body& body : owed_) {
    size += body.head.size() + body.left;
  }
  return size;
}

ByteView Talk::output(size_t wanted) {
  if (sent_ == output_.size()) {
    output_.clear();
    sent_ = 0;
    while (!owed_.empty() && output_.size() < wanted) {
      Body& body = owed_.front();
      append(output_, as_bytes(std::exchange(body.head, {})));
      const std::string_view part = body.content.take(std::min(body.left, wanted));
      append(output_, as_bytes(part));
      body.left -= part.size();
      if (body.left == 0) {
        owed_.pop_front();
      }
    }
  }
  return ByteView(output_).subspan(sent_);
}

}  // namespace refract::crowd
