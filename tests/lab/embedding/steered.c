/* A program that embeds the client, and does what test_library.py says, a line at a time.
 * usage: steered STATE_FOLDER BUNDLE_FILE FINGERPRINT. go/main.go is its twin. */

#define _GNU_SOURCE
#include <malloc.h>
#include <refract.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

/* So that only a protected socket can reach a decoy. */
static bool mark(void* context, int socket) {
  (void)context;
  const int value = 7;
  return setsockopt(socket, SOL_SOCKET, SO_MARK, &value, sizeof value) == 0;
}

static void log_status(void* context, const refract_status* status) {
  (void)context;
  fprintf(stderr, "state %d spent %llu\n", status->state, (unsigned long long)status->spent_today);
}

/* Reads so many bytes into a file, and says what stopped it. */
static const char* save(int stream, size_t wanted, const char* name) {
  FILE* file = fopen(name, "w");
  char buffer[65536];
  ssize_t size = 1;
  while (wanted > 0 &&
         (size = read(stream, buffer, wanted < sizeof buffer ? wanted : sizeof buffer)) > 0) {
    wanted -= fwrite(buffer, 1, size, file);
  }
  fclose(file);
  return size > 0 ? "enough" : size == 0 ? "end" : "error";
}

int main(int argc, char** argv) {
  char* bundle = NULL;
  size_t number = 0;
  if (argc != 4 || getdelim(&bundle, &number, '\0', fopen(argv[2], "r")) < 0) {
    return 2;
  }
  const refract_settings settings = {.size = sizeof settings,
                                     .state_folder = argv[1],
                                     .bundle = bundle,
                                     .publisher = argv[3],
                                     .on_status = log_status,
                                     .protect = mark};
  refract_client* client = NULL;
  int stream = -1;
  char line[1024], word[1024];
  while (fgets(line, sizeof line, stdin) != NULL) {
    refract_error error = {0};
    const char* answer = "ok";
    if (strcmp(line, "start\n") == 0) {
      client = refract_start(&settings, &error);
    } else if (strcmp(line, "stop\n") == 0) {
      refract_stop(client, &error);
    } else if (strcmp(line, "changed\n") == 0) {
      refract_network_changed(client);
    } else if (sscanf(line, "dial %s %zu", word, &number) == 2) {
      stream = refract_dial(client, word, number, &error);
    } else if (sscanf(line, "abandon %s %zu", word, &number) == 2) {
      close(refract_begin_dial(client, word, number, &error));
    } else if (sscanf(line, "send %s", word) == 1) {
      answer = send(stream, word, strlen(word), MSG_NOSIGNAL) < 0 ? "error" : "ok";
    } else if (sscanf(line, "read %zu %s", &number, word) == 2) {
      answer = save(stream, number, word);
    } else if (strcmp(line, "close\n") == 0) {
      close(stream);
    } else if (strcmp(line, "heap\n") == 0) {
      snprintf(word, sizeof word, "%zu", mallinfo2().uordblks + mallinfo2().hblkhd);
      answer = word;
    } else {
      return 2;
    }
    error.code == 0 ? puts(answer) : printf("failed %d\n", error.code);
    fflush(stdout);
  }
  return 0;
}
