# Bug 4002: a buffer still counted on some copies that their store had found corrupt

**Who found it.** A reading of the mend of [bug 3861](bug-3861-a-buffer-counted-a-corrupt-copy.md).

**How it showed.** In the buffer's rules alone, it let go of frames in three cases in which they had one sound copy too few.

- A store withdrew no parity, and a buffer would not have known what to do if it had.
- A receipt comes by another connection than the news of a corrupt copy. If it came second, it brought the copy back.
- A frame that the buffer had let go was not withdrawn from its group, on which other frames still counted.

**Cause.** The news was applied once, to the copies of the frames that were in custody at that moment.

**Mend.** The buffer remembers it for as long as the store's boot lasts, with the number of its last order. `has`, which every rule asks, believes no answer to that order or an earlier one. So a corrupt copy is treated everywhere like one whose store has restarted.

**Cost.** One lookup in a map that is nearly always empty, and that the store bounds at 4,096 names. Each such news has the buffer look at all its frames once.

**Tests.** `TestALateReceiptDoesNotBringAWithdrawnCopyBack`, `TestACorruptParityDoesNotCount`, `TestAGroupDoesNotCountOnACorruptFrameThatTheBufferHasLetGo` and `TestAStoreWithdrawsACorruptParity` fail without the mend.
