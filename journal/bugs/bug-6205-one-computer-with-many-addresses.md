# Bug 6205: one computer with many addresses is founded (ended)

**Ended in [three more refusals of a founding](../three-refusals-of-a-founding.md).** What follows is the history.

[`cluster create`](../an-operator-founds.md) refuses both sites on one computer outside a rehearsal, but it goes by the addresses in the file. It notices only loopback addresses, and one address at both sites.
With an address of its own for each node, one computer is founded as a real cluster, and calls frames `saved`. [A tester](../review-of-founding-and-proof.md) saw that, and lab/known/operators/one_computer_with_many_addresses_is_founded.py shows it.

A store knows better. Its check of the sites' distance finds that its site is all on its own machine, and lets it run for that reason, rehearsal or not.
It must go on doing so, since an existing small cluster has to start. So the mend is for each store to report that finding, and for `create` to refuse it. That was not built.
