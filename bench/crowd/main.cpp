// Many users in one process, each with a real client core and an address of its own; or the origin
// of their pages. Orders are the lines of a file, which may grow meanwhile:
//
//   UNIX_TIME ADDRESS join NUMBER      starts the user's client, or a new one in its place
//   UNIX_TIME ADDRESS page NUMBER      loads the page of that number through it
//   UNIX_TIME ADDRESS direct NUMBER    loads that page without it
//   UNIX_TIME ADDRESS chat NUMBER      starts a messenger behind the client, with a line every 5 s
//   UNIX_TIME ADDRESS idle NUMBER      starts one that falls silent after its first line
//
// Each load ends with a line of JSON, and so does a join once a relay has answered.

#include <fstream>
#include <iostream>
#include <list>
#include <nlohmann/json.hpp>
#include <sstream>

#include "crowd/chat.hpp"
#include "crowd/user.hpp"
#include "crowd/waits.hpp"
#include "crowd/wire.hpp"
#include "io/system/files.hpp"
#include "io/system/program.hpp"
#include "web/dice.hpp"

namespace refract::crowd {
namespace {

constexpr Duration kReadOrdersEvery = 50ms;
constexpr Duration kReloadAfter = 1s;
constexpr Duration kNoteWaitsEvery = 10ms;
// Users on a wire have their links to hide a longer tick in.
constexpr Duration kTick = 1ms, kTickOnWire = 4ms;

struct Settings {
  std::string orders;
  std::string bundle;
  std::vector<std::string> profiles;
  std::vector<std::string> origin;
  std::tuple<std::string, std::string, int> wire;
  bool reloads = false;
  bool notes_waits = false;
  uint64_t seed = 1;
  double patience = 120;
  double seconds = 3600;
};

IpAddress address_of(const std::string& text) {
  if (const auto address = IpAddress::parse(text)) {
    return *address;
  }
  throw Error("'{}' is not an address", text);
}

class Crowd {
 public:
  Crowd(const Settings& settings, Kernel& kernel, Wire* wire)
      : settings_(settings), kernel_(kernel), wire_(wire), orders_(settings.orders) {
    memory_.bundle = config::open_bundle(io::read_file(settings.bundle));
    for (const std::string& path : settings.profiles) {
      memory_.add_profile(as_bytes(io::read_file(path)));
    }
    read_orders();
    if (settings.notes_waits) {
      note_waits();
    }
  }

 private:
  struct Order {
    std::string kind;
    uint64_t page;
    double start;
    unsigned tries = 1;
    // Null for a direct load.
    const Proxy* proxy = nullptr;
  };
  struct Visit {
    std::optional<Load> load;
    std::optional<sim::Alarm> alarm;
    std::vector<double> marks;
    const Proxy* proxy = nullptr;
    Waits waits;
  };

  void note_waits() {
    for (Visit& visit : visits_) {
      if (visit.proxy != nullptr) {
        visit.waits.add(wait_of(*visit.proxy), kNoteWaitsEvery);
      }
    }
    kernel_.timeline().after(kNoteWaitsEvery, [this] { note_waits(); });
  }

  void read_orders() {
    for (std::string part; std::getline(orders_, part);) {
      line_ += part;
      if (!orders_.eof()) {
        plan(std::exchange(line_, {}));
      }
    }
    orders_.clear();
    kernel_.timeline().after(kReadOrdersEvery, [this] { read_orders(); });
  }

  void plan(const std::string& line) {
    double at = 0;
    std::string address;
    std::string verb;
    uint64_t number = 0;
    if (!(std::istringstream(line) >> at >> address >> verb >> number) ||
        (verb != "join" && verb != "page" && verb != "direct" && verb != "chat" &&
         verb != "idle")) {
      throw Error("'{}' is not an order", line);
    }
    kernel_.timeline().at(kernel_.at_calendar(at), [=, this, user = address_of(address)] {
      if (verb == "join") {
        Proxy& joiner = *users_[user].emplace_back(
            wire_ != nullptr ? wire_->join(memory_, user)
                             : std::make_unique<User>(memory_, kernel_, user));
        joiner.joined = [=, this] { print({verb, number, at}, 0, {}); };
      } else if (verb == "chat" || verb == "idle") {
        chats_.emplace_back(kernel_.timeline(),
                            std::bind_front(&Proxy::dial, users_.at(user).back().get()),
                            verb == "chat" ? 5s : 1h, web::from_seconds(settings_.patience),
                            [=, this](const char* kind, Instant start, std::string_view error) {
                              print({kind, number, kernel_.calendar(start)}, 0, error);
                            });
      } else if (verb == "direct") {
        load(direct_dial(user), {verb, number, at});
      } else {
        Proxy* proxy = users_.at(user).back().get();
        load(std::bind_front(&Proxy::dial, proxy), {verb, number, at, 1, proxy});
      }
    });
  }

