# The safe browser gets a desktop of its own

Subject: The client and the tunnel

**The problem.** Four bugs (5850 to 5853) had one root. The browser had its own profile, but shared the user's desktop: its default programs, its menu, its list of recent files. A setting for each would have mended those four, and not the fifth.

**The choice.** The launcher points all `XDG_*` folders at one in memory. That holds links to the user's fonts, themes and input methods, and to the system's data without `applications`. Its one program, and the `xdg-*` tools on its `PATH`, are the launcher itself, which shows a warning in the safe browser. What nobody has thought of then finds no program to start, and writes into a folder that is deleted.

| Option | Why not |
|---|---|
| A `handlers.json` that keeps HTML inside Firefox | Firefox's list of types that it shows from a download is fixed, and lacks HTML. Documents and playlists fetch things too |
| Asking by a dialog, and then starting the program | No dialog program is on every desktop. The user can still open the file from a file manager, after the warning |
| A `HOME` of its own | The file dialog would open on an empty home, and files saved there would be lost |
| A desktop folder in memory | The same loss, for files saved to "Desktop". For Chromium it is now a path that cannot be written. Firefox then dropped downloads (bug 6080), so it has the user's own |
| No session bus | Input methods and the keyring of a kept profile need it, and so does Firefox to show the warning in its running window |

**Wrong guesses.** A stand-in for `xdg-email` seemed to be enough for mail links. But Chromium gives links to the desktop's portal, over the bus, where there is one. It asks first for every scheme but `mailto:`, so that one is blocked. Files still go by `xdg-open`.

**Chromium's profile.** A shell has no JSON library, so the launcher appends its members to `Preferences`, and the later of two with one name counts. A proxy and WebRTC's policy do not stop the lookup of a call's server. DNS over HTTPS in its strict mode does, with a server that cannot be reached.

**Not covered.** Windows (bug 6160). "Show in folder" opens the user's file manager. Chromium's file dialog is the portal's, which notes a saved file's name among the recent ones (bug 6260).
