#include <windows.h>

#include <csignal>
#include <cstdio>
#include <iostream>

#include "io/system/os.hpp"

namespace refract::io::os {
namespace {

std::optional<DWORD> console_mode(DWORD stream) {
  DWORD mode = 0;
  return GetConsoleMode(GetStdHandle(stream), &mode) ? std::optional(mode) : std::nullopt;
}

// As after a double click. The window then goes when the program does.
bool has_own_window() {
  DWORD process = 0;
  return has_terminal() && GetConsoleProcessList(&process, 1) == 1;
}

}  // namespace

bool shorten_time_slice() { return false; }

void prepare_process() {
  if (has_own_window()) {
    SetConsoleOutputCP(CP_UTF8);
    // Otherwise a click in the window starts a selection, and that stops the program's next line.
    SetConsoleMode(
        GetStdHandle(STD_INPUT_HANDLE),
        (*console_mode(STD_INPUT_HANDLE) | ENABLE_EXTENDED_FLAGS) & ~ENABLE_QUICK_EDIT_MODE);
  }
}

Duration time_since_boot() { return std::chrono::milliseconds(GetTickCount64()); }

void keep_message_visible() {
  if (has_own_window()) {
    std::fputs("Press Enter to close this window.", stderr);
    std::cin.get();
  }
}

// Windows' heap does.
void return_large_blocks_when_freed() {}

// Sockets have no limit of their own. This is the number of ports that programs connect from.
size_t descriptor_limit() { return 16384; }
void raise_descriptor_limit() {}

// Each runs on a thread of its own.
void block_signals() {}

// SIGBREAK also stands for the closing of the window.
std::vector<int> stop_signals() { return {SIGINT, SIGTERM, SIGBREAK}; }

bool has_terminal() { return console_mode(STD_INPUT_HANDLE) && console_mode(STD_ERROR_HANDLE); }

bool await_room_for_errors(Duration /*longest*/) { return true; }

}  // namespace refract::io::os
