/* Loads a page through librefract, and prints the site's answer.
 *
 *   cc fetch.c $(pkg-config --cflags --libs refract) -o fetch
 *   ./fetch STATE_FOLDER BUNDLE_FILE FINGERPRINT HOST PORT PATH
 *
 * It speaks plain HTTP, to stay short. A real program hands the socket to its TLS library. */

#include <refract.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static void show_status(void* context, const refract_status* status) {
  (void)context;
  fprintf(stderr, "%s; %.1f MB today\n", status->description, (double)status->spent_today / 1e6);
}

static char* read_text(const char* name) {
  char* text = NULL;
  size_t room = 0;
  FILE* file = fopen(name, "r");
  if (file == NULL || getdelim(&text, &room, '\0', file) < 0) {
    fprintf(stderr, "fetch: %s is empty, or cannot be read\n", name);
    exit(1);
  }
  fclose(file);
  return text;
}

static bool fetch(refract_client* client, const char* host, uint16_t port, const char* path) {
  char buffer[16384];
  const int length =
      snprintf(buffer, sizeof buffer, "GET %s HTTP/1.0\r\nHost: %s\r\n\r\n", path, host);
  if (length >= (int)sizeof buffer) {
    fprintf(stderr, "fetch: the path is too long\n");
    return false;
  }
  refract_error error;
  const int stream = refract_dial(client, host, port, &error);
  if (stream < 0) {
    fprintf(stderr, "fetch: %s\n", error.message);
    return false;
  }
  ssize_t size = send(stream, buffer, length, MSG_NOSIGNAL);
  while (size > 0 && (size = read(stream, buffer, sizeof buffer)) > 0) {
    fwrite(buffer, 1, size, stdout);
  }
  /* A cut is an error, so a clean end says that the answer is whole. */
  if (size < 0) {
    perror("fetch");
  }
  close(stream);
  return size == 0;
}

int main(int argc, char** argv) {
  const long port = argc == 7 ? strtol(argv[5], NULL, 10) : 0;
  if (port < 1 || port > UINT16_MAX) {
    fprintf(stderr, "usage: fetch STATE_FOLDER BUNDLE_FILE FINGERPRINT HOST PORT PATH\n");
    return 2;
  }
  char* bundle = read_text(argv[2]);
  const refract_settings settings = {
      .size = sizeof settings,
      .state_folder = argv[1],
      .bundle = bundle,
      .publisher = argv[3],
      .on_status = show_status,
  };
  refract_error error;
  refract_client* client = refract_start(&settings, &error);
  free(bundle);
  if (client == NULL) {
    fprintf(stderr, "fetch: %s\n", error.message);
    return 1;
  }
  const bool is_whole = fetch(client, argv[4], port, argv[6]);
  refract_stop(client, NULL);
  return is_whole ? 0 : 1;
}
