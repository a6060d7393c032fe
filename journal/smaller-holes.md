# The smaller holes that a stolen key or a careless user had

An independent review made five sentences of [security.md](../docs/security.md) and [passes.md](../docs/passes.md) false. None of its attacks lost a saved frame.
Each got the simplest bound that would do, or else lost its claim. Only the chosen options were built. Each test failed first, with the figure given.

| Hole | Before | Chosen | Reasoned about, and why not |
|---|---|---|---|
| Passes that cover no frame | 10,000 took a keeper from 49 to 397 MiB | 100 for each run. A keeper begins clients' passes one at a time, so that each counts the last | Counting only unfinished passes: a cancelled one takes as much memory. The price is that a token can use a run's passes up, so the admin is exempt |
| Many ranges | 2,000 sent 0.3 MB and read 3 GB | 400 in a GET, each counted as 64 KiB before it is read | Counting what the disk really read: a thousand requests would all be admitted before the first was counted |
| A false revocation | One store's answer shut a node out everywhere | A node believes a keeper, or two other machines | Entries that a keeper signs need a new file and wire format, and would not stop a keeper's key either. The price is that a node with an empty disk learns nothing from a lone store |
| A neighbouring job's credential | Read under both kinds of sandbox | Slurm's whole spool is hidden | Nothing keeps a program from asking Slurm for the script. Under a real Slurm, as root, the spool gave it none and `scontrol` gave it its own job's. The document now says so |
| A job's own credential, under Landlock | One program linked it beside a hidden file, and the next read it | Files move between directories only where they can be read | Drawing the rules up once would make every later file in `/tmp` unreadable for good |
| No sandbox | A warning | The worker refuses to start | |
| One job's slots | It held 96 leases, where a job has 4 slots | A job gets `slots`, and a keeper stops what does not fit | A count over all keepers needs agreement, and would gain only a factor of the keepers' number |
| One job's failures | It posed as three workers, and failed a sound frame | Its processes count as one worker | |
| Imported modules | `program_id` stayed the same | `build` takes directories and digests | Tracing what a program opens differs from frame to frame |

**A wrong guess.** We thought that a bound on what a job is granted was enough, and the document said that falling silent gains "about twice". With that bound alone, five processes of a job with 4 slots
held 20 leases, both by falling silent in turn and by moving to another keeper. So a keeper now also bounds what a process may keep.

**Given up.** Nothing bounds a key's share of the results. Any such bound needs to know how long honest work takes, and a thief can wait that long.
An alert names a worker that is ten times as quick as the median. Status and the dashboard name it too, and one that sits on its leases.
Both are details that leave the verdict's level alone, because a fast machine or a hung program looks the same.

**What a second review found.** Each range at first counted as 1 MiB, which a store did read for it. So 13 vector reads of 240 ranges, 3 MB in all, got 429.
A store now reads one block for a range, and then reads ahead as far as the range has come. Parsing the header ourselves would be exact, but would have to agree with net/http for ever.
As an unprivileged user, under both kinds of sandbox, a program typed a command into its worker's terminal with `TIOCSTI`, and the shell there printed the key. The launcher now gives the terminal up.
A renewed token file and a symbolic link out of `secrets` were also read, and the document now says so. Cloning or overlaying mounts in a nested namespace, and a neighbour's `/proc`, gave nothing.
A directory in `build` left out files whose names are not UTF-8, and took in a submodule's `.git`, which differs between machines.
