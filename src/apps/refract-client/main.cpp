#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "config/bundle_text.hpp"
#include "io/client/bundle_finder.hpp"
#include "io/client/managed_transport.hpp"
#include "io/client/publisher.hpp"
#include "io/client/tun.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "io/system/program.hpp"
#include "wire/error.hpp"
#include "wire/visible_text.hpp"

namespace refract {
namespace {

struct Arguments {
  std::optional<std::string> bundle;
  std::optional<std::string> listen;
  io::Path tun_socket;
  std::vector<std::string> direct;
  io::Path direct_file;
  io::Path state;
  io::Path password_file;
  std::optional<std::string> publisher;
  io::ClientSettings settings;
};

// The first line of the file.
std::string read_password(const io::Path& file) {
  // SOCKS5 can carry no more.
  constexpr size_t kShortest = 8, kLongest = 255;
  const std::string text = visible_text(io::read_text(file, 4096));
  std::string password(absl::StripAsciiWhitespace(text.substr(0, text.find('\n'))));
  if (password.size() < kShortest || password.size() > kLongest) {
    throw Error("the password in {} must have {} to {} characters", file.string(), kShortest,
                kLongest);
  }
  return password;
}

Endpoint listen_endpoint(const std::string& text, bool has_password) {
  const auto endpoint = Endpoint::parse(text);
  if (!endpoint) {
    throw Error("--listen takes an address and a port, such as 127.0.0.1:1080, not \"{}\"", text);
  }
  if (!has_password && !Prefix::parse("127.0.0.0/8")->contains(endpoint->address) &&
      endpoint->address != IpAddress::parse("::1")) {
    throw Error("to listen beyond loopback, give the proxy a password with --password-file");
  }
  return *endpoint;
}

// A word too long for a file's name is a bundle that has lost its start, and is told so.
bool is_pasted(std::string_view argument) {
  constexpr size_t kLongestFileName = 255;
  return config::looks_like_bundle(argument) || config::bundle_within(argument) ||
         (argument.size() > kLongestFileName && argument.find('/') == std::string_view::npos);
}

std::string given_text(const std::optional<std::string>& argument, const io::StateFolder& state) {
  if (argument) {
    return is_pasted(*argument) ? *argument : io::read_text(*argument, config::kMaxMailedBundle);
  }
  if (const auto beside = io::read_bundle_in(io::os::program_folder())) {
    return *beside;
  }
  if (state.has_publisher()) {
    return state.given_bundle();
  }
  throw Error("no bundle was given. Name its file, or save it as bundle.txt in {}",
              io::os::program_folder().string());
}

void serve(const Arguments& arguments) {
  // Such as the room in which a profile was unpacked.
  io::os::return_large_blocks_when_freed();
  const io::StateFolder state(arguments.state.empty() ? io::StateFolder::default_path()
                                                      : arguments.state);
  const std::string given = given_text(arguments.bundle, state);
  const std::string text = config::bundle_within(given).value_or(given);
  if (arguments.publisher) {
    io::check_publisher(config::open_bundle(text), *arguments.publisher);
  } else if (!state.has_publisher()) {
    io::ask_about_publisher(config::open_bundle(text));
  }
  io::run_client(text, state, arguments.settings);
}

device::DirectRules direct_rules(const Arguments& arguments) {
  device::DirectRules rules;
  for (const std::string& rule : arguments.direct) {
    rules.add(std::string(absl::StripAsciiWhitespace(visible_text(rule))));
  }
  const std::string lines =
      arguments.direct_file.empty() ? "" : io::read_text(arguments.direct_file);
  try {
    rules.add_lines(lines);
  } catch (const Error& error) {
    throw Error("{}: {}", arguments.direct_file.string(), error.what());
  }
  return rules;
}

void run(Arguments arguments) {
  arguments.settings.direct = direct_rules(arguments);
  if (!arguments.tun_socket.empty()) {
    arguments.settings.tun = io::Tun::receive_descriptor(arguments.tun_socket);
  }
  if (arguments.settings.tun) {
    io::Tun::prepare(*arguments.settings.tun);
  }
  if (!arguments.password_file.empty()) {
    arguments.settings.password = read_password(arguments.password_file);
  }
  Endpoint proxy = listen_endpoint(arguments.listen.value_or("127.0.0.1:1080"),
                                   !arguments.password_file.empty());
  if (arguments.listen || !arguments.settings.tun) {
    arguments.settings.listen = proxy;
  }
  if (arguments.settings.direct.size() > 0) {
    arguments.settings.direct_proxy_after = proxy;
  }
  arguments.settings.listening = [](const Endpoint& address) {
    spdlog::info("SOCKS5 and HTTP CONNECT proxy at {}", address.to_string());
  };
  const auto tor = io::ManagedTransport::from_environment();
  if (!tor) {
    serve(arguments);
    return;
  }
  tor->configure(arguments.settings);
  if (arguments.state.empty()) {
    arguments.state = tor->state();
  }
  try {
    serve(arguments);
  } catch (const Error& error) {
    io::ManagedTransport::report_failure(error.what());
    throw;
  }
}

}  // namespace
}  // namespace refract

