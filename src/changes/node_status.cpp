#include "changes/node_status.hpp"

#include <fmt/format.h>

namespace refract::ctl {

std::optional<std::string> NodeStatus::why_needed(std::string_view only) const {
  for (const auto& [tap, link] : links) {
    if (link != LinkState::kOpen && link != LinkState::kUnknown && (only.empty() || tap == only)) {
      return fmt::format(
          "{0} may have missed flows, and only {1} can make it catch up; wait until its link is "
          "open, or remove {0} first",
          tap, name);
    }
  }
  return std::nullopt;
}

void to_json(nlohmann::json& json, const NodeStatus& node) {
  json = {{"name", node.name},
          {"role", name_of(node.role)},
          {"state", name_of(node.state)},
          {"detail", node.detail},
          {"version", node.version},
          {"flows", node.flows},
          {"packets", node.packets},
          {"tags", node.tags},
          {"shed", node.shed},
          {"tunnels", node.tunnels},
          {"streams", node.streams},
          {"load", node.load},
          {"cover_bytes", node.cover_bytes},
          {"useful_bytes", node.useful_bytes},
          {"handoffs", node.handoffs},
          {"reasons", node.reasons},
          {"links", node.links},
          {"keys", node.keys}};
}

}  // namespace refract::ctl
