#!/bin/sh
# One opportunistic worker. To offer up to 200 of them:
#
#   BUTTERFLY_NODE=cb-batch sbatch --partition=scavenger --array=1-200 worker.sbatch
#
# BUTTERFLY_NODE is a worker of this site with no addr and no dir, so that any number of
# jobs may be it. The job's user must be able to read that node's secrets.
#
# All its jobs together get no more than that node's max_slots.
#
# When the job is cancelled, preempted or out of time, the worker hears SIGTERM and hands
# its leases back. If it is killed unwarned, they expire within seconds.
#
#SBATCH --job-name=butterfly
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=8
#SBATCH --time=24:00:00
#SBATCH --time-min=00:10:00
#SBATCH --requeue
#SBATCH --open-mode=append

exec butterfly worker \
  --cluster "${BUTTERFLY_CLUSTER:-/etc/butterfly/cluster.yaml}" \
  --node "${BUTTERFLY_NODE:?name a worker of the cluster file}" \
  --slots "$SLURM_CPUS_PER_TASK"
