# Bug 897: the Go client left a buffer that was relaying its frame

**How it showed.** An independent tester found it. `TestBufferAnswersWhileItsDiskHangs` failed in 3 of 67 sends beside 200 to 350 runnable threads.

**Cause.** A buffer takes seven or eight seconds to give up a disk that hangs, and the sites then have ten to take the frame. It sent no byte in all that time, and a client leaves a node after twelve.
So the relay really had about four seconds. No frame was acknowledged wrongly, and a sender with its usual patience sent the frame again.

**Fix.** While it waits for the sites, the buffer sends the status 102 each second, as a store does for a slow upload. The Go client already took that for progress.
Only that wait is covered, and it has a limit of its own, so a buffer that is stuck elsewhere is still left after twelve seconds. No limit was changed.
The sender asks for it with `?progress=true`, since some HTTP clients take a 102 for the answer. An older buffer ignores the parameter.

**Test.** `TestARelayingBufferSaysThatItIsWorking` failed before the fix. We also hung a buffer's disk, and kept all stores away for the first 12.5 s of a send.
Before the fix the client left after 12.1 s. After it, the frame was taken after 14.2 s.

**Cost.** The protocol has one more parameter.

**What remains.** Only the Go client, and so the command, asks for this. The C++ sender still leaves after twelve seconds, and sends the frame again.
A buffer that is so starved that it needs eleven seconds to give up its disk is still left, and one whose sites need over ten still answers 500. The 67 sends were not repeated.
