# Bug 883: a silent name server stopped the C++ sender

An independent tester found it in the mend of [bug 706](bug-706-a-revoked-buffers-key.md), before that was in any release.

**How it showed.** A site was dark, and so were the name servers for its keeper's name. Of 300 frames, the C++ sender called 105 durable, and then about four in every 30 s. The buffer was sound.

**Cause.** Every five seconds, a sending thread asked the keepers anew whether the buffer's key is revoked, and waited for the last questions to end. Those have a limit of 3 s, but libcurl waits beyond it for a name's look-up. Each thread was caught in turn.

**Fix.** A keeper is not asked again while its last question is unfinished, so no sending thread waits for one. The Go and Python senders never did.

**Test.** `test_a_keeper_whose_name_is_looked_up_for_ever_stops_no_frame` failed first. The tester's script, with real silent name servers, now has 300 frames of 300 durable, the slowest after 0.9 s.

**Cost.** A sender's destructor still waits for such a look-up to end, which takes 30 s with three silent name servers. Its frames have their outcomes by then.
