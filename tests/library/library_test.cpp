// refract.h as a program meets it, in a network of its own where nothing answers but loopback.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <asio/ip/tcp.hpp>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <set>

#include "config/bundle.hpp"
#include "cover/samples.hpp"
#include "io/library/refract.h"
#include "io/system/clock.hpp"
#include "io/system/files.hpp"
#include "io/system/os.hpp"

namespace refract {
namespace {

using testing::HasSubstr;

constexpr Duration kPatience = 120s;

std::set<std::string> names_in(const io::Path& folder) {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    names.insert(entry.path().filename());
  }
  return names;
}

class Library : public testing::Test {
 public:
  void SetUp() override {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system("ip link set lo up"), 0);
  }

  ~Library() override {
    refract_stop(client_, nullptr);
    std::filesystem::remove_all(folder_);
  }

  static Library& self(void* context) { return *static_cast<Library*>(context); }

  template <typename Change>
  void note(Change change) {
    const std::lock_guard lock(mutex_);
    change();
    changed_.notify_all();
  }

  bool await(const std::function<bool()>& holds) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, kPatience, holds);
  }

  bool start() { return (client_ = refract_start(&settings_, &error_)) != nullptr; }
  bool stop() { return refract_stop(std::exchange(client_, nullptr), &error_); }

  // Its kernel completes the handshakes.
  asio::ip::tcp::acceptor listen_as_decoy() {
    return {io_, {asio::ip::make_address("127.0.0.2"), 443}};
  }

  const std::string folder_ = testing::TempDir() + fmt::format("refract-library-{}", getpid());
  const std::string bundle_ =
      config::sign_bundle({.serial = 1,
                           .issued = io::wall_now(),
                           .expires = io::wall_now() + 24h,
                           .tag_public = crypto::Key{9},
                           .relay_public = crypto::Key{9},
                           .persona = "libcurl",
                           .decoys = {{"a.example",
                                       {*IpAddress::parse("127.0.0.2")},
                                       443,
                                       cover::SampleBuilder({.host = "a.example"}).store()}}},
                          crypto::Key{1});
  const std::string publisher_ = config::fingerprint(config::open_bundle(bundle_).publisher);
  asio::io_context io_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<refract_status> statuses_;
  std::string log_;
  size_t asked_to_protect_ = 0;

  refract_settings settings_{
      .size = sizeof settings_,
      .state_folder = folder_.c_str(),
      .bundle = bundle_.c_str(),
      .publisher = publisher_.c_str(),
      .context = this,
      .on_status =
          [](void* context, const refract_status* status) {
            self(context).note([&] { self(context).statuses_.push_back(*status); });
          },
      .on_log =
          [](void* context, int, const char* line) {
            self(context).note([&] { self(context).log_ += fmt::format("{}\n", line); });
          }};
  refract_error error_{};
  refract_client* client_ = nullptr;
};

TEST_F(Library, BadSettingsAreNamedAndNothingIsStored) {
  const std::string endless(config::kMaxMailedBundle + 1, 'a');
  const std::vector<std::pair<std::function<void(refract_settings&)>, std::string>> cases{
      {[](auto& s) { s.size = 0; }, "sizeof"},
      {[](auto& s) { s.state_folder = ""; }, "state_folder"},
      {[&](auto& s) { s.bundle = endless.c_str(); }, "longer than"},
      {[](auto& s) { s.listen = "localhost"; }, "an address and a port"},
      {[](auto& s) { s.listen = "0.0.0.0:1080"; }, "password"},
      {[](auto& s) { s.direct_listen = "[::]:1081"; }, "password"},
      {[](auto& s) { s.password = ""; }, "8 to 255"},
      {[](auto& s) { s.direct_rules = "a.example\nno name"; }, "no name"},
      {[](auto& s) { s.sources = "::1,eth0"; }, "eth0"},
      {[](auto& s) { s.thrift = NAN; }, "thrift"},
      {[](auto& s) { s.most_busy = -1; }, "most_busy"},
      {[](auto& s) { s.idle_budget = 100; }, "idle_budget"},
      {[](auto& s) { s.ports = 1; }, "ports"},
      {[](auto& s) { s.spacing_ms = 2001; }, "spacing_ms"}};
  for (const auto& [spoil, cause] : cases) {
    refract_settings spoiled = settings_;
    spoil(spoiled);
    EXPECT_EQ(refract_start(&spoiled, &error_), nullptr);
    EXPECT_EQ(error_.code, REFRACT_ERROR_ARGUMENT);
    EXPECT_THAT(error_.message, HasSubstr(cause));
  }
  EXPECT_EQ(refract_start(nullptr, nullptr), nullptr);
  EXPECT_FALSE(std::filesystem::exists(folder_));
}

