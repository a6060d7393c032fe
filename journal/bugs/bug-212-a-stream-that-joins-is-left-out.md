# Bug 212: a stream that joined an open run was in no task

**How it showed.** An independent review added a fifth stream to an open run whose passes had the group `all=*`. Its frames were saved and never processed, and `wait` and `verify` exited 0.

**Cause.** A group's patterns were matched once, when the pass began.

**Fix.** `Plan.WithStreams` matches the patterns against streams that have come since. A lease's `Scope` names those that its task has, so that the inputs of earlier results keep their numbers.
A result that was made before the stream joined is incomplete if the stream has frames in its span.

**Test.** `TestAStreamThatJoinsItsRunJoinsItsGroup`.

**Cost.** Such a `Scope` has four fields, which an earlier build cannot read. Tasks wait for a stream from the moment that it joins. One that matches two groups joins the first by name.

An independent review followed a joined stream through a chain, a redo, and a keeper that has not yet heard of it, by reading, and found no hole.
