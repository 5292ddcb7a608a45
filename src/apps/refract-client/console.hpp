#pragma once

#include "apps/refract-client/arguments.hpp"

namespace refract {

// As refract_settings::on_log.
void log_to_console(void* context, int level, const char* line);

// As refract_stop(). Meanwhile, lines that nobody makes room for are dropped.
bool stop_client(refract_client* client, refract_error* error);

// Runs one client of the library until a signal stops it, with its log on standard error, and its
// question at the terminal. It serves Tor, if Tor has started it. Throws Error.
void run_in_console(const Arguments& arguments);

}  // namespace refract
