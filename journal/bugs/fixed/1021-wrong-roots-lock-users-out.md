# Bug 1021: one wrong `roots` file locked every connected user out

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** `refractctl set station roots` took a file without the decoys' root. Clients said `intercepted` from then on, also once it was put right, and after a restart with their own bundle.

**Cause.** A bundle from a relay replaced the client's roots unseen, and was stored. With them no flow could bring the next.

**Fix.** The client keeps each decoy's last chain. It refuses a bundle whose roots prove none of those, and says so.

To keep the old roots beside the new would have been simpler, but an operator could then never withdraw one.

**Cost.** Such a bundle's opt-outs reach that client only with the next. A new user who is given it still gets no service.

**Test.** `RefreshTest.OneWhoseRootsProveNoDecoyIsRefused`.
