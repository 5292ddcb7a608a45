#pragma once

#include <cstdint>

#include "browser.hpp"

// What a person does on the blocked origin. Each function reports as it goes.
namespace refract::web {

struct UserOptions {
  BrowserOptions browser;
  uint64_t seed = 1;  // Generates the sites.
  uint64_t user = 0;  // Picks among them.
  size_t users = 1;   // Numbered from `user`, and all at once.
  double seconds = 60;
  size_t pages = SIZE_MAX;
  std::pair<double, double> reading = {5, 60};
  double interval = 5;
  size_t bytes = 10'000'000;
  double bits_per_second = 1.5e6;
  std::pair<double, double> silence = {2, 30};
};

// Loads pages, each on new connections, and reads between them.
void browse(const UserOptions& options);

void download(const UserOptions& options);

// The origin checks the bytes, and answers with an error status if one is wrong.
void upload(const UserOptions& options);

// Waits on one connection for messages that the origin pushes after long silences, and answers
// each. Reports how late each arrived.
void chat(const UserOptions& options);

// Sends a line of 50 bytes at each interval, on one connection. Reports when each was answered.
void talk(const UserOptions& options);

// Fetches a video in segments a little ahead of playing it, and reports its stalls.
void watch_video(const UserOptions& options);

}  // namespace refract::web
