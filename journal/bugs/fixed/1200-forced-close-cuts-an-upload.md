# Bug 1200: an `http://` upload that its site accepted at once was cut

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** Stock Node answered 202 and went on storing the body. All 12 uploads were cut, and curl and wget exited with 0.

**Cause.** The proxy told the site `Connection: close`, which the program had not asked for. Node closes as soon as it has answered.

**Fix.** A request with a body keeps the program's own wish. The program is still told to close, and its FIN ends the site's connection.

**Test.** `Forwarder.TellsNoSiteToCloseThatHasAnUploadToRead`.
