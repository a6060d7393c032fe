# `send --follow` takes a pattern, and `--short-last` is gone (bugs 5002, 5003 and 110)

## The problem

`--follow` guessed which names were frames, and which digits were the number, with eight regular expressions and a memory of the forms that it had seen. Each mend had added one.
A tester still had it save a killed copier's `.partial` as frame 2417, and a sidecar `f-000000.raw.json` as frame 0. A saved frame cannot be put right.
`--short-last` let the end of a pipe be a frame, though a pipe ends in the same way when its writer dies.

## The decision

The user says which names are whole frames, and all the guesses are deleted. So is the rule that three odd files in a row end the command. `--short-last` is deleted too: a file or `--records` says where a short frame ends.

What refuses, and does not guess, stays. A file that is open for writing, or is seen being written under its own name, is not sent. A name that matches in two ways is not sent either.

**With no `{frame}`,** each number is synced to a record before its frame is sent, so a crash at any point gives no file a second number. The record is a hidden file in the directory, under a lock. These were rejected:

| | Why not |
|---|---|
| Number by the sorted listing | A removed or late file shifts all the rest |
| Rename each file to its number | The files are the readout's, and `send` changes none |
| Ask the cluster which checksums it has | Sending would then wait for a keeper, and two files may have the same bytes |

## What is left

The pattern is the user's word that a name is whole. A file that another machine writes under such a name, and pauses in, still looks finished. So does one that was left half written under it before the command began.
A checksum file beside each frame would end that, but would refuse every readout that renames correctly on a network filesystem. It was not built.

## Tests

`TestOnlyNamesThatMatchThePatternAreFrames`, `TestNoRestartGivesAFileASecondNumber` and `TestTheEndOfAPipeIsNeverAFrame`.
