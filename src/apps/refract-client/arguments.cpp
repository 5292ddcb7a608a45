#include "apps/refract-client/arguments.hpp"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "config/bundle.hpp"
#include "config/bundle_text.hpp"
#include "io/client/bundle_finder.hpp"
#include "io/client/tun.hpp"
#include "io/library/settings.hpp"
#include "wire/visible_text.hpp"

namespace refract {
namespace {

// A zero in a file would end its text for the library.
std::string without_zeros(std::string text) {
  std::ranges::replace(text, '\0', '?');
  return text;
}

// The first line of the file.
std::string read_password(const io::Path& file) {
  const std::string text = visible_text(io::read_text(file, 4096));
  std::string password(absl::StripAsciiWhitespace(text.substr(0, text.find('\n'))));
  if (password.size() < io::kShortestPassword || password.size() > io::kLongestPassword) {
    throw Error("the password in {} must have {} to {} characters", file.string(),
                io::kShortestPassword, io::kLongestPassword);
  }
  return without_zeros(password);
}

// A word too long for a file's name is a bundle that has lost its start, and is told so.
bool is_pasted(std::string_view argument) {
  constexpr size_t kLongestFileName = 255;
  return config::looks_like_bundle(argument) || config::bundle_within(argument) ||
         (argument.size() > kLongestFileName && argument.find('/') == std::string_view::npos);
}

// One on each line, if there are any. They are checked here, where their file can be named.
std::optional<std::string> read_direct_rules(const Arguments& arguments) {
  device::DirectRules rules;
  std::string words;
  for (const std::string& word : arguments.direct) {
    const std::string rule(absl::StripAsciiWhitespace(visible_text(word)));
    rules.add(rule);
    words += '\n' + rule;
  }
  const std::string lines =
      arguments.direct_file.empty() ? "" : io::read_text(arguments.direct_file);
  try {
    rules.add_lines(lines);
  } catch (const Error& error) {
    throw Error("{}: {}", arguments.direct_file.string(), error.what());
  }
  return rules.size() > 0 ? std::optional(without_zeros(lines) + words) : std::nullopt;
}

// Port 0 stands for any that is free.
std::optional<std::string> next_port(Endpoint proxy) {
  if (proxy.port == UINT16_MAX) {
    spdlog::warn("no direct site is served: no port follows {}, so give --listen a lower one",
                 proxy.port);
    return std::nullopt;
  }
  proxy.port += proxy.port == 0 ? 0 : 1;
  return proxy.to_string();
}

std::optional<std::string> name_of(const io::Path& path) {
  return path.empty() ? std::nullopt : std::optional(path.string());
}

}  // namespace

Settings::Settings(const Arguments& arguments)
    : numbers(arguments.settings),
      state(name_of(arguments.state)),
      publisher(arguments.publisher),
      direct_rules(read_direct_rules(arguments)),
      flow_log(name_of(arguments.flow_log)),
      tun(arguments.tun_socket.empty() ? arguments.tun
                                       : io::Tun::receive_descriptor(arguments.tun_socket)) {
  if (!arguments.password_file.empty()) {
    password = read_password(arguments.password_file);
  }
  const Endpoint proxy =
      io::listen_endpoint(arguments.listen.value_or("127.0.0.1:1080"), password.has_value());
  if (arguments.listen || !tun) {
    listen = proxy.to_string();
  }
  if (direct_rules) {
    direct_listen = next_port(proxy);
  }
}

refract_settings Settings::view() const {
  const auto text = [](const std::optional<std::string>& of) { return of ? of->c_str() : nullptr; };
  refract_settings settings = numbers;
  settings.state_folder = text(state);
  settings.bundle = text(bundle);
  settings.publisher = text(publisher);
  settings.tun = tun ? &*tun : nullptr;
  settings.listen = text(listen);
  settings.password = text(password);
  settings.direct_rules = text(direct_rules);
  settings.direct_listen = text(direct_listen);
  settings.sources = text(sources);
  settings.flow_log = text(flow_log);
  return settings;
}

std::optional<std::string> given_bundle(const Arguments& arguments) {
  const auto& word = arguments.bundle;
  if (word && is_pasted(*word)) {
    return word;
  }
  const auto text = word ? io::read_text(*word, config::kMaxMailedBundle)
                         : io::read_bundle_in(io::os::program_folder());
  return text ? std::optional(without_zeros(*text)) : std::nullopt;
}

}  // namespace refract
