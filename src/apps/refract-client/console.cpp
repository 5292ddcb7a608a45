#include "apps/refract-client/console.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <atomic>
#include <csignal>
#include <iostream>
#include <thread>

#include "apps/refract-client/managed_transport.hpp"
#include "io/client/state_folder.hpp"
#include "io/library/boundary.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract {
namespace {

std::atomic<bool> is_stopping = false;

class Console {
 public:
  void run(refract_settings settings, const std::function<void(const refract_client*)>& started) {
    settings.context = this;
    settings.on_log = log_to_console;
    settings.on_status = end_if_stopped;
    settings.confirm_publisher = io::os::has_terminal() ? ask : nullptr;
    take_signals();
    refract_error error;
    refract_client* client = refract_start(&settings, &error);
    if (client == nullptr) {
      explain(error, settings);
    }
    started(client);
    signals_.async_wait([this, client](std::error_code, int) {
      is_stopping = true;
      client->running.stop_after_uploads();
      await_insistence(io::now() + kSameStop);
    });
    io_.run();
    if (!stop_client(client, &error)) {
      explain(error, settings);
    }
  }

 private:
  // One stop often comes as two signals.
  static constexpr Duration kSameStop = 500ms;

  void await_insistence(Instant from) {
    signals_.async_wait([this, from](std::error_code, int) {
      io::now() < from ? await_insistence(from) : io_.stop();
    });
  }

  static void end_if_stopped(void* console, const refract_status* status) {
    if (status->state == REFRACT_STOPPED) {
      static_cast<Console*>(console)->io_.stop();
    }
  }

  static bool ask(void* context, const char* fingerprint) {
    Console& console = *static_cast<Console*>(context);
    // So that Ctrl+C ends the question.
    console.signals_.clear();
    fmt::print(
        stderr,
        "This bundle's publisher has the fingerprint\n\n    {}\n\nCompare it with one that you "
        "got by another way. Is it the same? [y/N] ",
        fingerprint);
    std::string answer;
    std::getline(std::cin, answer);
    console.take_signals();
    absl::AsciiStrToLower(&answer);
    std::erase_if(answer, [](char letter) { return !absl::ascii_isalnum(letter); });
    return answer == "y" || answer == "yes";
  }

  [[noreturn]] static void explain(const refract_error& error, const refract_settings& settings) {
    if (error.code == REFRACT_ERROR_NO_BUNDLE) {
      throw Error("no bundle was given. Name its file, or save it as bundle.txt in {}",
                  io::os::program_folder().string());
    }
    if (error.code == REFRACT_ERROR_UNCONFIRMED && settings.confirm_publisher == nullptr) {
      throw Error(
          "this is the first bundle or a new invitation, and there is no terminal on which to ask "
          "about its publisher. "
          "Get the publisher's fingerprint by another way than the bundle, and give it with "
          "--publisher, or run the client once in a terminal");
    }
    throw Error("{}", error.message);
  }

  void take_signals() {
    for (const int signal : stop_signals_) {
      signals_.add(signal);
    }
  }

  std::vector<int> stop_signals_ = io::os::stop_signals();
  asio::io_context io_{1};
  asio::signal_set signals_{io_};
};

void stop_when_input_ends() {
  std::thread([] {
    // Not getchar(), whose lock musl's exit() would wait for.
    for (char ignored = 0; read(STDIN_FILENO, &ignored, 1) > 0;) {
    }
    std::raise(SIGTERM);
  }).detach();
}

void serve_tor(const ManagedTransport& tor, const Arguments& arguments, Settings settings) {
  if (!settings.listen) {
    ManagedTransport::refuse_without_proxy();
  }
  settings.listen = Endpoint{Endpoint::parse(*settings.listen)->address, 0}.to_string();
  settings.state = settings.state.value_or(tor.state().string());
  settings.sources = absl::StrJoin(tor.sources(), ",");
  try {
    settings.bundle = given_bundle(arguments);
    Console().run(settings.view(), [&](const refract_client* client) {
      ManagedTransport::report_proxy(refract_proxy_address(client));
      if (tor.exits_with_stdin()) {
        stop_when_input_ends();
      }
    });
  } catch (const Error& error) {
    ManagedTransport::report_failure(error.what());
    throw;
  }
}

}  // namespace

void log_to_console(void* /*context*/, int level, const char* line) {
  // A stop waits for this call, and a parent may have left our pipe unread.
  while (!io::os::await_room_for_errors(is_stopping ? 0ms : 100ms)) {
    if (is_stopping) {
      return;
    }
  }
  spdlog::log(level == REFRACT_LOG_INFO ? spdlog::level::info : spdlog::level::warn, "{}", line);
}

bool stop_client(refract_client* client, refract_error* error) {
  is_stopping = true;
  const bool had_worked = refract_stop(client, error);
  is_stopping = false;
  return had_worked;
}

void run_in_console(const Arguments& arguments) {
  Settings settings(arguments);
  if (const auto tor = ManagedTransport::from_environment()) {
    serve_tor(*tor, arguments, settings);
    return;
  }
  if (!settings.state) {
    settings.state = io::StateFolder::default_path().string();
  }
  settings.bundle = given_bundle(arguments);
  Console().run(settings.view(), [](const refract_client*) {});
}

}  // namespace refract
