# Bug 5400: users' UDP sockets took the resolver's ports (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** Associations took all of the host's ephemeral ports. Every stream to a name then failed, and `/health` blamed the resolver. Further associations were granted, and carried nothing.

**Cause.** Ports were the one resource of an association that nothing counted.

**Fix.** Each association holds a port from the moment it is granted, and is refused if it can get none. Users have seven eighths of the range, as for TCP, and a tunnel gets no more than it leaves to the others.

**Cost.** With Linux's default range a relay has 24,700 associations, however many addresses it has, since a lookup's port must be free on all of them. Other programs' sockets, and a second relay's on the same host, are not counted.

**Test.** `AssociationTest.OneThatCouldGetNoPortIsRefused*`.
