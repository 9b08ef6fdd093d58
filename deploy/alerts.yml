# Prometheus alert rules for nodes that are scraped as the job `dervanta`, with 5 s rounds.
groups:
  - name: dervanta
    rules:
      - alert: DervantaNodeDown
        expr: up{job="dervanta"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is down. A validator is ejected after ejection_timeout."

      - alert: DervantaChainPaused
        expr: dervanta_paused == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} sees no new block. Run `dervanta status` for the reason."

      - alert: DervantaSignaturesMissing
        expr: max_over_time(dervanta_missing_signatures[1m]) > 0
        for: 2m
        labels: { severity: info }
        annotations:
          summary: "The step {{ $labels.step }} lacks {{ $value }} shares or votes."

      - alert: DervantaShardBlocked
        expr: avg_over_time(dervanta_consensus_view[10m]) > 0.25 and dervanta_shards > 1 and changes(dervanta_final_height[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Heights need several views, so a shard may lack its majority. Run `dervanta status` while one waits."

      - alert: DervantaDisconnected
        expr: dervanta_state{state="disconnected"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches none of its neighbours."

      - alert: DervantaFewNeighbours
        expr: dervanta_connected_neighbours < dervanta_neighbours / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches only {{ $value }} neighbours."

      - alert: DervantaNotVoting
        expr: dervanta_in_validator_set == 1 and dervanta_voting == 0 and dervanta_paused == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is in the validator set and does not vote."

      - alert: DervantaVotesNotCounted
        expr: |
          dervanta_epoch_signed_samples < dervanta_epoch_samples / 2
          and dervanta_in_validator_set == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Most samples of this epoch lack the vote of {{ $labels.instance }}, so it earns nothing."

      - alert: DervantaLowMargin
        expr: min(dervanta_participation_margin / dervanta_participating_validators) < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Many validators do not vote, and a few more failures pause the chain. Postpone maintenance."

      - alert: DervantaNotSynced
        expr: dervanta_synced == 0 and dervanta_paused == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no recent block. Check its sync progress and its clock."

      - alert: DervantaWrongClock
        expr: dervanta_clock_error_seconds != 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a system clock that differs from the chain's time."

      - alert: DervantaRestarting
        expr: changes(process_start_time_seconds{job="dervanta"}[15m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly. Its last log line names the cause."

      - alert: DervantaHistoryUnpublished
        expr: dervanta_history_unpublished_heights > 256
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not publish its history. Check history_directory."

      - alert: DervantaForgeryFinalized
        expr: dervanta_archive_forged_blocks_total > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} found a forgery in a final block. The log event forgery_finalized has the evidence."

      - alert: DervantaBlocksUnverified
        expr: |
          increase(dervanta_archive_unverified_blocks_total[1h]) > 0
          or dervanta_archive_unverified_blocks_total > 0 and time() - process_start_time_seconds < 3600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not verified some final blocks. The log event blocks_unverified has their heights."
