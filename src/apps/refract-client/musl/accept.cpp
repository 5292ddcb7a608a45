#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

// Android kills a program that makes the system call accept, as Asio would through musl.
extern "C" int accept(int listener, sockaddr* peer, socklen_t* size) {
  return static_cast<int>(syscall(SYS_accept4, listener, peer, size, 0));
}
