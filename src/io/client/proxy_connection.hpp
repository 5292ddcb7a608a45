#pragma once

#include "client/proxy/proxy_handshake.hpp"
#include "io/client/datagram_port.hpp"
#include "io/client/loop.hpp"
#include "io/client/served_socket.hpp"

namespace refract::io {

// A program's connection to the proxy: its request, and then its stream's bytes. How it ends is up
// to tunnel::StreamEnd. One that asks for a UDP association only keeps that open.
class ProxyConnection : public Loop::StreamOwner, public ServedSocket {
 public:
  ProxyConnection(Loop& loop, Socket socket, const std::string& password,
                  std::function<void()> ended);
  void start(device::Entrance entrance) {
    entrance_ = entrance;
    turn();
  }
  // In place of start(), for a connection through the device: it makes no request, and its stream
  // is ready. The endpoints are those of the program's own socket.
  void take_over(client::StreamId stream, const Endpoint& program, const Endpoint& target);

 private:
  void handle_event(client::Event::Kind kind) override;
  [[nodiscard]] size_t unsent_upload() const override;
  void handle_news() override;

  // Does all that can be done now, and waits for more. An exception resets this connection alone.
  void turn();
  void advance();
  void shake_hands();
  void set_request_size(size_t bytes);
  bool open_port();
  void tend_association();
  void await_stream();
  void look_for_early_close();
  bool awaits_answer() { return handshake_.forwarder() != nullptr && !wants_no_answer_; }
  [[nodiscard]] bool has_finished() const;
  void ask_if_there();
  void begin();
  void answer(ByteView bytes);
  void carry();
  void upload();
  void download();
  void forward_http(client::HttpForwarder& http);
  void await_news();
  void refuse(ByteView reply);
  void discard();
  void release(tunnel::Ending ending);
  void end(tunnel::Ending ending);

  Loop& loop_;
  ProgramSocket program_;
  // While there is no stream.
  Instant deadline_;
  size_t request_size_ = 0;
  client::ProxyHandshake handshake_;
  std::function<void()> ended_;
  std::optional<client::StreamId> stream_;
  // Null unless the stream is an association.
  std::shared_ptr<DatagramPort> port_;
  Descriptors::Permit ports_permit_;
  tunnel::StreamEnd end_;
  // How much of the next bytes for the program ask_if_there() has sent already.
  size_t sent_ahead_ = 0;
  // When its request arrived, and whether it closed right behind that.
  Instant requested_{};
  bool wants_no_answer_ = false;
  // The stream is open, but until then the program may turn out to have gone.
  std::optional<Instant> doubted_until_;
  // When CONNECT was answered, for as long as the stream's bytes must wait behind that.
  std::optional<Instant> replied_;
  // The end of a redirection waits until then for more of the upload.
  Instant upload_due_ = kNever;
  device::Entrance entrance_ = device::Entrance::kMain;
  bool ready_ = false;
  bool refused_ = false;
  bool malformed_ = false;
};

}  // namespace refract::io