TEST_F(Library, ALongMessageIsCutBetweenCharacters) {
  std::string address;
  while (address.size() < 2 * sizeof error_.message) {
    address += "€";
  }
  for (const char* shift : {"", "a", "aa"}) {
    const std::string listen = shift + address;
    settings_.listen = listen.c_str();
    ASSERT_FALSE(start());
    EXPECT_THAT(error_.message, testing::EndsWith("€"));
  }
}

TEST_F(Library, ANewerProgramRunsUnlessItUsesANewerSetting) {
  struct {
    refract_settings known;
    uint64_t newer;
  } longer{settings_, 1};
  longer.known.size = sizeof longer;
  EXPECT_EQ(refract_start(&longer.known, &error_), nullptr);
  EXPECT_THAT(error_.message, HasSubstr("newer librefract"));
  longer.newer = 0;
  EXPECT_NE(client_ = refract_start(&longer.known, &error_), nullptr) << error_.message;
}

// Programs that are already built have these numbers in them.
TEST_F(Library, NoFieldHasMoved) {
  using S = refract_settings;
  const std::array places{
      offsetof(S, size),         offsetof(S, state_folder),  offsetof(S, bundle),
      offsetof(S, publisher),    offsetof(S, context),       offsetof(S, confirm_publisher),
      offsetof(S, on_status),    offsetof(S, on_log),        offsetof(S, protect),
      offsetof(S, tun),          offsetof(S, listen),        offsetof(S, password),
      offsetof(S, direct_rules), offsetof(S, direct_listen), offsetof(S, sources),
      offsetof(S, flow_log),     offsetof(S, daily_cap),     offsetof(S, idle_budget),
      offsetof(S, thrift),       offsetof(S, most_busy),     offsetof(S, spacing_ms),
      offsetof(S, ports)};
  for (size_t index = 0; index < places.size(); ++index) {
    EXPECT_EQ(places[index], 8 * index);
  }
  EXPECT_EQ(offsetof(refract_status, daily_cap), 24);
  EXPECT_EQ(sizeof(refract_error), 1024);
}

TEST_F(Library, TheFirstPublisherNeedsTheUsersWordAndIsThenKept) {
  settings_.publisher = settings_.bundle = nullptr;
  ASSERT_FALSE(start());
  EXPECT_EQ(error_.code, REFRACT_ERROR_NO_BUNDLE);
  settings_.bundle = bundle_.c_str();
  ASSERT_FALSE(start());
  EXPECT_EQ(error_.code, REFRACT_ERROR_UNCONFIRMED);
  settings_.confirm_publisher = [](void*, const char*) { return false; };
  ASSERT_FALSE(start());
  EXPECT_THAT(names_in(folder_), testing::IsEmpty());
  settings_.confirm_publisher = [](void* context, const char* fingerprint) {
    return fingerprint == self(context).publisher_;
  };
  ASSERT_TRUE(start()) << error_.message;
  stop();
  settings_.bundle = nullptr;
  settings_.confirm_publisher = nullptr;
  EXPECT_TRUE(start()) << error_.message;
}

