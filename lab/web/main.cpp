// lab-web: the content of the lab's sites, their back end, and everyone who visits them.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <future>
#include <iostream>

#include "backend.hpp"
#include "content.hpp"
#include "decoys.hpp"
#include "report.hpp"
#include "user.hpp"
#include "visitor.hpp"

namespace refract::web {
namespace {

void add_ca_option(CLI::App& command, std::string& file) {
  command.add_option("--ca", file, "The lab's root certificate")
      ->envname("SSL_CERT_FILE")
      ->required()
      ->check(CLI::ExistingFile);
}

void add_site_commands(CLI::App& app) {
  static std::string path;
  static size_t size = 0;
  static BackendOptions backend;

  CLI::App* command = app.add_subcommand("write-sites", "Write the static decoys' files");
  command->add_option("folder", path)->required();
  command->callback([] { write_static_sites(path); });

  command = app.add_subcommand("content", "Print the bytes that belong to a URL's path");
  command->add_option("path", path)->required();
  command->add_option("size", size)->required();
  command->callback([] { Content(path).write(size, [](auto part) { std::cout << part; }); });

  command = app.add_subcommand("backend", "Serve the dynamic pages on loopback");
  command->add_option("--port", backend.port);
  command->add_flag("--check-uploads", backend.check_uploads, "Refuse a body with a wrong byte");
  command->callback([] { run_backend(backend); });
}

void add_visitor_commands(CLI::App& app) {
  static VisitorOptions options;
  const auto add = [&](const char* name, const char* purpose, void (*run)(const VisitorOptions&)) {
    CLI::App* command = app.add_subcommand(name, purpose);
    command->add_option("--seed", options.seed);
    command->add_option("--decoy", options.decoys, "Decoys to choose among");
    command->add_flag("--get-only", options.get_only, "Leave out every POST");
    command->add_option("--rate", options.rate, "Visits a second")->check(CLI::PositiveNumber);
    command->add_option("--visits", options.visits, "Stop after this many");
    command->add_option("--seconds", options.seconds, "Start none after this long");
    command->add_option("--starts", options.starts, "Start visits when this file says");
    return command->callback([run] { run(options); });
  };
  add_ca_option(*add("visit", "Make ordinary visits to decoys", run_visitor), options.ca_file);
  add("plan", "Print ordinary visits without making them", print_visits);
}

void run_users(UserOptions options, void (*act)(const UserOptions&)) {
  std::vector<std::future<void>> users;
  for (; users.size() < options.users; ++options.user) {
    users.push_back(std::async(std::launch::async, act, options));
  }
  std::ranges::for_each(users, &std::future<void>::get);
}

void add_user_commands(CLI::App& app) {
  static UserOptions options;
  const auto add = [&](const char* name, const char* purpose, void (*act)(const UserOptions&)) {
    CLI::App* command = app.add_subcommand(name, purpose);
    add_ca_option(*command, options.browser.ca_file);
    command->add_option("--proxy", options.browser.proxy, "Such as socks5h://127.0.0.1:1080");
    command->add_option("--seed", options.seed, "Generates the sites");
    command->add_option("--user", options.user, "The first user's number");
    command->add_option("--users", options.users, "How many at once")->check(CLI::Range(1, 5000));
    command->add_option_function<double>(
        "--timeout", [](double seconds) { options.browser.timeout = from_seconds(seconds); },
        "Seconds that one request may take (120)");
    return command->callback([act] { run_users(options, act); });
  };
  CLI::App* command = add("browse", "Load blocked pages", browse);
  command->add_option("--seconds", options.seconds, "Start no page after this long");
  command->add_option("--pages", options.pages, "Stop after this many");
  command->add_option("--reading", options.reading, "Least and most seconds between pages");

  add("download", "Download one file", download)->add_option("--bytes", options.bytes);
  add("upload", "Upload one file", upload)->add_option("--bytes", options.bytes);

  command = add("chat", "Send messages and wait for pushed ones", chat);
  command->add_option("--seconds", options.seconds);
  command->add_option("--silence", options.silence, "Least and most seconds before a push");

  command = add("talk", "Send a short line at each interval", talk);
  command->add_option("--seconds", options.seconds);
  command->add_option("--interval", options.interval)->check(CLI::PositiveNumber);

  command = add("video", "Play a video", watch_video);
  command->add_option("--seconds", options.seconds, "Its length");
  command->add_option("--bitrate", options.bits_per_second, "In bits a second");
}

}  // namespace
}  // namespace refract::web

int main(int argc, char** argv) try {
  using namespace refract::web;
  std::signal(SIGPIPE, SIG_IGN);
  curl_global_init(CURL_GLOBAL_DEFAULT);
  CLI::App app("The lab's web sites and their visitors. Results are JSON lines.", "lab-web");
  app.set_version_flag("--version", REFRACT_VERSION);
  app.require_subcommand(1);
  add_site_commands(app);
  add_visitor_commands(app);
  add_user_commands(app);
  CLI11_PARSE(app, argc, argv);
  return all_reported_ok() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "lab-web: {}\n", error.what());
  return 2;
}
