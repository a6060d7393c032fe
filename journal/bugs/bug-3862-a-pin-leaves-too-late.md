# Bug 3862: a pinned frame left a crowded buffer too late for its deadline

The split has since been replaced: see [slow machines](../slow-machines.md).

**Who found it.** Seed 79 of `TestFullBuffersOnShortLinks`, one of 450.

**How it showed.** The readout was cut off for 26 s, beside two sagging links. A frame that was pinned at 6 s reached no site until 95 s, and its result was 1.7 s late.

**Cause.** We had guessed that a third of the deadline was too short for the pins to cross. A trace showed otherwise. At 72 s the pin was due, and the split left it to Ridgeway, which had not begun it 19 s later.
Corbel meanwhile took newer frames. It took over another site's frame only when it had nothing else to take. Ridgeway was slow because of [bug 4062](bug-4062-a-backfill-that-began-in-a-sag.md).

**Mend.** A pin that is due, and has not begun after four seconds, also goes to the other site once that has finished a later order. With that seed's timing otherwise unchanged, the frame reached a site at 83 s.

**Cost.** An order that has not begun is called off.

**Test.** `TestAPinThatIsDueLeavesASiteThatDoesNotBeginIt`. The seed has no excuse now.
