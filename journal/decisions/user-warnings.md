# Which of the user's warnings became defaults

Subject: The client and the tunnel

A review (by a model) listed the places where the guides warn the user instead of doing the right thing. [The operator's](operator-warnings.md) have an entry of their own.
"Not tried" means that the warning stays for lack of a try, and that we know no reason why it must.

| The guide said | Outcome |
|---|---|
| At high risk, use `--most-busy 0.3` or `--spacing` | Stay options. Among visitors who open connections in bursts, as browsers do, [they hid nothing](second-tests.md), and pages were slower. |
| The default persona scores 83%, and libcurl 68% | Gone. Both are now measured alike, and [the default was mended](chromium-tells.md). |
| A proxy setting alone is not enough, and Windows has no launcher | Gone. `refract-browser` is shipped for Windows too, and the local page starts it. |
| Use `socks5h://`, not `socks5://` | Stays. The program has asked the censor's resolver before the client hears of it, so a warning would come after the leak. Tor and games send addresses rightly. The whole-device mode is the cure. |
| A pasted bundle stays in the shell's history | Gone for most users, who paste it into the local page. The argument stays, since released scripts pass it. |
| A phone's password and sites cross the network unencrypted | Stays for the shared proxy, since phones' proxy settings have no TLS. An app can [embed the client](embedded-client.md), with no listener. |
| Any local program can use the proxy | Stays, as [bug 1474](../bugs/open/1474-local-programs-can-use-the-proxy.md). Admitting one account only would break the documented set-ups in which Tor or apt runs under another. |
| An upload can cost hundreds of megabytes; `--daily-cap` is off | Stays. No cap suits both a metered phone and a desktop, and one that is reached cuts streams. Pausing an upload would make its server give up. The local page shows what was spent. Asking for a cap at first use was not tried. |
| `--idle-budget 5000` ends waiting messages | Mostly gone. A chat now costs about a third of the default budget on surveyed sites. |
| With Tor, name an `OutboundBindAddress` of each family; add an AppArmor line | Stay. The first is Tor's own rule, and the second widens another package's confinement, which the machine's owner should choose. |
| On Windows a paused program can lose the last bytes | Stays, as a stated limit (bug 825). |
| Do not run the whole-device mode over SSH; a mistyped path cuts the network | Stay. `up` blocks before it checks anything, so that a failed start never leaves programs in the clear. `sudo` and `tmux` hide a remote session, so a guard that reads the environment would miss the usual cases. One that looks for `sshd`'s sockets was not tried. |
| Open your firewall to `refract0`; do not save `nft list ruleset` | Stay. The firewall is the user's, and nftables lets no table accept what another drops. A test of the path at `up` was not tried. |
| Close browsers before `down`; restart afterwards | Stays. A program may connect at any time after `down`, so a list of those that are connected would promise too much. |
| Never use one browser profile for both proxies; name only machines that you trust | Stays. The launcher's default profile is kept in memory, so only `--keep-profile` can mix them. A stored profile for each port was not tried. |
