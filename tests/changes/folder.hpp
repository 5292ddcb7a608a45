#pragma once

// An operator's folder without files or nodes, which changes by the same rules as the real one.

#include "changes/branches.hpp"
#include "changes/edits.hpp"
#include "changes/union.hpp"

namespace refract::ctl::test {

inline const crypto::Key kPublisher{7};
inline const std::string kBackplane = config::Folder::key_file("backplane");

inline std::string tap_table(const std::string& name, unsigned id) {
  return fmt::format(
      "\n[[tap]]\nname = '{}'\nid = {}\naddress = '10.0.{}.{}'\nclient_interface = 'a'\n"
      "decoy_interface = 'b'\nbackplane_interface = 'c'\n",
      name, id, id / 256, id % 256);
}

inline std::string relay_table(const std::string& name, unsigned id, const std::string& more = "") {
  return fmt::format("\n[[relay]]\nname = '{}'\nid = {}\naddress = '10.1.0.1'\nport = {}\n{}", name,
                     id, 7000 + (100 * id), more);
}

inline std::string decoy_table(const std::string& host, const std::string& more = "") {
  return fmt::format("\n[[decoy]]\nname = '{}'\naddresses = ['192.0.2.1']\nprofile = 'p'\n{}", host,
                     more);
}

inline config::Fleet fleet_of(const std::string& text) { return config::parse_fleet(text, "test"); }

// Each profile's content is its name.
inline std::optional<std::string> content_of(const std::string& name) {
  return name.size() == 1 ? std::optional(name) : std::nullopt;
}

struct Folder : Branch {
  using Edit = std::function<void(config::FleetText&, Intent&)>;

  Folder() {
    fleet_text = "version = 1\n[station]\nkeys = [1]\n" + tap_table("tap0", 1) +
                 relay_table("relay0", 2) + decoy_table("a.test") + decoy_table("b.test");
    state.notes_sites = true;
    state.files = {{kBackplane, "first key"}, {"p", config::content_hash("p")}};
    read = content_of;
    change();
  }

  static std::string new_mark() {
    static unsigned count = 0;
    return std::to_string(++count);
  }

  void change(const Edit& edit = [](config::FleetText&, Intent&) {}) {
    config::FleetText text(fleet_text, "test");
    Contents files;
    enforce(state.refusals, fleet(), text, files, news);
    Intent intent{new_mark()};
    edit(text, intent);
    note_refusals(fleet(), fleet_of(text.text()), intent, state.refusals);
    fleet_text = text.text();
    for (const config::Node& node : fleet().nodes()) {
      state.last_id = std::max<unsigned>(state.last_id, node.id);
    }
    // Stands for whatever else differs between two folders.
    state.sound = {intent.mark};
    state.advance(kPublisher);
  }

  void append(const std::string& tables) {
    change([&](config::FleetText& text, Intent&) { text = {text.text() + tables, "test"}; });
  }

  void set(const std::string& target, const std::string& key, const std::string& value) {
    change([&](config::FleetText& text, Intent&) { text.set(target, {key, value}); });
  }

  void remove(const char* kind, const std::string& name) {
    change([&](config::FleetText& text, Intent& intent) {
      text.remove(kind, name);
      intent.removes = name;
    });
  }

  void learn(const std::string& host, const std::string& profile) {
    state.files[profile] = config::content_hash(profile);
    set(host, "profile", config::quoted_value(profile));
  }

  void opt_out(const std::string& host) {
    change(
        [&](config::FleetText& text, Intent&) { opt_out_in(text, fleet_of(text.text()), host); });
  }

  void replace_backplane_key() {
    state.refusals.say(No::kBackplaneKey, state.files.at(kBackplane), new_mark());
    state.files[kBackplane] = "key " + new_mark();
    change();
  }

  // As `recover --from` a node of this folder, and then `apply`.
  void give_up(const std::vector<Branch>& others) {
    States states;
    for (const Branch& other : others) {
      states[other.state.id] = other.state;
    }
    give_up_others(states, state);
    state.files[kBackplane] =
        merge_branches(others, std::nullopt, new_mark(), *this, news).value_or("key " + new_mark());
    change([&](config::FleetText& text, Intent&) {
      Contents files;
      Union all{text,
                state,
                files,
                news,
                content_of,
                [](const config::Fleet&, const std::string& profile) {
                  return profile == "x" ? std::optional<std::string>("it is flawed") : std::nullopt;
                }};
      for (const Branch& other : others) {
        std::ranges::copy(all.take_in(other), std::back_inserter(clashes));
      }
      copies = all.copies;
      for (const auto& [name, content] : copies) {
        state.files[name] = config::content_hash(content);
      }
      read = [held = copies](const std::string& name) {
        return held.contains(name) ? held.at(name) : content_of(name);
      };
    });
  }

  [[nodiscard]] bool lists(const std::string& name) const {
    const config::Fleet now = fleet();
    return std::ranges::count(now.decoys, name, &config::Decoy::name) > 0 ||
           std::ranges::count(now.nodes(), name, &config::Node::name) > 0;
  }

  [[nodiscard]] bool has_opted_out(const std::string& host) const {
    return std::ranges::count(fleet().opted_out, host, &config::Decoy::name) > 0;
  }

  News news;
  std::vector<std::string> clashes;
  std::map<std::string, std::string> copies;
};

}  // namespace refract::ctl::test