int main(int argc, char** argv) {
  refract::Arguments arguments;
  refract::client::Scheduler& scheduler = arguments.settings.scheduler;

  CLI::App app("A local proxy that reaches blocked sites through visits to allowed ones.",
               "refract-client");
  app.add_option("bundle", arguments.bundle,
                 "The bundle's file, or the bundle itself as one line [the one beside the program, "
                 "or else the last]");
  app.add_option("--listen", arguments.listen,
                 "Where to serve SOCKS and HTTP [127.0.0.1:1080, or nowhere with a TUN device]")
      ->type_name("ADDRESS:PORT");
  app.add_option("--direct", arguments.direct,
                 "Reach this site outside the tunnel, in the censor's sight, by a second proxy at "
                 "the next port. May be repeated")
      ->allow_extra_args(false)
      ->type_name("NAME|PREFIX");
  app.add_option("--direct-file", arguments.direct_file, "Holds such sites, one on each line")
      ->type_name("FILE");
  // A device serves programs that ignore proxies, as fast as the proxy: about 24 Mbit/s in the lab.
  // Off, since only a privileged parent can make one. `refract-device` or a phone's app gives one
  // of these two. See journal/decisions/whole-device.md.
  CLI::Option* tun = app.add_option("--tun-fd", arguments.settings.tun,
                                    "Serve the TUN device with this inherited descriptor")
                         ->type_name("NUMBER");
  app.add_option("--tun-socket", arguments.tun_socket,
                 "Serve the TUN device whose descriptor this Unix socket sends")
      ->excludes(tun)
      ->type_name("PATH");
  app.add_option("--password-file", arguments.password_file,
                 "Holds a password that programs must give. Needed to listen beyond loopback")
      ->type_name("FILE");
  // Keeps out a censor's bundle with no question asked; there is no gain to measure. Unset, since
  // only the user can know it. Give it where there is no terminal. See
  // journal/bugs/fixed/0041-first-publisher-unasked.md.
  app.add_option("--publisher", arguments.publisher,
                 "Refuse a bundle unless its publisher has this fingerprint")
      ->type_name("FINGERPRINT");
  app.add_option("--state", arguments.state,
                 "Where to keep the publisher's key and decoys' profiles [~/.local/state/refract]")
      ->type_name("FOLDER");
  app.add_option("--thrift", scheduler.thrift, "Higher uses less data, lower loads pages sooner")
      ->check(CLI::Range(0.01, 100.0))
      ->capture_default_str();
  app.add_option_function<double>(
         "--daily-cap", [&](double megabytes) { arguments.settings.daily_cap = megabytes * 1e6; },
         "Refuse connections once the day's traffic, cover included, has come to this")
      ->check(CLI::Range(0.001, 1e9))
      ->type_name("MEGABYTES");
  app.add_option_function<float>(
         "--idle-budget", [&](float megabytes) { scheduler.idle_budget = megabytes * 1e6F; },
         "What idling and small talk may cost in an hour. Beyond that they wait [100]")
      ->check(CLI::Range(10.0, 1e6))
      ->type_name("MEGABYTES");
  app.add_option_function<int>(
         "--spacing",
         [&](int milliseconds) { scheduler.spacing = std::chrono::milliseconds(milliseconds); },
         "The least time between two visits' starts. Higher hides bursts, and slows pages [3]")
      ->check(CLI::Range(3, 2000))
      ->type_name("MILLISECONDS");
  // At 0.3 the classifier scored 68.2% against 71.8%. Off, since the median page then took 7 to 30%
  // longer. Set it at high risk. See journal/decisions/busy-link.md.
  app.add_option("--most-busy", scheduler.most_busy,
                 "Visits wait while others fill this much of the link. Lower hides better, and "
                 "slows pages; at high risk, try 0.3")
      ->check(CLI::Range(0.01, 10.0))
      ->type_name("SHARE");
  // There is one scheduler. Command lines that name one still work.
  app.add_option("--scheduler")
      ->check(CLI::IsMember({"forecast", "level"}, CLI::ignore_case))
      ->group("");
  app.add_option("--flow-log", arguments.settings.flow_log,
                 "Append a JSON line about each connection to a decoy")
      ->type_name("FILE");
  return refract::io::run_program(app, argc, argv, [&] { refract::run(arguments); });
}
