# Bug 954: what a library printed before `serve` became part of the output

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**Cause.** `serve` and `Serve` took standard output over only when they were called. A child or a copied descriptor from before could even write there later.

**Mend.** The worker makes a named pipe for each process, and names it after the inode of that process's standard output. The libraries open it, announce that on standard output, and answer through it.
The name matters: in `reco | gzip` standard output is another pipe, so the library finds none and writes to the wrapper, as it must.
A resident program's first lines are passed over if the announcement comes before it has read its frame.

**Only reasoned about.** An inherited descriptor is closed by wrappers such as Python's `subprocess`. A file would put every output on the scratch disk. A marker within standard output does not keep later writers out.

**Tests.** `TestOnlyWhatTheFunctionReturnsIsTheOutput`, `TestAWrapperMayStillFilterWhatTheFunctionReturns`, and `TestABannerIsNotTheOutputOfAFunctionThatNeverReturned`.
The last is a relative, and was seen to fail first: with a banner the output was not empty, so an exit in mid-function passed for a wrapper's fallback.

**Cost.** What a wrapper prints before such a program, as a header, is no longer output. At first its trailers were dropped too, which a tester caught (bug 1083). A second announcement now tells those from a library's prints. A resident program that prints nonsense and never reads its frame now fails at its time limit, and not at once.

**Left.** Behind a wrapper that reads or redirects standard output, and in a container that cannot see scratch, earlier prints still go with the output.
