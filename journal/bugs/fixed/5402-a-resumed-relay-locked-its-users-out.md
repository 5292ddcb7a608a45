# Bug 5402: after a drain or a short outage, a relay locked its own users out (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** Six users kept a chat open on a relay with eight places. After a drain of 5 s, or 12 s with no uplink, four of them could open no stream for as long as their chats lasted.

**Cause.** A tunnel whose client was sent away takes no new stream, but kept its place. So each user needed two.

**Fix.** Such a tunnel leaves its place free, however its client was told. It keeps its spare flow, and still counts toward the limit of three tunnels for each place, which bounds memory. To take a go-away back would have needed a new message.

**Test.** `SessionTest.AUserWhoWasSentAwayFindsAPlaceThoughItsChatGoesOn`.
