# Bug 3483: a standby that was draining, or had no disk, took none of a dead buffer's new frames

**Who found it.** It was left by the mend of [bug 3601](bug-3601-a-full-standby-does-not-relay.md).

**How it showed.** With its own buffer dead, a stream's frames waited in the sender until it gave up, though the standby could have relayed them.

**Cause.** Such a standby declines any frame whose sender has a choice. Only a frame that was being sent again was then offered with `declined=true`.

**Mend.** In Go, Python and C++, every round of offers now ends in that way, by the same code. A stream's own buffer that is only full is still asked to wait first.

**Cost.** Where the standby is full too, a round takes half a second longer.

**Test.** `test_a_standby_without_its_disk_relays_a_dead_buffers_frames`, which was expected to fail, now plays every sender.