TEST_F(Library, ItLeavesTheProcessAsItWas) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 900;
  setrlimit(RLIMIT_NOFILE, &limit);
  const auto signals_of = [](const std::string& thread, std::string_view kind) {
    const std::string status = io::read_file("/proc/self/task/" + thread + "/status");
    return std::stoull(status.substr(status.find(kind) + kind.size() + 1), nullptr, 16);
  };
  const auto dispositions = [&, own = std::to_string(gettid())] {
    // The C library keeps two signals above these for its threads.
    constexpr uint64_t kOrdinary = (1U << 31) - 1;
    return std::array{signals_of(own, "SigCgt") & kOrdinary, signals_of(own, "SigIgn"),
                      signals_of(own, "SigBlk")};
  };
  const auto before = dispositions();
  const auto threads = names_in("/proc/self/task");
  testing::internal::CaptureStderr();
  ASSERT_TRUE(start()) << error_.message;
  ASSERT_TRUE(await([&] { return !statuses_.empty(); }));
  EXPECT_EQ(dispositions(), before);
  EXPECT_EQ(io::os::descriptor_limit(), 900);
  EXPECT_EQ(refract_proxy_address(client_), nullptr);
  EXPECT_THAT(io::read_file("/proc/thread-self/net/tcp"), testing::Not(HasSubstr(":0000 0A ")));
  const Instant deadline = io::now() + kPatience;
  for (const std::string& thread : names_in("/proc/self/task")) {
    while (!threads.contains(thread) && (signals_of(thread, "SigBlk") >> (SIGINT - 1) & 1) == 0) {
      ASSERT_LT(io::now(), deadline) << "a thread takes the program's signals";
    }
  }
  stop();
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
  EXPECT_THAT(log_, HasSubstr("MB today"));
  EXPECT_EQ(statuses_.front().state, REFRACT_CONNECTING);
  EXPECT_EQ(statuses_.back().state, REFRACT_STOPPED);
}

// The sanitizer finds what memory is left.
// In a fresh process, so that the test's exit handler is the first, and so runs last.
TEST_F(Library, AClientThatRunsAtExitIsStoppedBeforeItsLibrariesAreTornDown) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  static Library* test = nullptr;
  const auto leave_running = [this] {
    test = this;
    std::atexit([] {
      const bool has_stopped = io::os::lock_folder(test->folder_) >= 0;
      const bool can_be_freed = test->stop();
      const bool was_silent = test->statuses_.back().state != REFRACT_STOPPED;
      std::filesystem::remove_all(test->folder_);
      _exit(has_stopped && can_be_freed && was_silent ? 7 : 1);
    });
    std::exit(start() && await([this] { return !statuses_.empty(); }) ? 2 : 3);
  };
  EXPECT_EXIT(leave_running(), testing::ExitedWithCode(7), "");
}

TEST_F(Library, AHundredRunsLeaveNoDescriptor) {
  const auto decoy = listen_as_decoy();
  settings_.listen = "127.0.0.1:1080";
  const size_t before = names_in("/proc/self/fd").size();
  for (int run = 0; run < 100; ++run) {
    ASSERT_TRUE(start()) << error_.message;
    const int stream = refract_begin_dial(client_, "blocked.example", 443, &error_);
    ASSERT_GE(stream, 0) << error_.message;
    refract_network_changed(client_);
    ASSERT_TRUE(stop()) << error_.message;
    EXPECT_FALSE(refract_end_dial(stream, &error_));
    EXPECT_NE(error_.code, REFRACT_ERROR_NOT_YET);
    close(stream);
  }
  EXPECT_EQ(names_in("/proc/self/fd").size(), before);
}

TEST_F(Library, NoSocketPassesToAChild) {
  auto decoy = listen_as_decoy();
  settings_.listen = "127.0.0.1:0";
  ASSERT_TRUE(start()) << error_.message;
  EXPECT_THAT(refract_proxy_address(client_), testing::MatchesRegex("127.0.0.1:[1-9][0-9]+"));
  const int stream = refract_begin_dial(client_, "blocked.example", 443, &error_);
  pollfd arrival{.fd = decoy.native_handle(), .events = POLLIN};
  ASSERT_EQ(poll(&arrival, 1, kPatience / 1ms), 1);
  size_t connected = 0;
  for (const std::string& name : names_in("/proc/self/fd")) {
    sockaddr_in6 address{};
    socklen_t size = sizeof address;
    const int descriptor = std::stoi(name);
    // One that has yet to be bound may be in the making.
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
        address.sin6_port != 0 && descriptor != arrival.fd && descriptor > STDERR_FILENO) {
      ++connected;
      EXPECT_NE(fcntl(descriptor, F_GETFD), 0) << name;
    }
  }
  EXPECT_GE(connected, 4) << "the proxy, both ends of the stream, and a flow";
  close(stream);
}

