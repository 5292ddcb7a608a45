#include "apps/refract-client/page/page.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/signal_set.hpp>

#include "apps/refract-client/managed_transport.hpp"
#include "apps/refract-client/page/controls.hpp"
#include "apps/refract-client/page/desktop.hpp"
#include "apps/refract-client/page/server.hpp"
#include "config/bundle_text.hpp"
#include "io/client/state_folder.hpp"
#include "io/system/os.hpp"

namespace refract::page {
namespace {

// The program ends if it is not connected, and its page has been closed for this long.
constexpr Duration kLongestUnseen = 10min;

struct File {
  std::string_view name;
  std::string_view type;
  std::string_view content;
};

constexpr std::array kFiles{
#include "page_files.inc"
};

io::Path state_of(const Arguments& arguments) {
  return arguments.state.empty() ? io::StateFolder::default_path() : arguments.state;
}

class Page {
 public:
  Page(Settings settings, Claim& claim) : controls_(std::move(settings), claim) {
    for (const int signal : io::os::stop_signals()) {
      signals_.add(signal);
    }
    signals_.async_wait([this](std::error_code, int) { io_.stop(); });
    end_if_unseen();
    claim.publish(server_.url());
    spdlog::info("the page is at {}", server_.url());
    show_in_browser(server_.url());
  }

  void run() { io_.run(); }

 private:
  std::optional<Server::Answer> answer(std::string_view name,
                                       const std::optional<std::string>& posted) {
    end_if_unseen();
    if (posted) {
      return Server::Answer{"application/json", controls_.perform(name, *posted), [this] {
                              if (controls_.has_ended()) {
                                io_.stop();
                              }
                            }};
    }
    const auto* file = std::ranges::find(kFiles.data(), kFiles.data() + kFiles.size(),
                                         name.empty() ? "page.html" : name, &File::name);
    return file == kFiles.data() + kFiles.size()
               ? std::nullopt
               : std::optional(Server::Answer{file->type, std::string(file->content)});
  }

  void end_if_unseen() {
    unseen_.expires_after(kLongestUnseen);
    unseen_.async_wait([this](std::error_code is_put_off) {
      if (!is_put_off && !controls_.is_running()) {
        io_.stop();
      }
    });
  }

  asio::io_context io_{1};
  // Before the controls, so that a second signal does not cut the client's farewell.
  asio::signal_set signals_{io_};
  Controls controls_;
  asio::steady_timer unseen_{io_};
  Server server_{io_, std::bind_front(&Page::answer, this)};
};

}  // namespace

bool is_needed(const Arguments& arguments, bool has_arguments) {
  if (!has_desktop() || ManagedTransport::is_asked_for()) {
    return false;
  }
  if (has_arguments) {
    return arguments.bundle && !arguments.publisher && !io::os::has_terminal() &&
           config::cleaned(*arguments.bundle).starts_with(config::kLinkScheme);
  }
  const io::Path state = state_of(arguments);
  return exists(Claim::choices_in(state)) ||
         (!io::StateFolder::has_publisher(state) && !given_bundle(arguments));
}

void run(Arguments arguments) {
  // A desktop would keep these lines in its log, where no wipe reaches the publisher and the times.
  if (has_desktop() && isatty(STDERR_FILENO) == 0) {
    spdlog::set_level(spdlog::level::off);
  }
  Claim claim(state_of(arguments));
  if (!claim.is_held()) {
    spdlog::info("the client runs already, and its page is at {}", claim.published());
    show_in_browser(claim.published());
    return;
  }
  // A web page could look for the usual port.
  arguments.listen = arguments.listen.value_or("127.0.0.1:0");
  Settings settings(arguments);
  settings.state = state_of(arguments).string();
  if (arguments.bundle || !io::StateFolder::has_publisher(*settings.state)) {
    settings.bundle = given_bundle(arguments);
  }
  Page(std::move(settings), claim).run();
}

}  // namespace refract::page
