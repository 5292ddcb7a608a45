#include "io/system/program.hpp"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "io/system/os.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

int parse_and_run(CLI::App& app, int argc, char** argv, const std::function<void()>& body) try {
  app.parse(argc, argv);
  if (body) {
    body();
  }
  return 0;
} catch (const CLI::ParseError& error) {
  return app.exit(error);
}

// Unlike fputs, fmt gives a Windows console Unicode.
bool print_if_possible(const std::string& text) try {
  fmt::print(stderr, "{}", text);
  return true;
} catch (const std::exception&) {
  return false;
}

// The stream remembers an earlier failure, but not its cause.
void require_output_written() {
  const bool fails_now = std::fflush(stdout) != 0;
  if (std::ferror(stdout) != 0) {
    throw Error("it ran, but its output could not be written: {}",
                fails_now ? std::generic_category().message(errno)
                          : "the disk may be full, or the reader gone");
  }
}

}  // namespace

int run_program(CLI::App& app, int argc, char** argv, const std::function<void()>& body) {
  os::prepare_process();
  // Which would take /path for an option.
  app.allow_windows_style_options(false);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("refract"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  app.name(std::filesystem::path(argv[0]).filename().string());
  app.set_version_flag("--version", app.get_name() + " " REFRACT_VERSION);
  try {
    const int status = parse_and_run(app, argc, argv, body);
    require_output_written();
    return status;
  } catch (const std::exception& error) {
    print_if_possible(fmt::format("{}: {}\n", app.get_name(), error.what()));
    os::keep_message_visible();
    return 1;
  }
}

}  // namespace refract::io
