# Bug 3007: the manual said that no metric names a stream

**Who found it.** An independent check of a recorded history.

**How it showed.** Every keeper serves `butterfly_keeper_stream_on_standby`, with one series for each stream.

**Cause.** The sentence is older than the standbys, whose alert needs that label.

**Fix.** The manual names the exception. The series are bounded by the cluster file, so no code changed, and there is no test.
