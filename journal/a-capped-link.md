# Capping a site's link

**Problem.** Butterfly fills a link whenever a site is owed anything, and others may share that link. [`max_rate`](../docs/links.md#capping-a-link) caps it.

**The cap** is an allowance at the keeper that gives credit. It grows at the cap's rate, falls by what stores report, and bounds the window. So the link's order holds under the cap, and stores know nothing of it.
In the link's model it carries 0.9 to 1.05 of the cap, at round trips of 2 to 200 ms.

| Not built | Why |
|---|---|
| A window of the cap times the horizon | A connection's depth, and not the window, sets the rate on a link with room. The link would exceed the cap at any short round trip |
| A share of the cap for each store | It would waste the shares of idle stores, and lose the link's order |
| Buffers say in their orders that they are pressed | A buffer gives a new order only when an old one ends, which under a tight cap is late |

**It yields wholly,** since a buffer cannot tell which site will take its next frame. The window then probes at once, because the rate that it knows is the cap's.
It holds again as soon as no buffer is pressed, so two caps that add up to less than the data rate keep the buffers fuller, and the warning stands for as long.
In the simulation, caps of a tenth of the data rate at both sites refused no frame, and a buffer of 20 s was at most 76% full. Such a buffer can ride out only a short outage.
