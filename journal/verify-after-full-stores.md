# `verify` found differences just after full stores were freed

It was seen once, with four differences, and its output was not kept. So we set the same up again: one site's only store was filled, two frames were sent, and `verify` ran as soon as the room was freed.

After 0.2 s it gave two differences: the pass had no results yet, and that site had no copy of one frame. Both were true, and each named its cure, which is to wait. After 1.3 s it exited 0.

A full store takes nothing, so copies are owed until repair has had its moment. That fits the first sighting, though it cannot prove it. Nothing was changed.
