// Names and the environment are UTF-8 here too, since the program's manifest asks for that.

#include "io/system/files.hpp"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <io.h>
#include <share.h>
#include <sys/stat.h>
#include <windows.h>
// After windows.h.
#include <wincrypt.h>

#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract::io::os {
namespace {

int create(const Path& path, int flags) {
  return _wsopen(path.c_str(), O_WRONLY | O_CREAT | O_BINARY | O_NOINHERIT | flags, SH_DENYRW,
                 S_IREAD | S_IWRITE);
}

}  // namespace

int open_to_read(const Path& path) {
  return _wopen(path.c_str(), O_RDONLY | O_BINARY | O_NOINHERIT);
}

int open_to_overwrite(const Path& path) {
  return _wopen(path.c_str(), O_WRONLY | O_BINARY | O_NOINHERIT);
}

int open_to_append(const Path& path) {
  return _wopen(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NOINHERIT, S_IREAD | S_IWRITE);
}

int create_unique(std::string& name) {
  ByteArray<3> suffix;
  system_random().fill(suffix);
  name.replace(name.size() - 2 * suffix.size(), std::string::npos, to_hex(suffix));
  return create(name, O_EXCL);
}

// A file takes its folder's access list, and a user's own folders are private.
bool seal(int file, bool /*is_private*/) { return _commit(file) == 0; }

bool rename_over(const Path& from, const Path& to) {
  if (MoveFileExW(from.c_str(), to.c_str(), MOVEFILE_REPLACE_EXISTING | MOVEFILE_WRITE_THROUGH)) {
    return true;
  }
  errno = std::system_category().default_error_condition(GetLastError()).value();
  return false;
}

// rename_over() has waited for the disk.
bool sync_folder(const Path& /*folder*/) { return true; }

int lock_folder(const Path& folder) {
  const int lock = create(folder / "lock", O_TEMPORARY);
  if (lock < 0 && _doserrno == ERROR_SHARING_VIOLATION) {
    errno = EWOULDBLOCK;
  }
  return lock;
}

void unlock_folder(int lock) { _close(lock); }

std::optional<Path> state_home() {
  const wchar_t* local = _wgetenv(L"LOCALAPPDATA");
  return local != nullptr && *local != L'\0' ? std::optional<Path>(local) : std::nullopt;
}

Path program_folder() {
  constexpr DWORD kLongestPath = 32768;
  std::wstring name(kLongestPath, L'\0');
  name.resize(GetModuleFileNameW(nullptr, name.data(), kLongestPath));
  return Path(name).parent_path();
}

std::string root_certificates() {
  constexpr size_t kLine = 64;
  HCERTSTORE store = CertOpenSystemStoreW(0, L"ROOT");
  if (store == nullptr) {
    throw Error("cannot open Windows' store of root certificates");
  }
  std::string pem;
  for (PCCERT_CONTEXT root = nullptr; (root = CertEnumCertificatesInStore(store, root));) {
    const std::string text = absl::Base64Escape(
        {reinterpret_cast<const char*>(root->pbCertEncoded), root->cbCertEncoded});
    pem += "-----BEGIN CERTIFICATE-----\n";
    for (size_t at = 0; at < text.size(); at += kLine) {
      pem += text.substr(at, kLine) + '\n';
    }
    pem += "-----END CERTIFICATE-----\n";
  }
  CertCloseStore(store, 0);
  return pem;
}

}  // namespace refract::io::os
