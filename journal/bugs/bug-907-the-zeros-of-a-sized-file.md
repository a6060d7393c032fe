# Bug 907: `send` took the zeros of a sized file on standard input for frames

**How it showed.** An independent tester found it. A writer gave its file the final length, wrote half, and paused with the file open. `send < FILE` saved a frame that was half zeros, and the true frame then got 409.
With `--records` it also exited 0.

**The cause.** The mend of [bug 870](bug-870-a-file-that-is-open-for-writing.md) looked for a writer only at the file's end, since it took every byte before that for final. It did not look at all with `--records`.

**The fix.** Every read of a file on standard input is checked, with records too, and its bytes are dropped if the file is open for writing or has changed.

**The test.** `TestTheZerosOfASizedFileAreNotSent` failed first, and the tester's script now holds. `TestAFileThatIsOpenForWritingIsNoFrame` allowed the full frames of an open file, and now allows none.

**The cost.** A few system calls for each read of 32 KiB. The first frames of a file that is still growing are no longer sent. Whoever knows that an open file's records are whole can send them through a pipe.
A file whose writer has died, or cannot be seen, is still bug 110.
