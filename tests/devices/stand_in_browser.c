/* For check_windows_browser.py. As a browser that restarts itself, it starts a copy and ends. That
 * copy writes its proxy and its arguments to the file `seen`, and lasts until that is deleted. */

#include <stdio.h>
#include <stdlib.h>
#include <windows.h>

int main(int argc, char** argv) {
  if (getenv("IS_RESTARTED") == NULL) {
    SetEnvironmentVariableA("IS_RESTARTED", "1");
    STARTUPINFOW start = {.cb = sizeof start};
    PROCESS_INFORMATION process;
    return !CreateProcessW(NULL, GetCommandLineW(), NULL, NULL, FALSE, 0, NULL, NULL, &start,
                           &process);
  }
  FILE* file = fopen("seen.part", "wb");
  fprintf(file, "%s\n", getenv("all_proxy"));
  for (int index = 1; index < argc; ++index) {
    fprintf(file, "%s\n", argv[index]);
  }
  fclose(file);
  MoveFileA("seen.part", "seen");
  while (GetFileAttributesA("seen") != INVALID_FILE_ATTRIBUTES) {
    Sleep(50);
  }
  return 0;
}
