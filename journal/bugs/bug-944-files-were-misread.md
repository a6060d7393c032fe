# Bug 944: cluster files and scenarios were misread (mended)

**How it showed.** All that followed `---` was dropped: with `archive:` there, a run that no archive had was deleted. `capacity: 13.5` was 13 bytes, `span: 060` was 48, and an empty `throttled:` was ignored.

**The cause.** There were three readers: one for cluster files, one for scenarios, and the library's own for layouts and for `up` on an old directory. Each took the first document, and each had its own idea of a number.

**The mend.** `internal/strictyaml` has one function that parses, and one that reads a value. Its two ways in, by a struct's tags and key by key, share both. Making scenarios structs too was not tried:
a fault's keys depend on its kind.

| Slip | Now | Why |
|---|---|---|
| A second document | Refused. An empty one is passed over | Merging them would be a guess |
| `060` | 60 | As in commands (bug 811). Nobody writes a span in octal |
| A size with no unit | Refused, but for 0 and whole numbers from a million up | `memory: 8000` is 8 GB to those who know Slurm. A script that writes a true count of bytes goes on working |
| A key with no value | Refused. In a scenario, an empty list or mapping is empty | People comment out all of `faults:` |
| A no-break space, a curly quote or a `!tag`, outside quotes | Refused, and named | Each was found to be misread in silence. `dir: /scratch`, a no-break space and `# fast` was one path |
| A tab | Named, with its own line | The library names the line before, and sometimes no cause |

**A wrong first try.** The library writes a no-break space without quotes, so `up -- PROGRAM` with one in an argument would have refused its own file. `strictyaml.Marshal` quotes those.

**The tests** are `TestASlipIsRefusedWithItsLineAndCause`, in internal/cluster and lab/scenario, and `TestAFileIsReadAsItWasMeant`. They failed first.
