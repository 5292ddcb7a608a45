#include "io/survey/observer.hpp"

#include <absl/strings/str_replace.h>
#include <poll.h>

#include <list>

#include "io/station/descriptor.hpp"
#include "io/station/socket_address.hpp"
#include "io/survey/child.hpp"
#include "io/system/clock.hpp"
#include "tls/record.hpp"

namespace refract::io {
namespace {

constexpr auto kPatience = 60s;
constexpr size_t kMaxConnections = 64;
constexpr size_t kMaxRequest = 1 << 16;
// Fewer than the 20 at which browsers give up.
constexpr size_t kRedirects = 15;
constexpr std::string_view kPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
constexpr uint8_t kHeadersFrame = 1;

// SETTINGS, their acknowledgement, and status 200 with no body on stream 1.
Bytes http2_answer() {
  Writer out;
  out.u24(0).u8(4).u8(0).u32(0).u24(0).u8(4).u8(1).u32(0);
  return out.u24(1).u8(kHeadersFrame).u8(5).u32(1).u8(0x88).take();
}

std::string http1_answer(size_t number) {
  const std::string status =
      number < kRedirects ? fmt::format("302 Found\r\nLocation: /{}", number) : "200 OK";
  return fmt::format("HTTP/1.1 {}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", status);
}

// One connection. The server never closes first, so that the client shows how it does.
class Guest {
 public:
  Guest(StockServer& server, Descriptor socket, size_t& answers)
      : socket_(std::move(socket)), tls_(server), answers_(answers) {}

  void read() {
    ByteArray<1 << 16> buffer;
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) {
      socket_ = Descriptor();
      return;
    }
    ByteView input = ByteView(buffer).first(size);
    while (const auto record = splitter_.next(input)) {
      on_record(*record);
    }
    const Bytes output = tls_.poll_output();
    send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL);
  }

  [[nodiscard]] int socket() const { return socket_.get(); }
  [[nodiscard]] const Observation& seen() const { return seen_; }

 private:
  void on_record(ByteView record) {
    if (seen_.hello.empty()) {
      seen_.hello = to_bytes(record);
    }
    seen_.sent_clear_alert |= record[0] == static_cast<uint8_t>(tls::ContentType::kAlert);
    const Bytes data = tls_.handle(record);
    seen_.alert = tls_.alert();
    seen_.established = tls_.established();
    if (data.empty() || seen_.answered || seen_.request.size() > kMaxRequest) {
      return;
    }
    append(seen_.request, data);
    const std::string_view text = as_text(seen_.request);
    if (http2_opening(seen_.request)) {
      tls_.write(http2_answer());
    } else if (!text.starts_with(kPreface) && text.find("\r\n\r\n") != std::string_view::npos) {
      tls_.write(as_bytes(http1_answer(answers_++)));
    } else {
      return;
    }
    seen_.answered = true;
  }

  Descriptor socket_;
  StockServer::Connection tls_;
  size_t& answers_;
  tls::RecordSplitter splitter_;
  Observation seen_;
};

std::pair<Descriptor, uint16_t> listen_on_loopback() {
  Descriptor listener(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  auto address = SocketAddress::of(*Endpoint::parse("127.0.0.1:1"));
  address.v4.sin_port = 0;
  socklen_t size = address.size();
  checked(bind(listener.get(), &address.any, size), "listen on loopback");
  checked(listen(listener.get(), kMaxConnections), "listen on loopback");
  checked(getsockname(listener.get(), &address.any, &size), "listen on loopback");
  return {std::move(listener), address.endpoint().port};
}

}  // namespace

std::optional<ByteView> http2_opening(ByteView request) {
  if (!as_text(request).starts_with(kPreface)) {
    return std::nullopt;
  }
  const ByteView frames = request.subspan(kPreface.size());
  for (Reader in(frames); !in.empty();) {
    const size_t start = frames.size() - in.remaining();
    const size_t length = in.u24();
    if (in.u8() == kHeadersFrame) {
      return frames.first(start);
    }
    in.bytes(5 + length);
  }
  return std::nullopt;
}

std::vector<Observation> observe(StockServer& server, std::vector<std::string> command) {
  const auto [listener, port] = listen_on_loopback();
  for (std::string& word : command) {
    absl::StrReplaceAll({{"{url}", fmt::format("https://localhost:{}/", port)}}, &word);
  }
  const Child child(command);
  const Instant deadline = now() + kPatience;
  std::list<Guest> guests;
  size_t answers = 0;
  for (bool busy = true; busy;) {
    if (now() > deadline) {
      throw Error("{} did not exit within {} s", command[0], kPatience.count());
    }
    const bool was_running = child.running();
    std::vector<pollfd> waits{{guests.size() < kMaxConnections ? listener.get() : -1, POLLIN}};
    for (const Guest& guest : guests) {
      waits.push_back({guest.socket(), POLLIN});
    }
    busy = poll(waits.data(), waits.size(), 10) > 0 || was_running;
    for (size_t i = 1; Guest & guest : guests) {
      if (waits[i++].revents != 0) {
        guest.read();
      }
    }
    if (waits[0].revents != 0) {
      const int accepted = accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC);
      guests.emplace_back(server, Descriptor(checked(accepted, "accept a connection")), answers);
    }
  }
  std::vector<Observation> observations;
  for (const Guest& guest : guests) {
    if (!guest.seen().hello.empty()) {
      observations.push_back(guest.seen());
    }
  }
  return observations;
}

}  // namespace refract::io
