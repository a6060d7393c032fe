# Bug 2203: a stream's heir denied frames that a site held (mended)

**Who found it.** An independent reading of the limits that the journal admits.

**How it showed.** A dead buffer was given up while Corbel was cut off, and a running one got its stream. Ridgeway answered 404 for 5 frames that Corbel held, and recorded them as lost.

**The cause.** Keepers ask no store if the stream's buffers are witnesses. The heir was one, but only of its own earlier lives, and the dead buffer was no longer asked.

**The mend.** The map says when a buffer last left it. A buffer that sees this change is no witness until a keeper has heard every store again, and has told it what they have. A keeper does not believe one that has yet to see the change.
Being a witness for each stream apart was rejected: a standby has had the stream all along, and would still have denied those frames.

**The tests** are `TestABufferIsAWitnessByTheMapThatItHasNow` and `TestWitnessesDenyNothingUnderAMapThatMayBeOld`. Both fail without the mend.

**The cost.** If a buffer is removed while a store is silent, every stream's gaps stay `unknown` until that store answers or is given up.
