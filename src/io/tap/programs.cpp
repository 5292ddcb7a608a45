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

BpfObject load_object(std::string_view compiled,
                      const std::function<int(const std::string&)>& map_named) {
  libbpf_set_print(keep_complaint);
  BpfObject object(bpf_object__open_mem(compiled.data(), compiled.size(), nullptr),
                   bpf_object__close);
  if (!object) {
    throw Error("cannot read the built-in XDP program: {}", complaints);
  }
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object.get()) {
    checked(bpf_map__reuse_fd(map, map_named(bpf_map__name(map))), "hand a map to the XDP program");
  }
  if (bpf_object__load(object.get()) != 0) {
    throw Error("the kernel refused the XDP program, which needs Linux 5.18 or later:\n{}",
                complaints);
  }
  return object;
}

Programs::Programs(const Maps& maps)
    : object_(load_object({refract_tap_object, refract_tap_object_end},
                          [&](const std::string& map) { return maps.fd(map); })) {}

int Programs::ingress(tap::Interface interface) const {
  constexpr std::array kNames{"tap_client", "tap_decoy", "tap_backplane"};
  return find(kNames[static_cast<size_t>(interface)]);
}

int Programs::find(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
}

}  // namespace refract::io
