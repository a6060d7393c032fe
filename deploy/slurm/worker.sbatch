#!/bin/sh
# One opportunistic worker. Do not give this to sbatch yourself: `submit`, beside it, sets
# $node and $cluster before the line with exec, and adds a credential to its end for each job.
#
# One job gets no more than its worker node's slots, and all together no more than its max_slots.
#
# When the job is cancelled, preempted or out of time, the worker hears SIGTERM and hands
# its leases back. If it is killed unwarned, they expire within seconds.
#
# To give the allocation back when there is no work, add --idle-exit 10m to the command below.
#
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=8
#SBATCH --time=24:00:00
#SBATCH --time-min=00:10:00
#SBATCH --requeue
#SBATCH --open-mode=append

exec butterfly worker \
  --cluster "${cluster:?use submit}" \
  --node "${node:?use submit}" \
  --credential "$0" \
  --slots "$SLURM_CPUS_PER_TASK"
