# Alerts for each promise of docs/promises.md that is at risk. Each has a section in docs/runbook.md.
#
# Every keeper reports on the whole cluster. One that is cut off worries needlessly about old
# frames, and knows nothing of new ones. So most rules leave it out, and take the min() over
# the rest: they fire when even the best informed keeper is worried.
groups:
  - name: Keepers that hear the readout
    rules:
      - record: node:butterfly_keeper_informed
        expr: butterfly_keeper_silent_nodes{at="readout"} < butterfly_keeper_watched_nodes
      # It has the site's name under each label by which other rules know a site.
      - record: site:in_maintenance
        expr: |
          label_replace(label_replace(label_replace(
            min by (site) (butterfly_keeper_maintenance and on (node) node:butterfly_keeper_informed) == 1,
          "at", "$1", "site", "(.*)"), "location", "$1", "site", "(.*)"), "name", "$1", "site", "(.*)")

  - name: "Promises 1 and 2: frames are saved, and stay so"
    rules:
      - alert: FramesNotSaved
        expr: min(butterfly_keeper_oldest_buffered_seconds and on (node) node:butterfly_keeper_informed) > 20
        for: 10s
        labels: {severity: page}
        annotations:
          summary: 'A frame has been safe nowhere for {{ $value | humanizeDuration }}'
          runbook: docs/runbook.md#framesnotsaved
      - alert: FramesUnaccountedFor
        expr: |
          min(butterfly_keeper_oldest_exposed_seconds and on (node) node:butterfly_keeper_informed) > 60
          unless min(butterfly_keeper_oldest_buffered_seconds and on (node) node:butterfly_keeper_informed) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: 'A frame has been neither found nor recorded as lost for {{ $value | humanizeDuration }}'
          runbook: docs/runbook.md#framesunaccountedfor
      - alert: SavedFramesUnreachable
        expr: min(butterfly_keeper_unreachable_frames and on (node) node:butterfly_keeper_informed) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: '{{ $value | printf "%.0f" }} saved frames are on no machine that answers, and in no archive'
          runbook: docs/runbook.md#savedframesunreachable
      - alert: FramesAtOneSite
        expr: |
          max(butterfly_keeper_frames{state="held"} and on (node) node:butterfly_keeper_informed) > 0
          and min(butterfly_keeper_oldest_unsaved_seconds and on (node) node:butterfly_keeper_informed) > 60
          unless on () site:in_maintenance
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $value | printf "%.0f" }} frames would be lost with one site'
          runbook: docs/runbook.md#framesatonesite
      - alert: SiteSilent
        expr: |
          min by (at) (butterfly_keeper_silent_nodes / butterfly_keeper_watched_nodes and on (node) node:butterfly_keeper_informed) == 1
          unless on (at) site:in_maintenance
          or min by (at) (butterfly_keeper_silent_nodes{at="readout"} / butterfly_keeper_watched_nodes) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.at }} is down or cut off'
          runbook: docs/runbook.md#sitesilent
      - alert: DebtNotShrinking
        expr: |
          min by (site) (min_over_time(butterfly_keeper_site_behind[10m]) and on (node) node:butterfly_keeper_informed) == 1
          and min by (site) (deriv(butterfly_keeper_debt_bytes[10m]) and on (node) node:butterfly_keeper_informed) >= 0
          unless on (site) site:in_maintenance
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.site }} is behind, and is not catching up'
          runbook: docs/runbook.md#debtnotshrinking
      - alert: RepairFailing
        expr: |
          rate(butterfly_keeper_repair_requests_total{outcome="failed"}[5m])
          > ignoring (outcome) rate(butterfly_keeper_repair_requests_total{outcome="done"}[5m])
          unless on (location) site:in_maintenance
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: 'Most of the repairs that {{ $labels.node }} asks for fail'
          runbook: docs/runbook.md#repairfailing
      - alert: CorruptCopies
        expr: increase(butterfly_disk_corrupt_copies_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.node }} has found corrupt copies on its disk'
          runbook: docs/runbook.md#corruptcopies
      - alert: ScrubBehind
        expr: time() - butterfly_store_scrub_began_timestamp_seconds > 0.6 * butterfly_store_scrub_period_seconds unless butterfly_disk_in_service == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.node }} is not rereading {{ $labels.disk }} within the scrub period'
          runbook: docs/runbook.md#scrubbehind

  - name: "Promise 3: no gap is silent"
    rules:
      - alert: FramesLost
        expr: max(butterfly_keeper_frames{state="lost"} - butterfly_keeper_frames{state="lost"} offset 5m) > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $value | printf "%.0f" }} frames have been lost in the last five minutes'
          runbook: docs/runbook.md#frameslost
      - alert: StreamsSilent
        expr: min(butterfly_keeper_silent_streams and on (node) node:butterfly_keeper_informed) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $value | printf "%.0f" }} streams of the open run are sending nothing'
          runbook: docs/runbook.md#streamssilent
      - alert: StreamsOnStandby
        expr: max by (stream) (butterfly_keeper_stream_on_standby) > 0
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.stream }} is sending to a standby'
          runbook: docs/runbook.md#streamsonstandby
      - alert: StreamsWithoutBuffer
        expr: min(butterfly_keeper_streams_without_buffer and on (node) node:butterfly_keeper_informed) > 0 or min(butterfly_keeper_streams_without_buffer) > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $value | printf "%.0f" }} streams have no buffer that answers'
          runbook: docs/runbook.md#streamswithoutbuffer
      - alert: FramesAfterEnd
        expr: max(butterfly_keeper_frames_after_end - butterfly_keeper_frames_after_end offset 5m) > 0
        labels: {severity: page}
        annotations:
          summary: 'Frames are being sent to a run that has ended'
          runbook: docs/runbook.md#framesafterend
      - alert: EndOverruled
        expr: max(butterfly_keeper_overruled_ends) > 0
        labels: {severity: page}
        annotations:
          summary: 'A run was given two lengths, and one of them was overruled'
          runbook: docs/runbook.md#endoverruled
      - alert: LateFrames
        expr: max(butterfly_keeper_late_frames) > 0
        labels: {severity: page}
        annotations:
          summary: 'A deleted run has frames that its deletion did not see'
          runbook: docs/runbook.md#lateframes
      - alert: NoCatalog
        expr: |
          max by (location) (up{job="butterfly", role="keeper"})
          unless max by (location) (butterfly_keeper_current) == 1
          unless on (location) site:in_maintenance
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'No keeper at {{ $labels.location }} can show its catalog'
          runbook: docs/runbook.md#nocatalog

  - name: "Promise 4: one result a frame, on time"
    rules:
      - alert: ResultsFallingBehind
        expr: |
          min(
            butterfly_keeper_oldest_unprocessed_seconds / butterfly_keeper_deadline_seconds
            and butterfly_results_ledger_usable == 1
          ) > 0.5
        for: 15s
        labels: {severity: page}
        annotations:
          summary: 'A frame has waited {{ $value | humanizePercentage }} of the deadline for its result'
          runbook: docs/runbook.md#resultsfallingbehind
      - alert: ProcessingTooSlow
        expr: |
          max(
            butterfly_keeper_late_seconds and butterfly_results_ledger_usable == 1
            and on (node) node:butterfly_keeper_informed
          ) < +Inf
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'Frames come faster than results, which will be late in {{ $value | humanizeDuration }}'
          runbook: docs/runbook.md#processingtooslow
      - alert: ResultsLate
        expr: |
          min(
            butterfly_keeper_oldest_unprocessed_seconds / butterfly_keeper_deadline_seconds
            and butterfly_results_ledger_usable == 1
          ) > 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: 'A prompt result is past its deadline'
          runbook: docs/runbook.md#resultslate
      - alert: NoCommits
        expr: max(butterfly_results_ledger_usable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'No keeper can commit results'
          runbook: docs/runbook.md#nocommits
      - alert: LedgerMemberNotServing
        # By the keepers' word, so that a dead member counts as well as one that runs.
        expr: |
          max by (member, at) (butterfly_keeper_ledger_member_serving) == 0
          unless on (at) site:in_maintenance
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.member }} is of no use to the ledger'
          runbook: docs/runbook.md#ledgermembernotserving
      - alert: LedgerWentBackwards
        expr: max(butterfly_results_ledger_backwards) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: 'The ledger lacks a write that a keeper has seen'
          runbook: docs/runbook.md#ledgerwentbackwards
      - alert: LedgerBackupFailing
        expr: |
          max by (node, location) (butterfly_results_backup_failing) == 1
          unless on (location) site:in_maintenance
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: 'The stores do not take the backups of the ledger from {{ $labels.node }}'
          runbook: docs/runbook.md#ledgerbackupfailing
      - alert: PassStalled
        expr: max(butterfly_dispatch_stalled_passes) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: 'Some pass cannot go on'
          runbook: docs/runbook.md#passstalled
      - alert: PromptPassStalled
        expr: max(butterfly_keeper_stalled_prompt_passes) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'A prompt pass cannot go on until someone acts'
          runbook: docs/runbook.md#promptpassstalled
      - alert: SuspectFailures
        expr: max(butterfly_keeper_suspect_passes) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: 'A pass has committed failures that may be the fault of its program'
          runbook: docs/runbook.md#suspectfailures
      - alert: OutputsLost
        expr: max(butterfly_keeper_lost_outputs - butterfly_keeper_lost_outputs offset 1h) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $value | printf "%.0f" }} committed outputs have been destroyed in the last hour'
          runbook: docs/runbook.md#outputslost

  - name: "Promises 5 and 6: no frame is refused needlessly"
    rules:
      - alert: BufferFilling
        expr: butterfly_buffer_used_bytes / butterfly_buffer_capacity_bytes > 0.6
        for: 5s
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.node }} is {{ $value | humanizePercentage }} full'
          runbook: docs/runbook.md#bufferfilling
      - alert: ReadoutThrottled
        expr: sum(increase(butterfly_buffer_frames_total{outcome="refused"}[1m])) > 0
        labels: {severity: page}
        annotations:
          summary: 'Buffers are refusing frames'
          runbook: docs/runbook.md#readoutthrottled
      - alert: StoresFillingUp
        expr: min by (site) (butterfly_keeper_full_seconds) < 12 * 3600
        for: 5m
        labels: {severity: page}
        annotations:
          summary: 'The stores of {{ $labels.site }} will be full in {{ $value | humanizeDuration }}'
          runbook: docs/runbook.md#storesfillingup
      - alert: ArchiveStuck
        expr: |
          max by (site) (butterfly_keeper_archive_stuck) == 1
          unless on (site) site:in_maintenance
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.site }} cannot archive or evict; butterfly status says why'
          runbook: docs/runbook.md#archivestuck
      - alert: DiskNearlyFull
        expr: butterfly_disk_free_bytes / (butterfly_disk_free_bytes + butterfly_disk_used_bytes) < 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.node }} has {{ $value | humanizePercentage }} of {{ $labels.disk }} free'
          runbook: docs/runbook.md#disknearlyfull
      - alert: DiskSlow
        expr: quantile_over_time(0.5, butterfly_disk_lag_seconds[5m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: 'Writes to {{ $labels.disk }} on {{ $labels.node }} take {{ $value | humanizeDuration }}'
          runbook: docs/runbook.md#diskslow

  - name: "Machines"
    rules:
      - alert: MachineSlow
        expr: max by (name) (butterfly_keeper_slow and on (node) node:butterfly_keeper_informed) == 1
        for: 2m
        keep_firing_for: 5m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.name }}, or a sender to it, is much slower than its peers'
          runbook: docs/runbook.md#machineslow
      - alert: ClusterLimited
        expr: |
          max by (kind, name) (butterfly_keeper_limit and on (node) node:butterfly_keeper_informed) == 1
          unless on (name) site:in_maintenance
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: 'The cluster is held back by: {{ $labels.kind }} {{ $labels.name }}'
          runbook: docs/runbook.md#clusterlimited
      - alert: BufferDiskOutOfService
        expr: butterfly_disk_in_service{role="buffer"} == 0
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.node }} has no working disk, and can take frames only while a site answers'
          runbook: docs/runbook.md#bufferdiskoutofservice
      - alert: StoreDiskOutOfService
        expr: butterfly_disk_in_service{role="store"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.disk }} on {{ $labels.node }} has failed or hangs'
          runbook: docs/runbook.md#storediskoutofservice
      - alert: BufferDown
        expr: up{job="butterfly", role="buffer"} == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.node }} is down, and its streams depend on their standbys'
          runbook: docs/runbook.md#bufferdown
      - alert: NodeDown
        expr: |
          up{job="butterfly", role!="buffer"} == 0
          unless on (location) site:in_maintenance
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.node }} is down'
          runbook: docs/runbook.md#nodedown
      - alert: WorkerMisbehaves
        expr: increase(butterfly_store_forbidden_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: 'A worker does what no sound one would; the log of {{ $labels.node }} names it'
          runbook: docs/runbook.md#workermisbehaves
      - record: worker:work_seconds:mean10m
        expr: >
          sum by (worker) (increase(butterfly_dispatch_worker_work_seconds_sum[10m]))
          / (sum by (worker) (increase(butterfly_dispatch_worker_work_seconds_count[10m])) > 20)
      - alert: WorkerTooQuick
        expr: worker:work_seconds:mean10m < scalar(quantile(0.5, worker:work_seconds:mean10m)) / 10
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.worker }} makes its results more than ten times as quickly as most workers'
          runbook: docs/runbook.md#workertooquick
      - alert: SlotsRefused
        expr: butterfly_dispatch_refused_slots > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: 'Workers offer {{ $labels.node }} {{ $value }} slots more than the cluster file grants'
          runbook: docs/runbook.md#slotsrefused
      - alert: CertificateExpiring
        expr: butterfly_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: 'The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}'
          runbook: docs/runbook.md#certificateexpiring
