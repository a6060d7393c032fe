# Bugs 946, 947, 961, 962 and 963: grid tools as their users have them

**The problem.** The tests used curl, davix and gfal2 on small, quick reads. Five ordinary things failed. `TestGridToolsAsTheirUsersHaveThem` showed each before its mend,
with ROOT 6.40 and Debian's gfal2 and xrdcp.

| Bug | Before | Cause |
|---|---|---|
| 946 | ROOT drew a mean of 0.861 for uniform numbers, and exited 0 | davix wants `Content-Range` to be a part's last header. `mime/multipart` sorts them, so `Content-Type` was |
| 947 | `gfal-sum URL MD5` printed our checksum | davix takes an ETag of 32 hexadecimal digits for an MD5 |
| 961 | With a grid proxy, the handshake failed | Any certificate had to be a node's |
| 962 | xrdcp stopped at 22 MB of 50 | It asks for every piece at the redirect's address, whose ticket lasted a minute |
| 963 | `gfal-copy` stopped at the second bundle | The first went at full speed, and the next request got 429 |

## One way to serve bytes

`wire.Content` now serves frames, outputs, files and bundles. `http.ServeContent` has no way to order a part's headers. Rewriting its output would have meant searching users' bytes for a boundary.
So ranges are ours, and preconditions are still judged by net/http. That also mended the three odd forms of `Range` of bug 970, and bug 874: overlapping ranges get 206.
net/http refuses those as an attack, but here every byte counts against its reader's limit. Its extra goroutine went too, and with it two locks in the store.

## A proxy

One option was to ignore whatever our authority had not signed. Then `PeerOf`, which only reads a subject, would have had to verify it again at every request, or trust a forgery.
Instead the handshake verifies exactly what `PeerOf` would take for a node's, and ignores the rest. A subject with one OU and one L is not enough for that, since some grid authorities issue such: the OU must be a role.

## Tickets

A longer life would fail at some other speed, and leave every leaked address open for longer. A store now remembers which tickets are in use, and each lapses a minute after its last request ends.
I expected ROOT to fail when its user thinks for over a minute between opening a file and drawing. It does not, and the test keeps that case.

## Pacing

An answer now waits for its reader's limit as it is written, in steps of at most two seconds' worth. What ranges cost the disk is counted along with those steps, since all of it at once would look like a stall.
A request waits for its turn too, unless that is over 5 s away. At the default limit it never is: an identity's 1,512 places are 1.5 s of requests.
Three tests demanded a 429 for a reader who asks for one thing at a time. They now demand that it gets no more than its limit, and a parallel flood must still get 429.

## The archive's copy

`gfal-copy` cannot skip what is there. Without `--abort-on-failure` it goes on, but exits 0 after real failures too (bug 817), and never mends half a file. With `--force` it can be repeated, and copies everything again.
The document now has that, and `examples/archive/copy-missing` compares checksums and copies only the rest.
