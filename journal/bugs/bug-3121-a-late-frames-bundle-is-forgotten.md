# Bug 3121: a restore without a late frame's bundle recorded the frame as lost (open in part)

*What was left of this is mended in [a copy goes only on proof](../a-copy-goes-on-proof.md).*

**Who found it.** The mend of [bug 2206](bug-2206-left-out-frames-count-as-covered.md) left it.

**How it showed.** A frame was archived as lost, came late, and got a bundle of its own. Given only the earlier bundles, the restore exited 0.

**Cause.** It asked nothing but the bundles that it was given, and none can tell of a later one.

**Mend.** It also asks the two other things that may know. It refuses if a bundle in the same directories has more frames. It refuses too if the cluster took that run and counts more frames, which it still does after the purge.

**Why no more is possible.** Take another cluster, and a disk with only the earlier bundles. Those files are the same, byte for byte, as the whole archive of a run whose frame never came, and that run must restore. Rewriting them when the frame comes would not reach copies that were made before.

**Tests.** `TestAForgottenBundleOfLateFramesIsNoticed` and `TestADeletedRunComesBackWithItsLastEndAndItsLateFrames`.

**Cost.** Restoring fewer frames than the run is known to have had needs `--partial`.
