rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a cut pages as a cut, and not as a slow node
    interval: 15s
    input_series:
      - {series: 'twinsurge_shard_twin_closed_age_seconds{region="east",node="east-1",shard="0"}', values: 0.2 0.2 15+15x20}
      - {series: 'twinsurge_watermark_age_seconds{region="east",node="east-1",origin="west"}', values: 0.2 0.2 15+15x20}
      - {series: 'twinsurge_watermark_age_seconds{region="east",node="east-1",origin="east"}', values: 0.1x22}
    alert_rule_test:
      - {eval_time: 1m, alertname: TwinsurgeTwinBehind}
      - {eval_time: 3m, alertname: TwinsurgeWindowsStale}
      - eval_time: 3m
        alertname: TwinsurgeTwinBehind
        exp_alerts:
          - exp_labels: {region: east, severity: page}
            exp_annotations:
              summary: "east is behind on the other region's events, so its answers are partial. Check the link, and the other region."
              runbook: docs/guides/runbook.md#a-cut

  - name: a dormant log pages once, and not while an abandon settles
    interval: 15s
    input_series:
      - {series: 'twinsurge_shard_leader{region="east",node="east-1",shard="0"}', values: 1x20}
      - {series: 'twinsurge_shard_dormant{region="east",node="east-1",shard="0"}', values: 1x20}
      - {series: 'twinsurge_shard_refusing{region="east",node="east-1",shard="0"}', values: 1x20}
      - {series: 'twinsurge_shard_pricing_muted{region="east",node="east-1",shard="0"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 45s, alertname: TwinsurgeLogDormant}
      - {eval_time: 2m, alertname: TwinsurgeLogRefusing}
      - {eval_time: 2m, alertname: TwinsurgePricingMuted}
      - eval_time: 2m
        alertname: TwinsurgeLogDormant
        exp_alerts:
          - exp_labels: {region: east, severity: page}
            exp_annotations:
              summary: "A log of east can't prove its history, so it takes no events and gives no multipliers. 'twinsurge status' gives the next step."
              runbook: docs/guides/runbook.md#a-dormant-log

  - name: a failover, or one lagging follower, pages nobody
    interval: 15s
    input_series:
      - {series: 'twinsurge_shard_leader{region="east",node="east-1",shard="0"}', values: 1 1 0x20}
      - {series: 'twinsurge_shard_leader{region="east",node="east-2",shard="0"}', values: 0 0 0 1x19}
      - {series: 'twinsurge_shard_twin_closed_age_seconds{region="east",node="east-1",shard="0"}', values: 0+15x22}
      - {series: 'twinsurge_shard_twin_closed_age_seconds{region="east",node="east-2",shard="0"}', values: 0.2x22}
      - {series: 'twinsurge_range_leases{region="east",node="east-1"}', values: 64 64 0x20}
      - {series: 'twinsurge_range_leases{region="east",node="east-2"}', values: 64 64 64 128x19}
      - {series: 'twinsurge_cluster_ranges{region="east",node="east-2"}', values: 128x22}
    alert_rule_test:
      - {eval_time: 1m, alertname: TwinsurgeLogWithoutLeader}
      - {eval_time: 2m, alertname: TwinsurgeRangesUnpriced}
      - {eval_time: 3m, alertname: TwinsurgeTwinBehind}

  - name: a log and ranges that stay leaderless do
    interval: 15s
    input_series:
      - {series: 'twinsurge_shard_leader{region="west",node="west-1",shard="2"}', values: 1 0x20}
      - {series: 'twinsurge_range_leases{region="west",node="west-1"}', values: 128 96x20}
      - {series: 'twinsurge_cluster_ranges{region="west",node="west-1"}', values: 128x21}
    alert_rule_test:
      - eval_time: 2m
        alertname: TwinsurgeLogWithoutLeader
        exp_alerts:
          - exp_labels: {region: west, shard: "2", severity: page}
            exp_annotations:
              summary: "Log 2 of west has no leader, so it takes no events. Bring back the nodes that it waits for."
              runbook: docs/guides/runbook.md#the-wait-for-a-missing-replica
      - eval_time: 2m
        alertname: TwinsurgeRangesUnpriced
        exp_alerts:
          - exp_labels: {region: west, severity: page}
            exp_annotations:
              summary: "Some cells of west have no publisher, and so no multiplier."
              runbook: docs/guides/runbook.md#a-region-that-is-slow

  - name: regions that differ page until a rebuild, whatever a replica that is behind says
    interval: 15s
    input_series:
      - {series: 'twinsurge_shard_leader{region="east",node="east-1",shard="0"}', values: 1x40}
      - {series: 'twinsurge_shard_differing_ranges{region="east",node="east-1",shard="0"}', values: 0 0 3x18 0x19}
      - {series: 'twinsurge_shard_lost_events{region="east",node="east-1",shard="0"}', values: 0x40}
      - {series: 'twinsurge_shard_leader{region="east",node="east-2",shard="0"}', values: 0x40}
      - {series: 'twinsurge_shard_differing_ranges{region="east",node="east-2",shard="0"}', values: 3x40}
      - {series: 'twinsurge_shard_lost_events{region="east",node="east-2",shard="0"}', values: 0x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: TwinsurgeRegionsDiffer}
      - eval_time: 2m
        alertname: TwinsurgeRegionsDiffer
        exp_alerts:
          - exp_labels: {region: east, severity: page}
            exp_annotations:
              summary: "east and its twin hold different data. 'twinsurge status' says which to rebuild."
              runbook: docs/guides/runbook.md#regions-that-differ
      - {eval_time: 7m, alertname: TwinsurgeRegionsDiffer}

  - name: a comparison that has stopped is no all-clear
    interval: 15s
    input_series:
      - {series: 'twinsurge_shard_compared_age_seconds{region="east",node="east-1",shard="0"}', values: 10+15x40}
      - {series: 'twinsurge_shard_compared_age_seconds{region="west",node="west-1",shard="0"}', values: 10+15x40}
      - {series: 'twinsurge_shard_compared_age_seconds{region="west",node="west-2",shard="0"}', values: 10x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: TwinsurgeRegionsNotCompared
        exp_alerts:
          - exp_labels: {region: east, severity: ticket}
            exp_annotations:
              summary: "east has not been compared with its twin for minutes. That takes the link, and two replicas of every range."
              runbook: docs/guides/runbook.md#regions-that-differ

  - name: a client that keeps being refused is named, and one burst is not
    interval: 15s
    input_series:
      - {series: 'twinsurge_client_refusals_total{region="east",node="east-1",client="token A (loader)",resource="log intake"}', values: 0+100x20}
      - {series: 'twinsurge_client_refusals_total{region="east",node="east-1",client="token B (app)",resource="CPU"}', values: 1 30x19}
    alert_rule_test:
      - eval_time: 3m
        alertname: TwinsurgeClientOverItsShare
        exp_alerts:
          - exp_labels: {region: east, client: token A (loader), resource: log intake, severity: ticket}
            exp_annotations:
              summary: "In east, token A (loader) has used up its share of log intake, and is being refused."
              runbook: docs/guides/runbook.md#a-client-that-asks-too-much

  - name: a client that nears its share of a store is named, and only a full store pages as full
    interval: 15s
    input_series:
      - {series: 'twinsurge_budget_held{region="east",node="east-1",shard="0",store="identities",client="token 1f (billing)"}', values: 0+10x10 100x20}
      - {series: 'twinsurge_budget_allowed{region="east",node="east-1",shard="0",store="identities",client="token 1f (billing)"}', values: 100x30}
      - {series: 'twinsurge_budget_held{region="east",node="east-2",shard="1",store="identities",client="token 2e (rides)"}', values: 20x30}
      - {series: 'twinsurge_budget_allowed{region="east",node="east-2",shard="1",store="identities",client="token 2e (rides)"}', values: 100x30}
      - {series: 'twinsurge_budget_free{region="east",node="east-1",shard="0",store="identities"}', values: 200x30}
      - {series: 'twinsurge_budget_free{region="west",node="west-1",shard="0",store="cells"}', values: 50 0x29}
    alert_rule_test:
      - {eval_time: 2m, alertname: TwinsurgeBudgetRunningOut}
      - eval_time: 4m
        alertname: TwinsurgeBudgetRunningOut
        exp_alerts:
          - exp_labels: {region: east, store: identities, client: token 1f (billing), severity: page}
            exp_annotations:
              summary: "In east, token 1f (billing) has used most or all of its share of the room for identities. At its share it is refused."
              runbook: docs/guides/runbook.md#a-budget-is-running-out
      - eval_time: 4m
        alertname: TwinsurgeStoreFull
        exp_alerts:
          - exp_labels: {region: west, store: cells, severity: page}
            exp_annotations:
              summary: "west has no room left for cells, so every client that needs more is refused. Add nodes."
              runbook: docs/guides/runbook.md#a-budget-is-running-out

  - name: a stopped feed pages at once, by its kind, and only once across a failover
    interval: 15s
    input_series:
      - {series: 'twinsurge_feed_stopped{region="east",node="east-1",kind="DRIVER_AVAILABLE"}', values: 0 0 1 1 0 0 0}
      - {series: 'twinsurge_feed_stopped{region="east",node="east-2",kind="DRIVER_AVAILABLE"}', values: 0 0 0 0 1 1 0}
      - {series: 'twinsurge_feed_stopped{region="west",node="west-1",kind="DRIVER_AVAILABLE"}', values: 0 0 1 1 1 1 0}
      - {series: 'twinsurge_feed_stopped{region="east",node="east-1",kind="RIDE_REQUEST"}', values: 0x6}
    alert_rule_test:
      - {eval_time: 15s, alertname: TwinsurgeFeedFell}
      - eval_time: 30s
        alertname: TwinsurgeFeedFell
        exp_alerts: &drivers
          - exp_labels: {kind: DRIVER_AVAILABLE, severity: page}
            exp_annotations:
              summary: "DRIVER_AVAILABLE events have stopped or fallen sharply while other kinds go on, so prices may be wrong. 'twinsurge cap set 1.0' turns surge off."
              runbook: docs/guides/runbook.md#prices-are-wrong
      - {eval_time: 75s, alertname: TwinsurgeFeedFell, exp_alerts: *drivers}
      - {eval_time: 90s, alertname: TwinsurgeFeedFell}

  - name: a sudden rise in surging cells pages once for both regions
    interval: 1m
    input_series:
      - {series: 'twinsurge_cells_priced{region="east",node="east-1",at_most="1.2"}', values: 990x20 783x20}
      - {series: 'twinsurge_cells_priced{region="east",node="east-1",at_most="+Inf"}', values: 1000x41}
      - {series: 'twinsurge_range_leases{region="east",node="east-1"}', values: 64x60}
      - {series: 'twinsurge_cluster_ranges{region="east",node="east-1"}', values: 64x60}
      - {series: 'twinsurge_cells_priced{region="west",node="west-1",at_most="1.2"}', values: 990x20 783x20}
      - {series: 'twinsurge_cells_priced{region="west",node="west-1",at_most="+Inf"}', values: 1000x41}
      - {series: 'twinsurge_range_leases{region="west",node="west-1"}', values: 64x60}
      - {series: 'twinsurge_cluster_ranges{region="west",node="west-1"}', values: 64x60}
    alert_rule_test:
      - {eval_time: 20m, alertname: TwinsurgeManyCellsSurge}
      - eval_time: 22m
        alertname: TwinsurgeManyCellsSurge
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "217 cells are priced above 1.2, over twice as many as five minutes ago. Unless demand explains that, look for a feed that has stopped."
              runbook: docs/guides/runbook.md#prices-are-wrong

  - name: a rush that builds up slowly pages nobody
    interval: 1m
    input_series:
      - {series: 'twinsurge_cells_priced{region="east",node="east-1",at_most="1.2"}', values: 5000x10 5000-10x50}
      - {series: 'twinsurge_cells_priced{region="east",node="east-1",at_most="+Inf"}', values: 5100x61}
      - {series: 'twinsurge_range_leases{region="east",node="east-1"}', values: 64x60}
      - {series: 'twinsurge_cluster_ranges{region="east",node="east-1"}', values: 64x60}
      - {series: 'twinsurge_cells_priced{region="west",node="west-1",at_most="1.2"}', values: 5000x10 5000-10x50}
      - {series: 'twinsurge_cells_priced{region="west",node="west-1",at_most="+Inf"}', values: 5100x61}
      - {series: 'twinsurge_range_leases{region="west",node="west-1"}', values: 64x60}
      - {series: 'twinsurge_cluster_ranges{region="west",node="west-1"}', values: 64x60}
    alert_rule_test:
      - {eval_time: 17m, alertname: TwinsurgeManyCellsSurge}
      - {eval_time: 25m, alertname: TwinsurgeManyCellsSurge}
      - {eval_time: 50m, alertname: TwinsurgeManyCellsSurge}

  - name: prices that return after an outage page nobody
    interval: 1m
    input_series:
      - {series: 'twinsurge_cells_priced{region="east",node="east-1",at_most="1.2"}', values: 500x10 0x20 500x20}
      - {series: 'twinsurge_cells_priced{region="east",node="east-1",at_most="+Inf"}', values: 1000x10 0x20 1000x20}
      - {series: 'twinsurge_range_leases{region="east",node="east-1"}', values: 64x10 0x20 64x20}
      - {series: 'twinsurge_cluster_ranges{region="east",node="east-1"}', values: 64x60}
      - {series: 'twinsurge_cells_priced{region="west",node="west-1",at_most="1.2"}', values: 500x10 0x20 500x20}
      - {series: 'twinsurge_cells_priced{region="west",node="west-1",at_most="+Inf"}', values: 1000x10 0x20 1000x20}
      - {series: 'twinsurge_range_leases{region="west",node="west-1"}', values: 64x10 0x20 64x20}
      - {series: 'twinsurge_cluster_ranges{region="west",node="west-1"}', values: 64x60}
    alert_rule_test:
      - {eval_time: 33m, alertname: TwinsurgeManyCellsSurge}
      - {eval_time: 36m, alertname: TwinsurgeManyCellsSurge}
      - {eval_time: 45m, alertname: TwinsurgeManyCellsSurge}
