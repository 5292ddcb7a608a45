# Bug 6030: children inherited the library's descriptors

**Found by** a tester (a model), in 0.6.0.

**How it showed.** Every child of an embedding program had the flow log. About one in a thousand had a draft of a note, or a socket.

**Cause.** Files were opened without `O_CLOEXEC`, and sockets were marked only after they had been made.

**Fix.** On Linux the running client's files and sockets are made with the flag. The flow log also goes on after a full disk, which its `ofstream` did not.

**Cost.** One more system call for each accepted connection.

**Test.** `Library.NorDoesTheFlowLog`. The races have no test of their own
