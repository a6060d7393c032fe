# Bug 945: one keeper's old file purged a run that was promised a day

**How it showed.** `delete_grace` was raised from 5 s to a day, and one keeper was not restarted. Another took a deletion and promised a day. Twenty seconds later the run was gone for good.

**The cause.** Every keeper counted the grace against its own file, and the first to finish purged.

**The mend.** The deletion records its grace in the ledger. That alone was the first plan, and it leaves the old keeper free to take the request itself and record 5 s.
So each keeper also declares its `delete_grace` in the ledger, beside its archive, and a deletion takes the longest. A purge waits for the recorded grace and for the longest that is declared then, which also covers the deletions of an earlier release.

**The cost.** A shorter grace holds only once every keeper has it, and only for new deletions; `--now` still ends one. Every keeper makes one small write when its file or certificate has changed.

**Other settings.** This is what we expect of them. Not every use was read, and none was tried with files that differ. The table leaves out `nodes`, `max_frame` and `pin_share`, which keepers also read.

| Setting | One keeper with another value |
|---|---|
| `archive` | was already bound by the others' |
| `bundle_size` | looks for other names in the archive, and refuses to delete |
| `store_grace` | replaces a silent store's copies sooner. A frame that has existed is called lost only once every machine has answered |
| `deadline` | begins an unopened run's prompt pass, or runs a task without an input, sooner. A later opening is then refused, and the result is marked `incomplete` |
| `passes`, `programs`, `limits` | gives a run that it opens its own chain and defaults, or lets in another pass |

None of those should destroy anything, but the last two rows still decide for all. They need one map for the cluster.

**The test.** `TestNoKeepersOwnFileShortensAGrace` failed before.
