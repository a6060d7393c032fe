# Bug 909: gfal2 took a directory for an empty file

**How it showed.** An independent tester found it. With a token at its limit of requests, about one `stat` in seven called a directory of frames a file. Once, `gfal-copy --recursive` without `--checksum` exited 0 with no frame.

**The cause.** When a `PROPFIND` fails, gfal2 asks with `HEAD`, and takes any 200 for a file. A keeper answered 200 for a directory that exists.

**The fix.** gfal2 and davix get 503 for that `HEAD`. A directory that does not exist still gets its 404 or 410, and other clients still get 200.
They are known by their `User-Agent`, which is a special case. No header of a 200 can tell them that it is a directory, and refusing everybody would have taken away a documented request.

**The test.** `TestGridTools/curl` failed first. The tester's script, with the real gfal2, now holds.

**What failed.** The first try looked only for davix's name, which gfal2 does not send. Its test passed, and the script did not.

**The cost.** None for a client whose `PROPFIND` is answered.
