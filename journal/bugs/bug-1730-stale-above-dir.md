# Bug 1730: a resident program read an old calibration from above its `dir`

We found it by reading, during the fourth mend of [bug 1080](bug-1080-links-are-not-files.md).
A running process was shown the changes to `dir` before each task, but none above it, since `/tmp` is large and busy. That was nearly right while all entries there were links.
Since the third mend, those that a program has looked at are copies. A resident or shared program then read the old `../calib/gains` for as long as it lived, missed new files, and was `ok`.

**Mend.** The mirrors above `dir` are refreshed before each task too. That costs a `stat` for each of them and each copy, and a listing of a directory that has changed.
`TestAProgramReadsWhatLiesAboveItsDirAsThatChanges` failed first for resident and shared programs, confined and not.
