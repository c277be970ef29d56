# "page" needs a person now; "ticket" can wait for the morning.
# "twinsurge status" names the cause of each, and the next step. "runbook" is its procedure, as a path in the repository.
groups:
  - name: twinsurge
    rules:
      - alert: TwinsurgeFeedFell
        expr: max by (kind) (twinsurge_feed_stopped) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.kind }} events have stopped or fallen sharply while other kinds go on, so prices may be wrong. 'twinsurge cap set 1.0' turns surge off."
          runbook: docs/guides/runbook.md#prices-are-wrong

      # Each region counts the cells of both, so the higher count holds while one restarts.
      - record: twinsurge:cells_surging
        expr: |
          max(sum by (region) (twinsurge_cells_priced{at_most="+Inf"} - ignoring (at_most) twinsurge_cells_priced{at_most="1.2"})
            and sum by (region) (twinsurge_range_leases) == max by (region) (twinsurge_cluster_ranges))

      - alert: TwinsurgeManyCellsSurge
        expr: twinsurge:cells_surging > 50 + 2 * max_over_time(twinsurge:cells_surging[10m] offset 5m)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} cells are priced above 1.2, over twice as many as five minutes ago. Unless demand explains that, look for a feed that has stopped."
          runbook: docs/guides/runbook.md#prices-are-wrong

      - alert: TwinsurgeNodeDown
        expr: up{job="twinsurge"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer. Start it, or remove it."
          runbook: docs/guides/runbook.md#a-lost-node-or-disk

      - alert: TwinsurgeLogWithoutLeader
        expr: max by (region, shard) (twinsurge_shard_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Log {{ $labels.shard }} of {{ $labels.region }} has no leader, so it takes no events. Bring back the nodes that it waits for."
          runbook: docs/guides/runbook.md#the-wait-for-a-missing-replica

      - alert: TwinsurgeLogShortOfReplicas
        expr: sum by (region, shard) (twinsurge_shard_voter) < 3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Log {{ $labels.shard }} of {{ $labels.region }} would stop at the next failure. Start or add a node."
          runbook: docs/guides/runbook.md#a-lost-node-or-disk

      - alert: TwinsurgeLogDormant
        expr: max by (region) (twinsurge_shard_dormant) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A log of {{ $labels.region }} can't prove its history, so it takes no events and gives no multipliers. 'twinsurge status' gives the next step."
          runbook: docs/guides/runbook.md#a-dormant-log

      - alert: TwinsurgeLogRefusing
        expr: max by (region) (twinsurge_shard_refusing * twinsurge_shard_leader unless twinsurge_shard_dormant == 1) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} is refusing events: a disk is full, or it isn't paired with its twin."
          runbook: docs/guides/runbook.md#requests-are-refused

      - alert: TwinsurgeTwinBehind
        expr: max by (region) (min by (region, shard) (twinsurge_shard_twin_closed_age_seconds)) > 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} is behind on the other region's events, so its answers are partial. Check the link, and the other region."
          runbook: docs/guides/runbook.md#a-cut

      - alert: TwinsurgeRegionsDiffer
        expr: max by (region) ((twinsurge_shard_differing_ranges + twinsurge_shard_lost_events) * twinsurge_shard_leader) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} and its twin hold different data. 'twinsurge status' says which to rebuild."
          runbook: docs/guides/runbook.md#regions-that-differ

      - alert: TwinsurgeRegionsNotCompared
        expr: max by (region) (min by (region, shard) (twinsurge_shard_compared_age_seconds)) > 480
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.region }} has not been compared with its twin for minutes. That takes the link, and two replicas of every range."
          runbook: docs/guides/runbook.md#regions-that-differ

      - alert: TwinsurgeWindowsStale
        expr: |
          twinsurge_watermark_age_seconds{region="east", origin="east"} > 2
          or twinsurge_watermark_age_seconds{region="west", origin="west"} > 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is behind on its own region's events. If it is short of CPU, add nodes."
          runbook: docs/guides/runbook.md#a-region-that-is-slow

      - alert: TwinsurgeRangesUnpriced
        expr: sum by (region) (twinsurge_range_leases) < max by (region) (twinsurge_cluster_ranges)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some cells of {{ $labels.region }} have no publisher, and so no multiplier."
          runbook: docs/guides/runbook.md#a-region-that-is-slow

      - alert: TwinsurgePricingMuted
        expr: max by (region) (twinsurge_shard_pricing_muted * twinsurge_shard_leader unless twinsurge_shard_dormant == 1) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} restarted and can't hear its twin, so it gives no multipliers. See 'twinsurge region --help'."
          runbook: docs/guides/runbook.md#a-dormant-log

      - alert: TwinsurgeRegionUnsupported
        expr: max by (region) (twinsurge_shard_unsupported) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} reaches neither its twin nor the witness, so it gives no multipliers. See 'twinsurge status'."
          runbook: docs/guides/runbook.md#the-witness-is-out-of-reach

      - alert: TwinsurgeWitnessNotReady
        expr: max by (region) (twinsurge_shard_witness_not_ready) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A takeover by or from {{ $labels.region }} would need an operator, as the witness isn't ready. See 'twinsurge status'."
          runbook: docs/guides/runbook.md#the-witness-is-out-of-reach

      - alert: TwinsurgeCheckpointsLate
        expr: twinsurge_checkpoint_age_seconds > 120
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} isn't completing checkpoints, so its ranges are a copy short. Unless a log is dormant, check its disk."
          runbook: docs/guides/runbook.md#a-full-disk

      - alert: TwinsurgeDiskFilling
        expr: predict_linear(twinsurge_disk_free_bytes[15m], 3600) < 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} will be full within an hour, and events will then be refused."
          runbook: docs/guides/runbook.md#a-full-disk

      - alert: TwinsurgeRequestsRefused
        expr: |
          sum by (region) (rate(twinsurge_requests_total{outcome=~"overloaded|disk_full|unavailable"}[5m]))
          > 0.01 * sum by (region) (rate(twinsurge_requests_total[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} is turning away more than 1% of requests."
          runbook: docs/guides/runbook.md#requests-are-refused

      - alert: TwinsurgeClientOverItsShare
        expr: sum by (region, client, resource) (rate(twinsurge_client_refusals_total[1m])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "In {{ $labels.region }}, {{ $labels.client }} has used up its share of {{ $labels.resource }}, and is being refused."
          runbook: docs/guides/runbook.md#a-client-that-asks-too-much

      - alert: TwinsurgeBudgetRunningOut
        expr: max by (region, store, client) (twinsurge_budget_held / twinsurge_budget_allowed) >= 0.75
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "In {{ $labels.region }}, {{ $labels.client }} has used most or all of its share of the room for {{ $labels.store }}. At its share it is refused."
          runbook: docs/guides/runbook.md#a-budget-is-running-out

      - alert: TwinsurgeStoreFull
        expr: min by (region, store) (twinsurge_budget_free) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} has no room left for {{ $labels.store }}, so every client that needs more is refused. Add nodes."
          runbook: docs/guides/runbook.md#a-budget-is-running-out

      - alert: TwinsurgeIdentityClash
        expr: max by (region) (increase(twinsurge_shard_identity_clashes_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A sender gave one identity to two events, and both were counted. 'twinsurge status' names its source."
          runbook: docs/guides/runbook.md#an-identity-clash

      - alert: TwinsurgeZonesAwayFromHome
        expr: max by (region) (twinsurge_shard_region_away) == 1
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "One region has priced all the zones for hours, so in a cut the other could price none. 'twinsurge status' says how to move them back."
          runbook: docs/concepts/zones.md

      - alert: TwinsurgeAuditLinesLost
        expr: increase(twinsurge_audit_lines_lost_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has made changes that have no audit line. Mend whatever reads its standard error."
          runbook: docs/guides/security.md#the-audit-trail

      - alert: TwinsurgeCertificateExpiring
        expr: twinsurge_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} runs out within two weeks. Renew it with 'twinsurge certs'."
          runbook: docs/guides/security.md#renewing-and-revoking