TEST_F(Library, NorDoesTheFlowLog) {
  const std::string log = testing::TempDir() + "flows-" + std::to_string(getpid());
  settings_.flow_log = log.c_str();
  ASSERT_TRUE(start()) << error_.message;
  size_t found = 0;
  for (const std::string& name : names_in("/proc/self/fd")) {
    if (std::error_code gone; std::filesystem::equivalent("/proc/self/fd/" + name, log, gone)) {
      ++found;
      EXPECT_NE(fcntl(std::stoi(name), F_GETFD), 0);
    }
  }
  EXPECT_EQ(found, 1);
  std::filesystem::remove(log);
}

TEST_F(Library, AForkedChildKeepsNoResetNoPortAndNoLock) {
  settings_.listen = "127.0.0.1:1080";
  ASSERT_TRUE(start()) << error_.message;
  asio::ip::tcp::socket program(io_);
  program.connect({asio::ip::address_v4::loopback(), 1080});
  std::array<char, 3> greeting{5, 1, 0};
  program.send(asio::buffer(greeting));
  program.receive(asio::buffer(greeting));

  const pid_t child = fork();
  if (child == 0) {
    sleep(2 * kPatience / 1s);
    _exit(0);
  }
  stop();
  pollfd asked{.fd = program.native_handle(), .events = POLLIN};
  EXPECT_EQ(poll(&asked, 1, kPatience / 1ms), 1);
  EXPECT_TRUE(start()) << error_.message;
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST_F(Library, ASocketThatIsNotProtectedIsNotUsed) {
  auto decoy = listen_as_decoy();
  settings_.protect = [](void* context, int) {
    self(context).note([&] { ++self(context).asked_to_protect_; });
    return false;
  };
  ASSERT_TRUE(start()) << error_.message;
  const int stream = refract_begin_dial(client_, "blocked.example", 443, &error_);
  EXPECT_TRUE(await([&] { return asked_to_protect_ >= 4; }));
  stop();
  close(stream);
  EXPECT_EQ(io::os::readiness(decoy.native_handle()) & io::os::kReadable, 0);
}

TEST_F(Library, ACallbackThatWaitsHoldsUpNoStream) {
  static std::mutex held;
  const std::lock_guard holding(held);
  settings_.on_log = [](void*, int, const char*) { const std::lock_guard waiting(held); };
  settings_.direct_rules = "bank.example";
  ASSERT_TRUE(start()) << error_.message;
  EXPECT_EQ(refract_dial(client_, "www.bank.example", 443, &error_), -1);
  EXPECT_EQ(error_.code, REFRACT_ERROR_FORBIDDEN);
}

TEST_F(Library, ABadDestinationIsRefusedAtOnce) {
  ASSERT_TRUE(start()) << error_.message;
  const std::string too_long(256, 'a');
  for (const auto& [host, port] : std::vector<std::pair<const char*, uint16_t>>{
           {nullptr, 1}, {"", 1}, {"a\nb", 1}, {too_long.c_str(), 1}, {"a", 0}, {"*udp", 0}}) {
    EXPECT_EQ(refract_dial(client_, host, port, &error_), -1);
    EXPECT_EQ(error_.code, REFRACT_ERROR_ARGUMENT);
  }
}

TEST_F(Library, ACapCanBeSetAndLiftedWhileItRuns) {
  io::write_file(io::Path(folder_) / "spent", "9999-12-31 5000\n");
  ASSERT_TRUE(start()) << error_.message;
  ASSERT_TRUE(await([&] { return !statuses_.empty(); }));
  note([&] { EXPECT_GE(statuses_.front().spent_today, 5000); });
  refract_set_daily_cap(client_, 4000);
  EXPECT_TRUE(await([&] { return statuses_.back().daily_cap == 4000; }));
  EXPECT_EQ(refract_dial(client_, "blocked.example", 443, &error_), -1);
  EXPECT_EQ(error_.code, REFRACT_ERROR_OVER_LIMIT) << error_.message;
  refract_set_daily_cap(client_, 0);
  EXPECT_TRUE(await([&] { return log_.find("served again") != std::string::npos; }));
}

}  // namespace
}  // namespace refract
