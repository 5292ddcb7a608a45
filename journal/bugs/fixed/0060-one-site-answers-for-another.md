# Bug 60: through the `http://` proxy, one site could answer for another

**Found by** a reviewer (a model) that read the code against the RFCs, and showed it with curl.

**How it showed.** A site with `X-Odd : 1` in its head had its second answer printed as the next site's page. With `curl --http2` it also got that site's cookie and the proxy's password.

**Cause.** A head that the parser refused went on as it came, without `Connection: close`, and nothing followed the body's end. After any offer to upgrade, all of the program's bytes went to the site.

**Fix.** The forwarder follows both messages to their ends, and passes nothing beyond either. The program gets its FIN after the answer. A head that cannot be read becomes a 502, and a space
before a colon is removed.

Holding the program's bytes until a 101, as first proposed, is not enough: a hostile site just says 101. So bytes that came early are never passed, and only WebSocket is offered onward. After h2c a
program would send every site's requests down that connection. Interim answers pass only if the request has `Expect`, since a program that took a 103 as final would read the real answer as the next site's.

**Cost.** Answers that are not HTTP/1, such as `ICY 200 OK`, and those with both a length and chunks, now fail with a 502. Upgrades other than WebSocket need CONNECT or SOCKS.

**Test.** `tests/client/http_forwarder_test.cpp`, and `test_a_site_that_stays_open_gets_one_request_and_gives_one_answer`.
