# Outputs by the batch

**The problem.** Each small result made four calls of its own: the worker's put, and the keeper's read of the output, its take at the other site, and its question when the frame had closed. The attempt kept its slot until the put was synced. So a worker with 32 slots made about 300 results a second, and nothing was frequent enough to gather.
