# Bug 831: keepers that were apart left streams to nobody

**How it showed.** An independent tester found it, by cutting only the route between two of Corbel's three keepers. For a third of the streams, nobody at Corbel repaired frames or recorded them as saved, for as long as the cut lasted.

**The cause.** Each keeper divided the streams by the number of keepers that it saw. One took every third stream, and the other two both took every second.

**The fix.** Each share has a fixed order of all the site's keepers, from the cluster file. A keeper leaves a share only to one that it sees, and that reaches more machines, or the same ones and comes earlier.
That relation has no cycle, whoever sees whom, so following it always ends at a keeper that takes the share. With n keepers there are n(n-1) shares, since in a plain ring a dead keeper's whole load would go to its neighbour.

**The tests.** In `TestKeepersThatAreApartLeaveNoStreamOut`, Corbel caught up only when the cut ended, after 94 s, without the fix. `TestNoShareIsLeftOutWhoeverSeesWhom` tries all views of three keepers, with all that they can miss of two machines.

**The cost.** Keepers that are apart do some work twice. A keeper that still answers its peers' greetings, but never their census, is taken to reach everything, as before.

**An independent tester.** The case that first showed it passes. But keepers whose files list different keepers now leave streams out, which is [bug 861](bug-861-keepers-with-different-files.md).

**The rest, mended later.** The helper that asked many nodes gave a zero answer for a silent one, and a zero answer misses nothing. It now returns the answers and the silent nodes apart.
A keeper that is up and has not answered the census is taken to reach nothing. Like any other difference, that counts once it has lasted for `PeerSilence`, so one late answer moves no stream.
A keeper that is down is left out. It would be a difference that never ends, and so take that patience away from all the others.
`TestNoStreamIsLeftToAKeeperThatAnswersNoCensus` in internal/keeper/watch failed before, and passes now.
