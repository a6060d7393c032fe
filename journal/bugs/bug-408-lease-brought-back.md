# Bug 408: one job kept a frame from ever getting a result

**How it showed.** An independent review found it. A job reported one lease as failed and as running in the same heartbeat, every two seconds. Its frame got no other attempt for as long as that went on.

**The cause.** A keeper adopts any genuine lease that it does not know, and counted the attempt's time from then. So the attempt was never overdue. Refusing a lease that is twice in one heartbeat would not have been enough: a worker can as well leave it out of one, and bring it in the next.

**The fix.** Only a frame's first adoption at a keeper is waited for. A later one may still give the result, but it does not hold off another attempt, fill one of the frame's three places, or count as a failure or a death. The keeper remembers this apart from the frame's item.

**The test.** `TestAWorkerCannotPutOffAFrameByBringingItsLeaseBack` in internal/keeper/dispatch.

**The cost.** An honest worker that loses its keeper twice during one attempt gets a rival. A hostile one can still begin the wait again once at each keeper of its site.

**An independent tester** reran the script, which passes, and read the change. No other attack was played.

**The rest, mended later.** One job could still begin the wait again at one keeper, and its frame's result took 28 s in place of 16 s. Every keeper sees a frame being claimed, so an adopted attempt is now overdue by the age of the first claim.
Counting from the frame's close was the other option, but then every adopted attempt of a backlog would get a rival. `TestALeaseThatIsBroughtBackDoesNotBeginTheWaitAgain` failed first.
