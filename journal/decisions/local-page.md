# The client's page: hidden on loopback, and no handler for links

Subject: The client and the tunnel

Getting in took seven steps, four in a terminal, all in English. A page in the user's own browser needs no toolkit, builds on every system, and lays out Persian. But a server on loopback can be found by any web page, and that marks a user.
Only the chosen options were built, so the others have reasons and no numbers.

## Against web pages

| Option | Verdict |
|---|---|
| A fixed port, and silence towards strangers | An open port and a closed one differ in time |
| A random port | A page can try all 28,000 |
| **A random address of 127.0.0.0/8 too** | 4 × 10¹¹ pairs. A stranger who hits it is reset, as by a closed port |

In Chromium, a page that is given the whole address sees the same from `fetch`, a script, a style sheet and a frame as it does for a closed port. It could still time that one address.
The proxy has to stay on 127.0.0.1, where the browsers' settings name it, so it only takes a random port.

## The handler of links

A page sent a frame to `refract://x` and watched its own focus, under Xvfb, with and without a desktop entry for the scheme:

| | No handler | Handler |
|---|---|---|
| Firefox 153 | keeps the focus | **loses it** |
| Chromium 156 | loses it | loses it |

So one line of script finds the program in Firefox, with no click. The handler was dropped, and a link is pasted.

## Against other accounts

The address reaches the browser on a command line, which every account on Linux can read. A private file that redirects would avoid that, but confined browsers cannot read one, and an editor may open it.
So the kernel is asked whose socket it is, as the proxy does for UDP. If it does not say, the request is refused: a stranger could otherwise close the socket before the question.

## Trying it as its users would

A model went through it in Chromium, in four languages, at widths of 320, 360 and 1,024, light and dark. Each of the client's states was laid out in each language; those that need a crowd or a censor were fed to the page.

| Tried | Before | Now |
|---|---|---|
| Paste 300,000 short lines | The tab froze for over two minutes | The field shows only the start of a long text |
| A bundle that came as a file | No way to open it | A button, or a drop. A picture is told apart |
| Connect or disconnect by keyboard | The focus was lost | It moves to the next button |
| The program hangs | The last state stayed | "The program does not answer" after 5 s |
| Connect with a stored invitation that has expired | An error in English | The user's language |
| A full station | Advice about dates and tools | It names that cause too |
| No network; a cut, altered or expired link | Right | |

At a full station, a new user with one heavy decoy made ten tries in 8 s. The page still said "No way through" over 100 s after there was room. The cause seems to be that further tries wait for the idle budget; that was left.

## The rest

- The page is one more user of the library, by its C interface. The server is 150 lines on Asio and the client's HTTP parser, since the station's HTTP library is not built for other systems and cannot reset a request.
- A change of publisher puts the old bundle back if the client then fails to start.
- Erasing deletes the client's files by name, since `--state` may name a folder of the user's own.
- Asio closes a socket gracefully when it is destroyed, whatever its linger. A test saw the FIN.
