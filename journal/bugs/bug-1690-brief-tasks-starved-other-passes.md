# Bug 1690: a pass of brief tasks starved every other later pass

**How it showed.** We read it in the code, and a test confirmed it. Beside a pass whose tasks took 0.1 s, another got no result in 30 s. The prompt pass goes first, so it was safe.

**Cause.** Tasks of under half a second are claimed ahead, so each slot was filled again at once. Any other pass claimed only for a slot that it saw free.

**Tried first.** The brief pass was kept from claiming ahead while another waited. That one then got 54 results of its 180, and in another contest an eighth of the slots stood idle.

**Fix.** A pass whose turn comes earlier claims ahead too, for the slots that the brief one is about to free. And a pass stops taking slots in a step once it has passed the next in line. Without that, tasks that end together left the other pass 63 results.

**Test.** `TestBriefTasksDoNotKeepTheirOwnersOtherPassWaiting` failed before.
