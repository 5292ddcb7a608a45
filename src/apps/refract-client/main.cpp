#include "apps/refract-client/console.hpp"
#include "apps/refract-client/page/page.hpp"
#include "io/library/settings.hpp"
#include "io/system/os.hpp"
#include "io/system/program.hpp"

namespace {

CLI::Range within(refract::io::Limits limits, double unit = 1) {
  return {limits.least / unit, limits.most / unit};
}

void run(const refract::Arguments& arguments, bool wants_page, bool has_arguments) {
  // Such as the room in which a profile was unpacked.
  refract::io::os::return_large_blocks_when_freed();
  refract::io::os::raise_descriptor_limit();
  if (wants_page || refract::page::is_needed(arguments, has_arguments)) {
    refract::page::run(arguments);
  } else {
    refract::run_in_console(arguments);
  }
}

}  // namespace

int main(int argc, char** argv) {
  refract::Arguments arguments;
  refract_settings& settings = arguments.settings;
  settings.thrift = refract::client::Scheduler().thrift;

  CLI::App app("A local proxy that reaches blocked sites through visits to allowed ones.",
               "refract-client");
  app.add_option("bundle", arguments.bundle,
                 "A bundle or an invitation, or its file [the one beside the program, or else the "
                 "last]");
  // Spares a user the four steps in a terminal. Off, since the page opens by itself where nothing
  // else can help, and other starts need no second listener. The desktop's menu entry gives it. See
  // journal/decisions/local-page.md.
  bool wants_page = false;
  app.add_flag("--page", wants_page, "Show a page in the browser, and connect only from there");
  app.add_option("--listen", arguments.listen,
                 "Where to serve SOCKS and HTTP [127.0.0.1:1080, or nowhere with a TUN device]")
      ->type_name("ADDRESS:PORT");
  app.add_option("--direct", arguments.direct,
                 "Reach this site outside the tunnel, in the censor's sight, by a second proxy at "
                 "the next port. May be repeated")
      ->allow_extra_args(false)
      ->type_name("NAME|PREFIX");
  app.add_option("--direct-file", arguments.direct_file, "Holds such sites, one on each line")
      ->type_name("FILE");
  // A device serves programs that ignore proxies, as fast as the proxy: about 24 Mbit/s in the lab.
  // Off, since only a privileged parent can make one. `refract-device` or a phone's app gives one
  // of these two. See journal/decisions/whole-device.md.
  CLI::Option* tun = app.add_option("--tun-fd", arguments.tun,
                                    "Serve the TUN device with this inherited descriptor")
                         ->type_name("NUMBER");
  app.add_option("--tun-socket", arguments.tun_socket,
                 "Serve the TUN device whose descriptor this Unix socket sends")
      ->excludes(tun)
      ->type_name("PATH");
  app.add_option("--password-file", arguments.password_file,
                 "Holds a password that programs must give. Needed to listen beyond loopback")
      ->type_name("FILE");
  // Keeps out a censor's bundle with no question asked; there is no gain to measure. Unset, since
  // only the user can know it. Give it where there is no terminal. See
  // journal/bugs/fixed/0041-first-publisher-unasked.md.
  app.add_option("--publisher", arguments.publisher,
                 "Refuse a bundle unless its publisher has this fingerprint")
      ->type_name("FINGERPRINT");
  app.add_option("--state", arguments.state,
                 "Where to keep the publisher's key and decoys' profiles [~/.local/state/refract]")
      ->type_name("FOLDER");
  app.add_option("--thrift", settings.thrift, "Higher uses less data, lower loads pages sooner")
      ->check(within(refract::io::kThriftLimits))
      ->capture_default_str();
  app.add_option_function<double>(
         "--daily-cap", [&](double megabytes) { settings.daily_cap = megabytes * 1e6; },
         "Reset and refuse connections once the day's traffic, cover included, has come to this")
      ->check(CLI::Range(0.001, 1e9))
      ->type_name("MEGABYTES");
  app.add_option_function<double>(
         "--idle-budget", [&](double megabytes) { settings.idle_budget = megabytes * 1e6; },
         "What idling and small talk may cost in an hour. Beyond that they wait [100]")
      ->check(within(refract::io::kIdleBudgetLimits, 1e6))
      ->type_name("MEGABYTES");
  app.add_option(
         "--spacing", settings.spacing_ms,
         "The least time between two visits' starts. Higher hides bursts, and slows pages [3]")
      ->check(within(refract::io::kSpacingLimits))
      ->type_name("MILLISECONDS");
  app.add_option(
         "--ports", settings.ports,
         "How many connections the network's NAT allows in two minutes. Long downloads keep "
         "within that, and are faster with more [512]")
      ->check(within(refract::io::kPortsLimits))
      ->type_name("NUMBER");
  // At 0.3 the classifier scored 3 points less where others open connections singly, and no less
  // among browsers. Off, since the median page then took 7 to 30% longer. Set it if time does not
  // matter. See journal/decisions/busy-link.md and second-tests.md.
  app.add_option("--most-busy", settings.most_busy,
                 "Visits wait while others fill this much of the link. Lower values slow pages, "
                 "and hide a little at best")
      ->check(within(refract::io::kMostBusyLimits))
      ->type_name("SHARE");
  // There is one scheduler. Command lines that name one still work.
  app.add_option("--scheduler")
      ->check(CLI::IsMember({"forecast", "level"}, CLI::ignore_case))
      ->group("");
  app.add_option("--flow-log", arguments.flow_log,
                 "Append a JSON line about each connection to a decoy")
      ->type_name("FILE");
  return refract::io::run_program(app, argc, argv, [&] { run(arguments, wants_page, argc > 1); });
}
