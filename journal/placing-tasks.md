# Placing tasks: memory, devices, loading and usage

A production manager's trial found that `memory` played no part in placement, that no task could ask for a GPU, that a run's first results waited for a whole setup, and that nothing said what a pass had cost.

## Memory and devices

Both are one map of amounts. A heartbeat says what a worker has, and the keeper adds up what its attempts take. Every place that asked for free slots now asks how many tasks fit, so eviction, saving up and canaries needed no rules of their own.

| Choice | Why | Rejected |
|---|---|---|
| The keeper counts, and the worker picks the IDs | A lease that moves to another keeper needs no device in it | IDs in the lease |
| A worker's memory is the machine's or its cgroup's | It is right for a batch job with no setting | Free memory as measured, which misses a task that has yet to grow |
| An idle resident process is stopped only when it is in the way | It keeps a model on its GPU between tasks | To count it as busy, which keeps a device from other passes for 30 minutes |
| A shared program may not have `needs` | Its tasks are in one process, with one environment | Devices for each task in the protocol, which nothing could enforce |

Two details came from reading the old rules. Saving up a worker for a pass whose own attempts had all its GPUs would have kept the other slots empty for nothing. And eviction took the youngest attempts until a task fitted, which would have stopped many that had no GPU. So it now spares each victim without which the task still fits.

The headroom was at first only slots. A later pass then took all the memory between two live frames, and the next frame waited a tenth of `deadline` for an eviction. So the memory and devices of a tenth of the live pass's tasks are kept too.

An idle shared process's memory is not counted. No real GPU was at hand, so only the variables and the exclusion were tested.

## Loading

A keeper's answer names the live run's program, parameters and files, with a permit for those files alone. The worker starts the processes, and says when they have loaded. A resident process has loaded when it has read the `{` with which every task begins. A shared one has when it has taken a socket, so it is given one with no task.

My first plan was for a worker to say that it is loading. But a restarted worker gets leases in its very first answer, before it knows what to load. So it says what it has loaded, and a keeper passes it over until then if any keeper has a loaded worker. With none, it gets frames as before, so a program that never loads still stalls its pass in the usual words.

With a resident program that loads for 10 s, and a first frame 14 s after `run start`, that frame's result took 10.4 s before and 0.17 s now. That is one run of each, on a local cluster.

A later pass is not loaded ahead, since it has its tasks at once. Nor is a pass with rolling files, whose settings depend on the frame.

## Usage

`getrusage` was the obvious source. It misses orphans and a resident process's tasks. And a process that Go starts shares the worker's memory until it runs its program, so by the kernel's source its peak would be at least the worker's.
So the watch reads each process's CPU clock as that ends, and its `VmHWM` as it exits. A resident task costs one system call for each process, and a look at `/proc` at most ten times a second.
A trivial process with namespaces cost 6.48, 6.75 and 6.55 ms of CPU before, and 6.70, 6.30 and 6.82 now (`BenchmarkStart`, alternating runs of 200 on a busy machine).

The totals are kept in each pack's summary, beside the sets of finished frames, so a pass's total reads no pack. The ledger's simulation checks that every keeper's total is that of the winning results, through restarts and compactions. Older summaries have no total, and count as zero.

## A wide pass beside the live run (bug 4081)

Each keeper kept a tenth of its own slots free, so a task as wide as a keeper's only worker never started. Keepers now report their idle slots. One may leave the live run to another that has enough, and give a whole worker to the wide pass.
Only a keeper that comes earlier, or that cannot run the wide pass, may be relied on, so no two give way to each other. If live frames wait all the same, they stop the wide task after a tenth of `deadline`, and the keeper does not give way again for a `deadline`.

One scheduler for a whole site would end this by construction. It was not built: it needs a leader, and a worker would wait whenever that changed. Shares among owners are still for each keeper.

## The vote on builds stays

A cut was weighed again, with `cluster apply` naming the build. All of this was reasoned, and none of it built.

| If workers disagree, and numbers may not decide | What goes wrong |
|---|---|
| Take the ID that `apply` computed | The admin's machine need not have the files, and no map of an older release has an ID. A program that is mended in place, as every earlier manual advises, would stall until the next `apply`. An old copy on the admin's machine would name a stale build during an unrelated change |
| Keep the present build while any worker offers it | One straggler takes every new pass, on the old build. That is worse than the vote |
| Wait until all agree | One odd batch job, or one stolen key, stops the prompt pass, whose results are due in 15 minutes |

A build that has been replaced already cannot come back by its numbers. What is left is a release that has reached only a minority, which nothing tells from a trial. `programs.NAME.id`, or a new `dir`, names it.
