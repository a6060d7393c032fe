# Bug 2315: a pass that could not start reserved workers

**Who found it.** An independent check of a recorded history.

**How it showed.** Beside a pass whose program takes a whole worker, another had 0 of 60 results after 60 s, with 16 slots idle.

**Cause.** The wide pass saved up a worker, though the live run's headroom would never let it start.

**Fix.** A pass saves only a worker on which it could start if all later passes stood back. A time limit was rejected, since saving behind long tasks rightly takes long.

**Test.** `TestAPassThatCannotStartBesideTheLiveRunReservesNoWorker`.

**Cost.** None that was noticed.
