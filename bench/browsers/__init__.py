"""Real browsers on a corpus of pages: through the proxy, through Shadowsocks, and directly."""
