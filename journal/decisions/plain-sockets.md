# A WebSocket is listed only after a trial

Subject: Cover

**Problem.** A socket that stays plain sends [only Pongs](long-connections.md#playing-a-socket). It was listed because RFC 6455 allows those and the owner had consented.
Neither says what the site's program does with such a socket: [bug 3681](../bugs/fixed/3681-a-plain-socket-is-no-real-visit.md).

| Option | Verdict |
|---|---|
| Refuse a recording in which the server answers a message | Not built. It misses a login with no answer, and refuses two sides that stream and only seem to answer each other. |
| Let the owner name harmless messages | Not built. A login's answer still could not be drawn from a public profile. |
| Play plain sockets against the site, and compare with the script | Chosen. |
| Then refuse the whole site | No. Its pages are as sound as those of a site whose sockets the survey blocks. |

The first socket goes alone and ends at its first fault, so a program that counts failed logins sees one. The note `# probed` gained the words ` with sockets`, which older programs pass over.

| Real site | Trial |
|---|---|
| `desktop`, and the held-out `chat` | Both lost their sockets at the first one: "the site answers its visitors' messages". With the rest of `profile probe` that took 9 and 7 s |
| A ticker written for this check, behind nginx and surveyed with Chromium | Its 26 sockets were kept |

**So the bed of long connections has no socket left.** Sockets under relay crashes are checked only in the simulator, and the classifier has scored none.

## The same rule for uploads

The promise check then found that a plain upload hung: [bug 3860](../bugs/fixed/3860-a-plain-upload-was-no-form.md). Calling its body `application/octet-stream` would have had Droopy keep each in a temporary file, by a reading of its source, so the body became a form.
No trial is made of uploads. A plain one is answered with the site's error page, which is not the recorded answer: [bug 3861](../bugs/open/3861-a-plain-upload-gets-an-error-page.md).
