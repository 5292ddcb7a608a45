# Chromium's tells: window updates, the Finished, and waits

Subject: The classifier

## Window updates

Chromium's `SpdySession::IncreaseRecvWindowSize` and `SpdyStream::IncreaseRecvWindowSize` send a frame when bytes are read 5 s or more after the last one, or when over half of the window is owed.
A stream that has closed sends none. The client now applies that rule as records arrive.
