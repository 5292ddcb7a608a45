#include "apps/refract-client/page/desktop.hpp"

#include <windows.h>
// After windows.h.
#include <shellapi.h>

#include <thread>

#include "apps/refract-browser/process.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract::page {

// A service has a window station that nobody sees.
bool has_desktop() {
  USEROBJECTFLAGS station{};
  GetUserObjectInformationW(GetProcessWindowStation(), UOI_FLAGS, &station, sizeof station,
                            nullptr);
  return (station.dwFlags & WSF_VISIBLE) != 0;
}

void show_in_browser(const std::string& url) {
  ShellExecuteA(nullptr, "open", url.c_str(), nullptr, nullptr, SW_SHOWNORMAL);
}

void start_safe_browser(uint16_t proxy_port, std::function<void()> failed) {
  const io::Path launcher = io::os::program_folder() / "refract-browser.exe";
  std::wstring line = L"refract-browser --port " + std::to_wstring(proxy_port);
  STARTUPINFOW startup{.cb = sizeof startup};
  PROCESS_INFORMATION made{};
  if (!CreateProcessW(launcher.c_str(), line.data(), nullptr, nullptr, FALSE, DETACHED_PROCESS,
                      nullptr, nullptr, &startup, &made)) {
    failed();
    return;
  }
  CloseHandle(made.hThread);
  std::thread([process = made.hProcess, failed = std::move(failed)] {
    DWORD status = 0;
    WaitForSingleObject(process, INFINITE);
    GetExitCodeProcess(process, &status);
    CloseHandle(process);
    if (status != 0) {
      failed();
    }
  }).detach();
}

void erase_safe_browsers() {
  const auto home = io::os::state_home();
  if (!home) {
    return;
  }
  // Windows deletes no file that a browser has open.
  const io::Path folder = *home / "refract-browser";
  HANDLE erasing = CreateEventA(nullptr, TRUE, FALSE, kErasingEvent);
  SetEvent(erasing);
  std::error_code error;
  const Instant deadline = io::now() + 30s;
  while (remove_all(folder, error), error && io::now() < deadline) {
    std::this_thread::sleep_for(100ms);
  }
  CloseHandle(erasing);
  if (error) {
    throw Error("cannot delete {}: {}. Close the safe browser, and erase again", folder.string(),
                error.message());
  }
}

// Here no other account can read a command line or the state folder, so the secret is enough.
bool is_own_account(const Endpoint& /*local*/, const Endpoint& /*remote*/) { return true; }

}  // namespace refract::page
