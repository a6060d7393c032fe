# Bug 948: a copy through fsspec overwrote its own files (mended)

**How it showed.** `fs.get(fs.glob("runs/7/streams/*/frames/*"), "out/")` left 3 files of 12, with no error. For a list, fsspec keeps only the last part of each path, and every stream has a frame 0.

**Options.** An error would have been true, but the user then has to work out twelve names. Always keeping the directories would move the files of programs that copy one stream today. So files lie side by side
if their names differ, and otherwise keep the directories below their common parent, as they do when the pattern itself is given to `get`.

**Relatives,** found by reading fsspec's `get`. Two lists of unequal length were cut to the shorter. Two sources could be given one target. A directory without `recursive=True` copied nothing. All three are errors now.
A `pathlib.Path` or a tuple as the target raised `TypeError` or paired the wrong files, and now works.

**Caches by name.** With `same_names=True` a cache keeps one file for each last part, and does not ask the filesystem on a hit. We had called that out of reach.
But every hit follows a miss, and there the filesystem finds the cache among its callers, and refuses it. `test_a_cache_that_goes_by_names_is_refused` shows it.

The caches also have their own `get`, which never calls ours, and left 12 files of 48 (bug 1085).
We had thought that out of reach, but it calls our `expand_path`, and hands those very strings to our `get_file`. So where names repeat, the strings carry the directories to keep. Patching fsspec's classes would have changed other filesystems too.

**What the first mend got wrong** (bug 1084). It refused any match that was a directory, and so `fs.get("runs/7/streams/**", "out/")`, which had copied all 48 files before.
A directory is now refused only if something in it would be left out. And with `recursive=True`, fsspec passes over a listed path that does not exist; that is an error now.

**The tests** are in python/tests/test_copies.py. All failed first.

**1368.** The mend of 1085 also marked the paths that `expand_path` gave to a user. A cache's `get` of those then ignored its list of targets. Only the call that names a `maxdepth`, as `get` always does, is now given marks.
