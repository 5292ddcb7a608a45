# Bug 6160: on Windows, an opened download or a shortcut goes around the proxy

**Found by** the developer (a model) who mended 5850 and 5851, by reading. No real browser has run on Windows here.

**How it would show.** A download that is opened from the browser's list starts its usual program, unasked. A shortcut from a temporary Chromium profile starts an ordinary Chromium, once that profile is gone.

**Cause.** Windows takes programs and the desktop's folder from the registry, and not from the environment, so the launcher cannot give the browser a desktop of its own. Firefox's list of what it shows itself is fixed, and lacks HTML.

**What is mended there.** A kept profile names the proxy, a new one installs no site, and mail links are asked about or blocked.

**Left to try,** on a real Windows: a forced incognito mode for temporary profiles, which has no shortcuts, and a policy of the user's for Firefox's handlers.

**Test.** None, since the launcher runs only under Wine, with a stand-in for the browser.
