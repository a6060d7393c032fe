# Bug 5006: the drill's detector sent a frame on a connection that it was closing

**How it showed.** One PUT of 43,200 to a healthy buffer ended with `http: persistConn.readLoop exiting`, on busy cores. The buffer logged nothing.

**Cause.** The detector's own side closed it. When an answer comes, net/http waits 50 ms for the goroutine that wrote the request to report. If that is later, it hands over the answer and then closes the connection.
The detector checked `ClientConn.Err` between those two steps, found nothing wrong, and began its next frame there. Like the real detector that it stands for, it repeats no request.
[Bug 3781](bug-3781-first-frames-close-each-others-connections.md) had the same words, so its first sighting may have been this.

**Mend.** It also asks `ClientConn.Available`, which is decided before the answer is handed over.

**The senders** are not affected. An `http.Transport` never puts such a connection back in its pool, and all four repeat a frame after any broken connection.

**Test.** `TestNoFrameIsSentOnAConnectionThatIsBeingClosed` delays both steps. Without the mend its second frame fails with the same words.