  Dial direct_dial(const IpAddress& user) {
    const Endpoint origin{address_of(settings_.origin[user.is_v4() ? 0 : 1]), kOriginPort};
    return [this, user, origin](const std::string&, std::shared_ptr<Talk> talk) {
      kernel_.carry(connect_from(user, origin), std::move(talk));
    };
  }

  double seconds_since(const Order& order) {
    return kernel_.calendar(kernel_.timeline().now()) - order.start;
  }

  void print(const Order& order, uint64_t bytes, std::string_view error,
             const std::vector<double>& marks = {}, const Waits& waits = {}) {
    nlohmann::json line{{"kind", order.kind},   {"page", order.page},
                        {"start", order.start}, {"seconds", seconds_since(order)},
                        {"bytes", bytes},       {"error", error},
                        {"marks", marks},       {"tries", order.tries}};
    if (settings_.notes_waits) {
      line["waits"] = waits.to_json();
    }
    std::cout << line << '\n' << std::flush;
  }

  void load(const Dial& dial, const Order& order) {
    sim::Timeline& timeline = kernel_.timeline();
    const auto visit = visits_.emplace(visits_.end());
    visit->proxy = order.proxy;
    const auto report = [=, this, &timeline](std::string_view error) {
      if (settings_.reloads && order.kind == "page" && !error.empty() &&
          seconds_since(order) + kReloadAfter / 1.0s < settings_.patience) {
        timeline.after(kReloadAfter, [=, this] {
          load(dial, {order.kind, order.page, order.start, order.tries + 1, order.proxy});
        });
      } else {
        print(order, visit->load->bytes(), error, visit->marks, visit->waits);
      }
      visit->alarm->set(kNever);
      timeline.after({}, [=, this] { visits_.erase(visit); });
    };
    visit->alarm.emplace(timeline, [report] { report("timed out"); });
    visit->alarm->set(kernel_.at_calendar(order.start + settings_.patience));
    visit->load.emplace(
        numbered_page(settings_.seed, order.page), dial,
        order.kind == "direct" ? Load::Names::kLookedUpHere : Load::Names::kLookedUpByProxy,
        report);
    visit->load->passed_mark = [=, this] { visit->marks.push_back(seconds_since(order)); };
  }

  const Settings& settings_;
  Kernel& kernel_;
  Wire* wire_;
  Memory memory_;
  std::ifstream orders_;
  std::string line_;
  // A client that has been replaced stays, since its flows point to it.
  std::map<IpAddress, std::list<std::unique_ptr<Proxy>>> users_;
  std::list<Visit> visits_;
  std::list<Chat> chats_;
};

void run(const Settings& settings) {
  Kernel kernel;
  std::optional<Wire> wire;
  if (const auto& [control, worker, port] = settings.wire; !control.empty()) {
    wire.emplace(kernel, control, worker, port);
  }
  std::optional<Crowd> crowd;
  if (settings.orders.empty()) {
    kernel.serve(kOriginPort);
  } else {
    crowd.emplace(settings, kernel, wire ? &*wire : nullptr);
  }
  const Instant end = kernel.timeline().now() + web::from_seconds(settings.seconds);
  kernel.run(wire ? kTickOnWire : kTick, [&] {
    if (wire) {
      wire->exchange();
    }
    return kernel.timeline().now() < end && kernel.wrong_streams == 0;
  });
  if (kernel.wrong_streams > 0) {
    throw Error("a stream had wrong bytes");
  }
}

}  // namespace
}  // namespace refract::crowd

int main(int argc, char** argv) {
  CLI::App app("Many users who load pages, or without --orders the origin of those pages.");
  refract::crowd::Settings settings;
  app.add_option("--orders", settings.orders)
      ->check(CLI::ExistingFile)
      ->needs(app.add_option("--bundle", settings.bundle))
      ->needs(app.add_option("--origin", settings.origin, "IPv4, then IPv6")->expected(2));
  app.add_option("--profiles", settings.profiles, "What each client has stored");
  app.add_option(
      "--wire", settings.wire,
      "The link simulator's socket, a worker's, and a port: for users with no kernel TCP");
  app.add_option("--seed", settings.seed, "Generates the sites");
  app.add_option("--patience", settings.patience, "Seconds after which a load has failed");
  app.add_flag("--reload", settings.reloads, "Users try a failed page again, within that patience");
  app.add_flag("--waits", settings.notes_waits, "Say what each page has waited for");
  app.add_option("--seconds", settings.seconds, "After which it ends");
  return refract::io::run_program(app, argc, argv, [&] { refract::crowd::run(settings); });
}
