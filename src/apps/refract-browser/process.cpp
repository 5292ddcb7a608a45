#include "apps/refract-browser/process.hpp"

#include <windows.h>

namespace refract {
namespace {

HANDLE job = nullptr;

// Windows ends this process when this returns, or after 5 s, and its profile is yet to be deleted.
BOOL WINAPI end_browser(DWORD /*event*/) {
  TerminateJobObject(job, 1);
  Sleep(INFINITE);
  return TRUE;
}

// As CommandLineToArgvW() reads it: backslashes are doubled only before a quotation mark.
std::string quoted(std::string_view word) {
  std::string text = "\"";
  size_t backslashes = 0;
  for (const char letter : word) {
    text.append(letter == '"' ? backslashes + 1 : 0, '\\');
    backslashes = letter == '\\' ? backslashes + 1 : 0;
    text += letter;
  }
  return text.append(backslashes, '\\') + '"';
}

bool has_processes() {
  JOBOBJECT_BASIC_ACCOUNTING_INFORMATION counts{};
  QueryInformationJobObject(job, JobObjectBasicAccountingInformation, &counts, sizeof counts,
                            nullptr);
  return counts.ActiveProcesses > 0;
}

}  // namespace

std::optional<io::Path> installed_program(const std::string& name) {
  const std::string key = R"(Software\Microsoft\Windows\CurrentVersion\App Paths\)" + name;
  for (HKEY root : {HKEY_CURRENT_USER, HKEY_LOCAL_MACHINE}) {
    std::string path(4096, '\0');
    DWORD size = path.size();
    if (RegGetValueA(root, key.c_str(), nullptr, RRF_RT_REG_SZ, nullptr, path.data(), &size) == 0) {
      std::erase(path, '"');
      if (std::error_code ignored; exists(io::Path(path.c_str()), ignored)) {
        return path.c_str();
      }
    }
  }
  return std::nullopt;
}

void run_to_the_end(const io::Path& program, const std::vector<std::string>& arguments) {
  std::string line = quoted(std::string_view(program.string()));
  for (const std::string_view word : arguments) {
    line += ' ' + quoted(word);
  }
  job = CreateJobObjectA(nullptr, nullptr);
  JOBOBJECT_EXTENDED_LIMIT_INFORMATION limits{
      .BasicLimitInformation = {.LimitFlags = JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE}};
  SetInformationJobObject(job, JobObjectExtendedLimitInformation, &limits, sizeof limits);
  STARTUPINFOA start{.cb = sizeof start};
  PROCESS_INFORMATION process{};
  if (!CreateProcessA(program.string().c_str(), line.data(), nullptr, nullptr, FALSE,
                      CREATE_SUSPENDED, nullptr, nullptr, &start, &process) ||
      !AssignProcessToJobObject(job, process.hProcess)) {
    const std::string cause = std::system_category().message(GetLastError());
    TerminateProcess(process.hProcess, 1);
    throw Error("cannot start {}: {}", program.string(), cause);
  }
  SetConsoleCtrlHandler(end_browser, TRUE);
  ResumeThread(process.hThread);
  CloseHandle(process.hThread);
  CloseHandle(process.hProcess);
  // Windows does not promise to deliver a job's notice that it is empty.
  constexpr DWORD kLookMilliseconds = 200;
  HANDLE erasing = CreateEventA(nullptr, TRUE, FALSE, kErasingEvent);
  while (has_processes()) {
    if (WaitForSingleObject(erasing, kLookMilliseconds) == WAIT_OBJECT_0) {
      TerminateJobObject(job, 1);
    }
  }
  CloseHandle(erasing);
}

}  // namespace refract
