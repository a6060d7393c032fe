# Bug 209: commands and clients passed incomplete outputs as whole

**How it showed.** An independent review had `get --pass --dir`, `results --follow` and fsspec succeed in silence on a result that `wait` refused. `get` left replaced outputs out and exited 0.
`wait` counted no lost frames in a pass with groups.

**Cause.** Each reader had its own test, and only `wait`, `verify` and `last:` looked at a result's `redo`. fsspec kept a listing for as long as the count of results stayed the same.

**Fix.** The keeper decides (bug 205), and `client.Whole` and `Result.Check` act on it; Python's `_check_whole` does the same. `wait` and the followers ask it. `get` and `Client.get` fetch replacements.
A follower fails if a result was replaced after it was given. The manifest has the state `incomplete`, and the columns `replaced_in` and `redo`. fsspec warns when such an output is read, and lists again
when the run, the chain or a redo has changed. A pass with groups, a span or an input counts the lost frames that it selects.

**Tests.** `TestEveryReaderAsksWhetherAPassIsWhole`, `TestDestroyedOutputsAreMadeAgainUnasked`, and `test_an_incomplete_result_does_not_pass_for_whole`.

**Cost.** One more request for each output that is read by name. A follower of a pass with groups, a span, an input or a distrusted worker lists it once more at the end. The manifest has two more columns.
While no keeper can confirm it, the output of such a pass is given only after the client's patience, with exit 3 or a warning.

**Left as it was.** A path always gives the same bytes. So plain HTTP and WebDAV serve an incomplete output without a word; its result says so.
A site that is cut off serves the output of one frame by name, though it cannot know whether its worker has been distrusted since.

An independent review read each reader for a way to exit 0 on a result that awaits a redo, and found only those named above, and `export`, which marks the row.

**Those two were mended later.** `export` and `file get` still write what they have, and then exit 3. Python's `manifest` warns. `TestEveryReaderAsksWhetherAPassIsWhole` demands it. `file get` of an output takes one more request.

**Why plain HTTP at first stayed.** The public interface promises the committed bytes at an output's path, whatever has happened since, and `verify`, provenance and checks from outside rely on that. Any status but 200 would break it, and `curl` and the WebDAV tools
heed nothing but the status. A 409 unless the request accepts doubt was weighed again, but lab/verification demands those bytes of an incomplete result by the very same request.
`get --local` now asks its site for the result too, and exits 3 (`TestASitesOwnCopyOfAnIncompleteOutputDoesNotPassForWhole`).

**An independent tester** reran the four scripts, which pass. `file get` of a whole output still exits 0.

**Plain HTTP now gets 409.** We were wrong about lab/verification: it sends `Butterfly-Accept-Doubt` with every request, as the clients do. So a GET or HEAD of an incomplete output without that header is refused, with the cure.
The output stays in WebDAV's listing, so that a recursive copy fails, and does not come out short. Three more cases of `TestASitesOwnCopyOfAnIncompleteOutputDoesNotPassForWhole` failed first. It costs each such request the judging of one result.
The real curl, wget, davix-get, gfal-copy and xrdcp each fetched a calibration, and each failed once it was incomplete. gfal-copy says "No such file". A recursive copy of a run goes on failing after the redo, since the first output stays incomplete.
lab/upgrade reads an incomplete output of its fixture, so it now sends the header for outputs, and demands the same bytes as before.

**An exception was tried, and taken out.** Four outside checks of bug 205, written against the last release, make a calibration incomplete and then count what it holds, by a plain GET with no header. That is the very request of this bug, so no rule can both refuse it and keep them.
c64be50 went on serving chains to any program whose `User-Agent` was not that of a known tool. That fitted the checks and left users' own programs with a wrong answer. There is now one rule for every reader, and those four checks need the header.
