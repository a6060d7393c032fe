# What became of the suspected bugs

Release 0.1.0 left fifteen suspicions and some eased tests, and an independent tester left five leads. This is each one's outcome.
The plays shared a machine whose load was over 200, so nothing that needs quiet cores was tried. "Not reached" means that nothing was played for it here.

## Suspicions

| Suspicion | Outcome |
|---|---|
| bad-disks.yaml and big-frames.yaml lost frames on a shared disk | Not reached. The likely causes are [bug 1610](bugs/bug-1610-starved-downloads.md), [bug 3064](bugs/bug-3064-big-frames-outrun-one-disk.md) and [the shared disk](ci-time.md#drills-that-share-a-disk). None is proven for those plays |
| A later pass had no result after 180 s | It is open [bug 1758](bugs/bug-1758-a-later-pass-starves.md), and still untraced. Not reached |
| `TestAnEvictedFrameKeepsItsName` and another test of the archive each failed once | Not reproduced: the first passed eight plays of eight. The other's name was not kept |
| Three cases on starved machines | [Bug 708](bugs/bug-708-four-cases-never-traced.md) has the earlier attempts. Not reached |
| Outputs were never redone after a brief cut (1757) | Refuted earlier: they had survived. [The act was replaced](changed-tests.md#tests-that-the-mends-since-010-changed) |
| A long gap got no loss record within 90 s (403) | Explained earlier: its lone frame passes for a stray, and the case [held with thirty frames and a shorter period](verification.md) |
| On bad links, a read once took five seconds (1612) | Not reached. No record of it is left |
| A saturated play repeated 3,923 tasks as disturbed | Not reached. [A mended cause fits](bugs/bug-943-preemption-committed-short-outputs.md) |
| Two tests of a wipe each failed once (1263, 1562) | Not reproduced: each passed eight plays of eight. The causes stay unproven |
| The rules for a split may feed an overload | Dealt with earlier, in part: 40 seeds found [one more cause](bugs/bug-1440-busy-sites-bar-a-split.md#why-a-buffer-still-filled-now-and-then), which is mended. Real processes were not tried here |
| With 32 stores a site, intake is slow at first | No promise broke in two simulated plays of 24 streams, with a skew of 1 and no fault. With machines of 1.8 and 3 times the rate, the fullest buffer had 16 and 11%, and the worst wait was 51 and 19 s of 60 |
| A store's descriptors doubled at the end of a long play | Not reached |
| A copy that rots before its extra copy is made is not sent again | It was true, and is mended: [bugs 3861](bugs/bug-3861-a-buffer-counted-a-corrupt-copy.md) and [4002](bugs/bug-4002-a-corrupt-copy-still-counted.md) |
| Two contents on different disks of one store are not flagged | It had been mended before 0.1.0, in edaa83ad, with `TestDifferentBytesOnTwoDisksAreFlagged` |
| A new cluster gives no results if a machine is down and a keeper restarts (509) | Not reproduced. With a member or a store down, both keepers were restarted after 1 to 6 s. All four plays had results within 11 s. They showed [bug 4126](bugs/bug-4126-a-new-cluster-speaks-of-a-wipe.md) |
| Nor does it if a site's only store is silent | It repeats: [bug 4125](bugs/bug-4125-a-first-start-without-a-sites-only-store.md) |
| The C++ sender's destructor waits for name servers (883) | It repeats: [bug 4127](bugs/bug-4127-a-cpp-sender-ends-after-a-lookup.md) |
| The C++ sender leaves a buffer that is relaying (897) | By reading, it was mended in ecd9e8c6: the sender asks for the status 102, and counts it as progress. It was not played |
| A ledger that is lost in the upgrade from f8cda1f needs `--accept-loss` | It repeats: [bug 4124](bugs/bug-4124-a-ledger-lost-in-the-upgrade.md) |

## Eased tests

| Test | Outcome |
|---|---|
| Timing 1701 of `TestFullBuffersAtTheEdge` | It has no excuse since the mend of bug 1639, and passed when played again |
| crawling-stores.yaml on six cores | **Still owed.** It plays alone, on more cores. Only six quiet cores could show whether it passes on six |
| The door before XRootD | [Put back earlier](changed-tests.md#demands-that-were-put-back), as a test with no door. The tests with the real XRootD keep the door, and restart a server that crashes |
| The drills' limit on new connections | Put back earlier, as `flood: true` in a case of open bug 952 |

## Leads

| Lead | Outcome |
|---|---|
| With one ledger member revoked, another's restart stops commits | It is [bug 513](bugs/bug-513-two-restarts-beside-a-dark-site.md), with one member a location. A run had no results after 60 s, whether the first member was revoked or killed. With nine members, or with none missing, they came in a second |
| A deletion needs three restores in turn | Mended: [bug 4122](bugs/bug-4122-a-deletion-restored-in-three-turns.md) |
| `verify` calls outputs that are being restored a difference | Mended: [bug 4123](bugs/bug-4123-verify-did-not-wait-for-outputs.md) |
| A pass that is stalled at its owner's share slows the admin's | Mended: [bug 4121](bugs/bug-4121-one-owners-pass-paused-all.md) |
| A hung filesystem under a store's `dir` stops the machine's programs | It is bug 3965. The tester's case had 0 of 8 results before that mend, and 8 of 8 with it |
