# Bug 6220: `up -- PROGRAM` releases an old program without its optional files

**Ended:** see [the last wrong outputs](../the-last-wrong-outputs.md).

**How it showed.** 8af883bb ran `up -- ./reco`, which reads `gains` and `../calib` if they exist. After the upgrade the same line was typed again. Every output was `ok`, had the defaults in place of both files, and had the same `program_id` as before.
`up` printed that the program starts in an empty directory, but not that this is a change. With no program on the line, the pass was held. f8cda1f gives the same. `lab/known/admitted/up_releases_an_old_program.py` shows it.

**Cause.** `releasePrompt` takes a program on the line for the admin's declaration. A service file or a shell's history has that line too.

**Why it is open.** Two aims conflict: `up -- PROGRAM` goes on working with no other command, and no old program gives other bytes in silence. Nothing tells whether `./reco` has an optional file.
The mend is to release only a system tool that names no file, and to hold the rest. `lab/upgrade`, which resumes with `up -- sh reco.sh`, would then need the `cluster apply` too.
