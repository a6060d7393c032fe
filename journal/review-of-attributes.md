# A review of attributes, stage times and the rule for stages that are read back

It was made on real processes, by someone who wrote none of them.

## What broke

| Bug | What was seen | Mend |
|---|---|---|
| 6780 | After 1aabbae0, 10 of 36 ordinary lines of shell failed their task with the frame as a file, and 18 with `stdin: pipe`. All had passed before. ROOT, `thisroot.sh`, conda and a virtual environment were not among them | A pipe no longer counts as data, and all pass again. That [leaves more of bug 6380 open](bugs/bug-6380-a-stage-that-is-read-back.md) |
| 6781 | A file that appeared in `--dir` during `get --names` was overwritten | The frame's file is linked into place, or keeps its number. Without hard links, a moment remains between the look and the renaming |
| 6782 | `send` of a file that `get` had written got 409, since its numbered name became an attribute | That name is left out |
| 6783 | A frame whose `time` was in a leap second got 400, though RFC 3339 allows that | It is taken, and goes by the second before |
| | A name with a wide or non-breaking space was taken for unfit | It is kept |

## What held

- Frames of 0 bytes to 3 MB gave the same ETags, digests and ranges with attributes as without. The mixed checksum is in no listing, WebDAV answer, export or `verify`.
- Python sent 10,000 small frames with up to 1 KiB of attributes, half of them while a site was paused. Ten with bad attributes were handed back, and cost no other. Listings, the live feed and a program got the rest right, and so did a restore from bundles.
- So it stayed after a wiped store. A lost index was rebuilt, `salvage` and `send --follow` repeated frames with their attributes, and the scrubber found nothing corrupt. C++ kept quotes and control characters.
- Contents that differ only in their attributes are a conflict for `gaps`, `verify`, `wait`, `get` and bundles.
- With stores and workers paused, `where` gave 2.32 s to a copy and 4.71 s to a result. A client saw 2.47 s and 4.86 s, from before an upload of 0.17 s.

Parity, eviction and recall were tried only by the existing test. The dashboard was only read: it shows attributes as text.

## Left as it is

- A time with a space for its `T`, or with `+0100`, gets a clear 400.
- `send` puts U+FFFD for the bytes of a file's name that are not UTF-8, and does not say so. If a name makes the attributes too long, `send` stops there with a clear error.
- Messages say "different bytes" of a conflict in which only the attributes differ. `where` shows the difference.
- The live feed gives no attributes.
