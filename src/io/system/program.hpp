#pragma once

#include <CLI/CLI.hpp>
#include <functional>

namespace refract::io {

// The frame of every main. It adds --version, sends spdlog to stderr, parses the arguments (which
// runs subcommand callbacks), calls `body`, and turns an exception or lost output into one line
// and status 1.
int run_program(CLI::App& app, int argc, char** argv, const std::function<void()>& body = {});

}  // namespace refract::io
