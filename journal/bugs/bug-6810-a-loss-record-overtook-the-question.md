# Bug 6810: a loss record overtook the question about it (mended)

**How it showed.** In a starved drill, ten frames were called lost and then turned up. One was first seen as lost 0.27 s after its 201, which [the mend of bug 1480](../going-on-without-a-dead-buffer.md) should rule out.
The keepers' logs show that their first loss records came at about that time, a few streams at once. That play's history was not kept.

**Two causes fit, and we cannot tell which it was.**

1. The judge dates `lost` by when the answer arrived. A catalog that was asked for before the 201 may rightly arrive after it, and the drill's own processors stalled for up to 1.5 s. That is bug 1480.
2. A keeper asked the buffers about frames that were never received, and only then its peers, which can take seconds. A record that it heard of meanwhile was shown unasked. So was one that came for another stream while the buffers answered.

**The mend** is for the second. The buffers are asked last, and again for as long as further streams get records. A run without such records still costs no call.
`TestALossRecordThatComesDuringARequestHidesNoAcknowledgedFrame` brings a record at each of the two moments, and fails without either half of the mend.

**Not seen on real processes.** We sent late frames while 16 runs got their loss records, and none of 1,093 catalogs of the old build called an acknowledged frame lost. The buffer's news has to be later than the record, as on a starved machine.

**What is left.** A record can still come between the keeper's last look and its snapshot for the answer. Nothing is waited for there. To close that, every caller would have to answer from the snapshot that was checked.
