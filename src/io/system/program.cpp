#include "io/system/program.hpp"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "io/system/os.hpp"

namespace refract::io {

int run_program(CLI::App& app, int argc, char** argv, const std::function<void()>& body) {
  os::prepare_process();
  // Which would take /path for an option.
  app.allow_windows_style_options(false);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("refract"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  app.name(std::filesystem::path(argv[0]).filename().string());
  app.set_version_flag("--version", app.get_name() + " " REFRACT_VERSION);
  try {
    app.parse(argc, argv);
    if (body) {
      body();
    }
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", app.get_name(), error.what());
    os::keep_message_visible();
    return 1;
  }
}

}  // namespace refract::io
