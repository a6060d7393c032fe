# Twelve gigabytes a second

**The problem.** Butterfly had passed at 1.2 GB/s and [failed at 3.6](three-tenths-of-the-rate.md), under the old scheduler. One machine of 32 cores carries about 1 GB/s through all the roles.

## The questions that only more machines can answer

1. What does a testbed's host move, and how many cores do Butterfly and its tunnel need for that? Does a store's host keep up if workers share it? A twentieth of the load, on 15 hosts, gives each host its true part.
2. Does the new scheduler recover at 3.6 GB/s, where the old one stuck?
3. Does 12 GB/s pass?
4. After the first play at 3.6 GB/s: is it the window or the stores' own bound that keeps Corbel's link at 0.4? It shows only where a worker's read is slow, as it is through a tunnel. That takes 27 hosts.
