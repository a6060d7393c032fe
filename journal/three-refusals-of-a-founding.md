# Three more refusals of a founding

A cluster is founded before it has data, so a refusal there costs no frame. Three faults end that way.

## A wipe under the old name revived what was revoked (bug 6023)

Revocations are on the nodes' disks, and the credentials outlive a wipe. Only the secrets directory outlives it too, so the memory has to be there.

| Option | Verdict |
|---|---|
| `revoke` notes each revocation in the secrets directory, and `cluster create` repeats them | It needs no new step. But `revoke` need not run beside that directory, and an urgent one must not be refused for that. It also knows nothing of earlier releases' revocations |
| `cluster create` leaves a file `founded`, and refuses if it finds one | No cluster of an earlier release has the file |
| `init` leaves a file `unused` with new credentials, and `cluster create` needs and removes it | **Chosen.** Whatever is not known to be new is refused |

`init` makes the file with a new authority, and when it replaces the credentials for a new name. So `cluster create` must now run where `init` did. A successful `cluster apply` or `up` removes the file too, since a running cluster may have been given a new authority.
An operator who knows that nothing was revoked may make the file by hand. Our tests of wipes that keep the name take that step.

The check is the command's, since a keeper cannot write to the secrets. So it is passed by a direct `POST /v1/cluster/create`, and by a second copy of the whole directory that was made before the founding.
The file also stays if `cluster create` gives up and the keepers finish the founding by themselves, until the next `cluster apply`.

`TestAWipeRevivesNoRevokedToken` demands the refusal.

## One computer with many addresses was founded (bug 6205)

The keeper now asks each store which of the other site's stores have one of its own addresses, and refuses unless the file is a rehearsal's.

| Option | Verdict |
|---|---|
| Compare the hosts' names, which stores already report | Two machines may both be called `localhost`, and containers have names of their own |
| Compare the kernels' boot IDs | It would also see through network namespaces, with which a site's tests of a real cluster file stand in for machines |
| Have such a store refuse to start | An existing small cluster must start, also on a new disk |

Containers or virtual machines with networks of their own still pass for separate computers. `TestOneComputerWithManyAddressesIsFoundedOnlyAsARehearsal` is the test.

## `up` hung on a hand-written file (bug 6441)

`up` founded only a directory whose cluster file it had written itself. It now also founds one in which no node's directory has anything. If the file is no rehearsal's, or the secrets have been used, it refuses before it starts a node, and names the step.
We did not have it add `rehearsal: true`, since writing the file back would drop its comments.

`up` also waited for ever on a directory whose nodes had run and were never founded (bug 6501). It now asks its buffers and stores once they answer. If none has a stamp, it founds the cluster under the rules of `cluster create`, or stops with that command's reason. `TestUpFoundsNodesThatHaveRunOrSaysWhyNot` is the test.

A keeper's refusal of a shape is now 400, and no longer 409, by which `up` knows that an earlier process has founded the cluster. `TestUpFoundsAHandWrittenFileOrSaysWhyNot` is the test.
