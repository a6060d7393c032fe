# Commands whose meaning is open are refused

**Problem.** Two bugs had stood for three rounds as limits. A site that was cut off queued an opening, and then failed the command, so the two sites could begin one pass in two ways ([207](bugs/bug-207-keeper-behind.md)).
And a proxy's late pause, resumption or reopening could undo a later command ([2614](bugs/bug-2614-a-late-end-through-a-proxy.md)). Both proofs assumed that Butterfly may not refuse.

## The opening

| Option | Verdict |
|---|---|
| Refuse every opening and end without the ledger | It would delete the queue, about 500 lines. But the stored queues of three releases must still be taken up, so the code that decides them stays until the one migration at start. And a ledger that is down for ten minutes would cost a run its parameters |
| Refuse only an opening that asks for more than the defaults, whenever the ledger is away | The same cost, for the runs that matter most |
| **Queue such an opening in another location first, and refuse it if none takes it** | Chosen. Any majority of the ledger has a location that knows of it. A cut-off site keeps nothing |

The first form asked only that another location had taken it. A test then showed Ridgeway's keeper, whose own stores were dead, queueing it at Corbel alone. So machines of two locations must answer before it is tried.
A request that is under way when a cut begins may still have been taken, as with the ledger itself. It then stands in another location, where it is heeded or stalls the pass loudly.

The client no longer repeats the opening at the same keeper. It is a 503, so it goes on to the other site, which is what the message used to ask of the user.

## The late command

A request with no version gets 428 if it would switch something that has had two commands, since it may be a copy of the first.

| Option | Verdict |
|---|---|
| Refuse all but a subject's first command | Nothing could be undone, and the dating of requests by their connections could go, about 130 lines. But a plain pause could not be followed by a plain resumption, which the manual has always allowed |
| Refuse every command after the second | It breaks "pause, resume, cancel", and "end, reopen, end at another length", neither of which can be a copy |
| **Refuse only a switch that can have been made and overruled** | Chosen |

The relatives were pins, tags and undeletions, which the bug had not named. The new test failed on all of them. A deletion's rule had a timer, which is gone.

What remains is a request that was given up and never repeated, while its subject has had at most one command. Nothing was then done on the assumption that it had taken effect, and to refuse it is the first option above.

## Tests

`TestARequestThatAProxyHeldUpUndoesNoLaterCommand` failed on seven of its cases without the mend, and then could not go on. `TestParametersThatMayNotBeHonouredAreNoSuccess` now opens the refused run with other parameters, which needs that nothing was kept.
