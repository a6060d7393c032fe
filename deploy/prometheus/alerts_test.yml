# promtool test rules alerts_test.yml
# Each story lists all the alerts that fire, so one that fires needlessly fails it too.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: Corbel is cut off but still scraped, and Ridgeway carries on
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_frames{node="r", state="held"}', values: '0+100x30'}
      - {series: 'butterfly_keeper_frames{node="c", state="held"}', values: '0x30'}
      - {series: 'butterfly_keeper_oldest_unsaved_seconds{node="r"}', values: '0+60x30'}
      - {series: 'butterfly_keeper_oldest_unsaved_seconds{node="c"}', values: '0x30'}
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="corbel"}', values: '12x30'}
      - {series: 'butterfly_keeper_silent_nodes{node="c", at="corbel"}', values: '0x30'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="corbel"}', values: '12x30'}
      - {series: 'butterfly_keeper_watched_nodes{node="c", at="corbel"}', values: '12x30'}
      - {series: 'butterfly_keeper_oldest_exposed_seconds{node="r"}', values: '1x30'}
      - {series: 'butterfly_keeper_oldest_buffered_seconds{node="r"}', values: '1x30'}
      - {series: 'butterfly_keeper_oldest_exposed_seconds{node="c"}', values: '0+60x30'}
      - {series: 'butterfly_keeper_oldest_buffered_seconds{node="c"}', values: '0+60x30'}
      - {series: 'butterfly_keeper_oldest_unprocessed_seconds{node="r"}', values: '5x30'}
      - {series: 'butterfly_keeper_oldest_unprocessed_seconds{node="c"}', values: '0+60x30'}
      - {series: 'butterfly_keeper_deadline_seconds{node="r"}', values: '900x30'}
      - {series: 'butterfly_keeper_deadline_seconds{node="c"}', values: '900x30'}
      - {series: 'butterfly_results_ledger_usable{node="r"}', values: '1x30'}
      - {series: 'butterfly_results_ledger_usable{node="c"}', values: '0x30'}
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x30'}
      - {series: 'butterfly_keeper_silent_nodes{node="c", at="readout"}', values: '80x30'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x30'}
      - {series: 'butterfly_keeper_watched_nodes{node="c", at="readout"}', values: '80x30'}
      - {series: 'butterfly_keeper_frames{node="r", state="lost"}', values: '7x30'}
      - {series: 'butterfly_buffer_used_bytes{node="b"}', values: '25x30'}
      - {series: 'butterfly_buffer_capacity_bytes{node="b"}', values: '100x30'}
    promql_expr_test:
      - expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="SiteSilent"}', value: 1}
          - {labels: '{alertname="FramesAtOneSite"}', value: 1}

  - name: Corbel is stopped for maintenance, and is not back when that ends
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_maintenance{node="r", site="corbel"}', values: '1x30 0x10'}
      - {series: 'butterfly_keeper_maintenance{node="r", site="ridgeway"}', values: '0x40'}
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x40'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x40'}
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="corbel"}', values: '12x40'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="corbel"}', values: '12x40'}
      - {series: 'butterfly_keeper_frames{node="r", state="held"}', values: '0+100x40'}
      - {series: 'butterfly_keeper_oldest_unsaved_seconds{node="r"}', values: '0+60x40'}
      - {series: 'butterfly_keeper_site_behind{node="r", site="corbel"}', values: '1x40'}
      - {series: 'butterfly_keeper_debt_bytes{node="r", site="corbel"}', values: '0+100x40'}
      - {series: 'butterfly_keeper_ledger_member_serving{node="r", member="m", at="corbel"}', values: '0x40'}
      - {series: 'up{node="c", job="butterfly", role="keeper", location="corbel"}', values: '0x40'}
      - {series: 'up{node="s", job="butterfly", role="store", location="ridgeway"}', values: '1x25 0x15'}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: []}
      - {expr: *firing, eval_time: 30m, exp_samples: [{labels: '{alertname="NodeDown"}', value: 1}]}
      - expr: *firing
        eval_time: 38m
        exp_samples:
          - {labels: '{alertname="SiteSilent"}', value: 1}
          - {labels: '{alertname="FramesAtOneSite"}', value: 1}
          - {labels: '{alertname="NoCatalog"}', value: 1}
          - {labels: '{alertname="LedgerMemberNotServing"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 1}

  - name: No keeper hears the readout
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '80x10'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SiteSilent"}', value: 1}

  - name: Corbel is down for 25 minutes, and then catches up
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x60'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x60'}
      - {series: 'up{node="c", job="butterfly", role="keeper", location="corbel"}', values: '0x24 1x35'}
      - {series: 'butterfly_keeper_current{node="c", location="corbel"}', values: '_x25 1x35'}
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="corbel"}', values: '12x24 0x35'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="corbel"}', values: '12x60'}
      - {series: 'butterfly_keeper_frames{node="r", state="held"}', values: '0+100x24 2400-80x30 0x5'}
      - {series: 'butterfly_keeper_oldest_unsaved_seconds{node="r"}', values: '0+60x24 1440-48x30 1x5'}
      - {series: 'butterfly_keeper_site_behind{node="r", site="corbel"}', values: '1x54 0x5'}
      - {series: 'butterfly_keeper_debt_bytes{node="r", site="corbel"}', values: '0+100x24 2400-80x30 0x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SiteSilent"}', value: 1}
          - {labels: '{alertname="NoCatalog"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="FramesAtOneSite"}', value: 1}
      - expr: *firing
        eval_time: 24m
        exp_samples:
          - {labels: '{alertname="SiteSilent"}', value: 1}
          - {labels: '{alertname="NoCatalog"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="FramesAtOneSite"}', value: 1}
          - {labels: '{alertname="DebtNotShrinking"}', value: 1}
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="FramesAtOneSite"}', value: 1}
      - expr: *firing
        eval_time: 59m
        exp_samples: []

  - name: No site takes frames, and the buffers fill
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x60'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x60'}
      - {series: 'butterfly_keeper_oldest_exposed_seconds{node="r"}', values: '0+60x10'}
      - {series: 'butterfly_keeper_oldest_buffered_seconds{node="r"}', values: '0+60x10'}
      - {series: 'butterfly_buffer_used_bytes{node="b"}', values: '0+25x4 100x5'}
      - {series: 'butterfly_buffer_capacity_bytes{node="b"}', values: '100x10'}
      - {series: 'butterfly_buffer_frames_total{node="b", outcome="refused"}', values: '0x5 60+60x4'}
      - {series: 'butterfly_keeper_frames{node="r", state="lost"}', values: '0x5 60+60x4'}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="FramesNotSaved"}', value: 1}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="FramesNotSaved"}', value: 1}
          - {labels: '{alertname="BufferFilling"}', value: 1}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="FramesNotSaved"}', value: 1}
          - {labels: '{alertname="BufferFilling"}', value: 1}
          - {labels: '{alertname="ReadoutThrottled"}', value: 1}
          - {labels: '{alertname="FramesLost"}', value: 1}

  - name: The detector skips a frame, and its gap stays unknown (bug 1400)
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x10'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x10'}
      - {series: 'butterfly_keeper_oldest_exposed_seconds{node="r"}', values: '0+60x10'}
      - {series: 'butterfly_keeper_oldest_buffered_seconds{node="r"}', values: '0x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="FramesUnaccountedFor"}', value: 1}

  - name: One site's archive is down, and its stores fill
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_archive_stuck{node="r", site="corbel"}', values: '1x90'}
      - {series: 'butterfly_keeper_full_seconds{node="r", site="corbel"}', values: '46800-60x90'}
      - {series: 'butterfly_keeper_full_seconds{node="r", site="ridgeway"}', values: '400000x90'}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ArchiveStuck"}', value: 1}
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="ArchiveStuck"}', value: 1}
          - {labels: '{alertname="StoresFillingUp"}', value: 1}

  - name: The prompt program fails everywhere
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_oldest_unprocessed_seconds{node="r"}', values: '0+60x20'}
      - {series: 'butterfly_keeper_deadline_seconds{node="r"}', values: '900x20'}
      - {series: 'butterfly_results_ledger_usable{node="r"}', values: '1x20'}
      - {series: 'butterfly_dispatch_stalled_passes{node="r"}', values: '1x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PassStalled"}', value: 1}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PassStalled"}', value: 1}
          - {labels: '{alertname="ResultsFallingBehind"}', value: 1}
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="PassStalled"}', value: 1}
          - {labels: '{alertname="ResultsFallingBehind"}', value: 1}
          - {labels: '{alertname="ResultsLate"}', value: 1}

  - name: A store is down at each site, and some frames were on just those two
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_unreachable_frames{node="r"}', values: '0 40x6 0'}
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x8'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x8'}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m}
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="SavedFramesUnreachable"}', value: 1}
      - {expr: *firing, eval_time: 8m}

  - name: The workers are too slow for a while, long before the deadline
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_late_seconds{node="r"}', values: 'Inf Inf Inf 1000-60x2 Inf Inf'}
      - {series: 'butterfly_results_ledger_usable{node="r"}', values: '1x7'}
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x7'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x7'}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="ProcessingTooSlow"}', value: 1}
      - {expr: *firing, eval_time: 7m}

  - name: The prompt program begins to fail on every new frame, and is mended
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_stalled_prompt_passes{node="r"}', values: '0 1x3 0x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PromptPassStalled"}', value: 1}
      - expr: *firing
        eval_time: 7m

  - name: A later pass commits suspect failures, which are then redone
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_suspect_passes{node="r"}', values: '0 1x4 0x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SuspectFailures"}', value: 1}
      - expr: *firing
        eval_time: 8m

  - name: The ledger loses its majority, and returns without some writes
    interval: 1m
    input_series:
      - {series: 'butterfly_results_ledger_usable{node="r"}', values: '0x20'}
      - {series: 'butterfly_keeper_ledger_member_serving{node="r", member="l"}', values: '0x9 1x10'}
      - {series: 'butterfly_results_ledger_backwards{node="r"}', values: '0x9 1x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="NoCommits"}', value: 1}
          - {labels: '{alertname="LedgerMemberNotServing"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="NoCommits"}', value: 1}
          - {labels: '{alertname="LedgerWentBackwards"}', value: 1}

  - name: The stores refuse the ledger's backups for a moment, and later for long
    interval: 1m
    input_series:
      - {series: 'butterfly_results_backup_failing{node="r"}', values: '0 1x2 0x5 1x10'}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="LedgerBackupFailing"}', value: 1}

  - name: A store's disk goes bad, and a buffer dies
    interval: 1m
    input_series:
      - {series: 'butterfly_disk_corrupt_copies_total{node="s"}', values: '0x9 3x20'}
      - {series: 'butterfly_disk_lag_seconds{node="s"}', values: '0 9 0x7 4x20'}
      - {series: 'butterfly_disk_free_bytes{node="s"}', values: '50x9 5x20'}
      - {series: 'butterfly_disk_used_bytes{node="s"}', values: '50x9 95x20'}
      - {series: 'butterfly_keeper_repair_requests_total{node="r", outcome="done"}', values: '0+100x9 900x20'}
      - {series: 'butterfly_keeper_repair_requests_total{node="r", outcome="failed"}', values: '0+10x30'}
      - {series: 'up{node="b", job="butterfly", role="buffer", location="readout"}', values: '1x9 0x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="CorruptCopies"}', value: 1}
          - {labels: '{alertname="DiskSlow"}', value: 1}
          - {labels: '{alertname="DiskNearlyFull"}', value: 1}
          - {labels: '{alertname="RepairFailing"}', value: 1}
          - {labels: '{alertname="BufferDown"}', value: 1}

  - name: A worker's key is in other hands
    interval: 1m
    input_series:
      - {series: 'butterfly_store_forbidden_total{node="s"}', values: '0x9 0+1x20'}
      - {series: 'butterfly_dispatch_refused_slots{node="r"}', values: '0 8 0x7 500x20'}
      - {series: 'butterfly_dispatch_worker_work_seconds_count{node="r", worker="batch/slow"}', values: '0+6x30'}
      - {series: 'butterfly_dispatch_worker_work_seconds_sum{node="r", worker="batch/slow"}', values: '0+60x30'}
      - {series: 'butterfly_dispatch_worker_work_seconds_count{node="r", worker="batch/fast"}', values: '0+20x30'}
      - {series: 'butterfly_dispatch_worker_work_seconds_sum{node="r", worker="batch/fast"}', values: '0+60x30'}
      - {series: 'butterfly_dispatch_worker_work_seconds_count{node="r", worker="batch/thief"}', values: '0x9 0+600x20'}
      - {series: 'butterfly_dispatch_worker_work_seconds_sum{node="r", worker="batch/thief"}', values: '0x9 0+6x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="WorkerMisbehaves"}', value: 1}
          - {labels: '{alertname="SlotsRefused"}', value: 1}
          - {labels: '{alertname="WorkerTooQuick"}', value: 1}

  - name: A store's disk hangs for a moment and later dies, and then a buffer's
    interval: 1m
    input_series:
      - {series: 'butterfly_disk_in_service{node="s", role="store", disk="/data/0"}', values: '1 0 1x3 0x9'}
      - {series: 'butterfly_disk_in_service{node="s", role="store", disk="/data/1"}', values: '1x15'}
      - {series: 'butterfly_disk_in_service{node="b", role="buffer", disk="/data"}', values: '1x9 0x5'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="StoreDiskOutOfService"}', value: 1}
          - {labels: '{alertname="BufferDiskOutOfService"}', value: 1}

  - name: A scrubber stops, outputs are destroyed, and a certificate grows old
    interval: 5m
    input_series:
      - {series: 'butterfly_store_scrub_began_timestamp_seconds{node="s"}', values: '0 0 0 0 0 0 1800x24'}
      - {series: 'butterfly_store_scrub_period_seconds{node="s"}', values: '3600x30'}
      - {series: 'butterfly_keeper_lost_outputs{node="r"}', values: '1x17 3x12'}
      - {series: 'butterfly_certificate_expiry_timestamp_seconds{node="s"}', values: '2596000x30'}
    promql_expr_test:
      - expr: *firing
        eval_time: 62m
        exp_samples: []
      - expr: *firing
        eval_time: 110m
        exp_samples:
          - {labels: '{alertname="OutputsLost"}', value: 1}
          - {labels: '{alertname="ScrubBehind"}', value: 1}
          - {labels: '{alertname="CertificateExpiring"}', value: 1}

  - name: The detector stops for five minutes, and goes on after its run was ended
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x20'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x20'}
      - {series: 'butterfly_keeper_silent_streams{node="r"}', values: '0x4 240x4 0x10'}
      - {series: 'butterfly_keeper_frames_after_end{node="r"}', values: '3x11 3+240x8'}
      - {series: 'butterfly_keeper_late_frames{node="r"}', values: '0x11 2x8'}
      - {series: 'butterfly_keeper_overruled_ends{node="r"}', values: '0x11 1x8'}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="StreamsSilent"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="EndOverruled"}', value: 1}
          - {labels: '{alertname="FramesAfterEnd"}', value: 1}
          - {labels: '{alertname="LateFrames"}', value: 1}

  - name: A stream turns to its standby, which then falls silent too, while Corbel is cut off
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '1x4 2x4'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x9'}
      - {series: 'butterfly_keeper_stream_on_standby{node="r", stream="tpc-0"}', values: '1x4 0x4'}
      - {series: 'butterfly_keeper_streams_without_buffer{node="r"}', values: '0x4 1x4'}
      - {series: 'butterfly_keeper_streams_without_buffer{node="c"}', values: '0x9'}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="StreamsOnStandby"}', value: 1}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="StreamsWithoutBuffer"}', value: 1}

  - name: A store is slow, and a link stays full
    interval: 1m
    input_series:
      - {series: 'butterfly_keeper_silent_nodes{node="r", at="readout"}', values: '0x20'}
      - {series: 'butterfly_keeper_watched_nodes{node="r", at="readout"}', values: '80x20'}
      - {series: 'butterfly_keeper_slow{node="r", name="corbel-store-3"}', values: '1x4 stale'}
      - {series: 'butterfly_keeper_limit{node="r", kind="link", name="corbel"}', values: '1x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="MachineSlow"}', value: 1}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ClusterLimited"}', value: 1}
