# What a restore goes by

**The problem.** Five bugs had one cause: 3121, 3124, 3202, 3205 and 3206. A bundle says what was known when it was made, and is never changed. Each place took one bundle's word for the state of the run.

**The rule.** A run is what all its bundles say together, in any order. `bundle.Collection` works that out, for a restore and for a deletion.

| Fact | How the bundles' words are joined |
|---|---|
| The end | The newest correction |
| A joined stream's length | The greatest under that end |
| A frame's bytes | Those that no bundle marks as a conflict |
| A loss | One that is listed under that end, of a frame that no bundle has |
| What a stream owed | It follows from its losses |
| Whether a later bundle exists | No bundle can say. The restore asks the directory and the cluster |

A final list of bundles, rewritten at each change, was rejected. Earlier releases' archives and those that people fill with their own tools have none, and an old list would mislead as an old bundle does.
No byte of the format has changed.
