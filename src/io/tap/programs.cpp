#include "io/tap/programs.hpp"

#include <bpf/libbpf.h>

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "refract_tap_object: .incbin \"" TAP_OBJECT
    "\"\n"
    "refract_tap_object_end:\n"
    ".popsection");
extern "C" const char refract_tap_object[], refract_tap_object_end[];

namespace refract::io {
namespace {

// The end of what libbpf and the verifier have said, which matters only if loading fails.
thread_local std::string complaints;

int keep_complaint(libbpf_print_level level, const char* format, va_list arguments) {
  constexpr size_t kMost = 3000;
  char* text = nullptr;
  if (level == LIBBPF_WARN && vasprintf(&text, format, arguments) >= 0) {
    complaints += text;
    complaints.erase(0, complaints.size() - std::min(complaints.size(), kMost));
    free(text);
  }
  return 0;
}

}  // namespace

Programs::Programs(const Maps& maps) : object_(nullptr, bpf_object__close) {
  libbpf_set_print(keep_complaint);
  object_.reset(bpf_object__open_mem(refract_tap_object,
                                     refract_tap_object_end - refract_tap_object, nullptr));
  if (!object_) {
    throw Error("cannot read the built-in XDP program: {}", complaints);
  }
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object_.get()) {
    checked(bpf_map__reuse_fd(map, maps.fd(bpf_map__name(map))), "hand a map to the XDP program");
  }
  if (bpf_object__load(object_.get()) != 0) {
    throw Error("the kernel refused the XDP program, which needs Linux 5.18 or later:\n{}",
                complaints);
  }
}

int Programs::ingress(tap::Interface interface) const {
  constexpr std::array kNames{"tap_client", "tap_decoy", "tap_backplane"};
  return find(kNames[static_cast<size_t>(interface)]);
}

int Programs::find(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
}

}  // namespace refract::io
