#include "io/system/program.hpp"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

namespace refract::io {

size_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

int run_program(CLI::App& app, int argc, char** argv, const std::function<void()>& body) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("refract"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  app.name(std::filesystem::path(argv[0]).filename());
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
    return 1;
  }
}

}  // namespace refract::io
