# Bug 1126: a page in the tunnel can embed a direct site (open)

**Found** by a model, and first noted in the threat model. The page names an image at a `--direct` site, with a mark for this visitor. Whoever runs or watches that site then has the visitor's real address.

**Cause.** A rule goes by the destination alone. By SOCKS, by `CONNECT` and at the device, the client cannot see which page asked.

**Not fixed.** Only a request by `http://` shows its `Referer`, and a page can hold that back. The untried lead is a second port for direct sites, used by another browser profile.

**Test,** expected to fail: `test_a_page_in_the_tunnel_cannot_embed_a_direct_site`. It sends such a request to the proxy, with no browser.
