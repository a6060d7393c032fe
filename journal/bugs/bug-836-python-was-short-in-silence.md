# Bug 836: three Python calls gave neither an error nor a warning

**How it showed.** An independent tester found it. A listing of outputs and `manifest` hid frames beyond the run's end. A range of an incomplete output, and `Client.read`, gave no `GapWarning`. `find` in a mistyped pass returned nothing.

**The cause.** The warnings had been put in some callers and not in others, and fsspec's `find` swallows `FileNotFoundError`.

**The fix.** The warning for an incomplete output is in the client, and every read of a path asks for it. Listings and `manifest` warn of frames beyond the end, as `butterfly export` now does. `find` first looks at its root, unless it is asked `withdirs`, as fsspec's own `glob` does.

**The test.** `test_outputs_do_not_hide_that_a_run_was_ended_too_soon`.

**The cost.** One more request for each range of an output that is read with `cat_file`, and for each `Client.read` of one.
