# Bug 1320: by `http://`, curl cut an upload that its site had accepted early

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** With bug 1200's site and 2 MB, or a slow 300 KB, 6 of 6 uploads were cut, and curl exited with 0.

**Cause.** Every answer got `Connection: close`. curl stops sending once such an answer is whole.

**Fix.** The last byte of a 2xx answer waits until the request is whole, or the site closes. It does not if the program may leave its body out, as after an unanswered `Expect`.
A first fix (fd642fba) left the close out instead, and so caused bugs [1620](1620-one-site-answers-for-another.md) and 1622.

**Cost.** A program that reads the whole answer before it ends its upload waits for the site to give up.

**Test.** `Forwarder.EndsNoAnswerWhileAnAcceptedUploadGoesOn`.
