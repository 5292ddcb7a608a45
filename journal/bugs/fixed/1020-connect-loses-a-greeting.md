# Bug 1020: by CONNECT, Java and Python lost a server's first bytes

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** With a server that speaks first, Java lost its greeting in 4 of 40 connections and Python in 8, and the end was clean. Through an ordinary proxy neither lost any.

**Cause.** Both read the reply through a buffer, and drop what else is in it. An ordinary proxy leaves a round trip between the reply and the greeting. Here they often came in one record.

**Fix.** The stream's bytes wait until the program has read the reply, or has written, for at most 5 s. Where its reading cannot be seen they wait 200 ms.

**Cost.** On Windows, and for another machine, such a greeting comes up to 200 ms later.

**Test.** `test_a_greeting_waits_until_the_reply_to_connect_has_been_read`.
