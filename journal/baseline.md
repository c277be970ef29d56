# The baseline

The first commit that does the whole main job, events in and exact windows and multipliers out in both regions, is

    1fcd89400258309c8cec850eeb1c9f398c947af8

Its parent wires the node, but doesn't build until this commit's change to go.mod.

Both runs below were on one 32-core virtual machine (AMD EPYC, family 26, model 2) with 125 GiB. **The machine was shared**
with other work, at a load average of about 100 in the first run and 130 to 300 in the second, so the latencies are
noisy and the CPU times too. Compare a later commit only with this one run again beside it. Each region's 100 sources
shared one client. The output is whole but for its `series`.

In this commit the fill ends only once acks take under 50 ms, so on a busy machine it can go on for minutes after the
windows are full. That lowers `fill_events_per_s` and nothing else.

## `twinsurge bench --scale 0.1 --json`

```json
{"scenario":"steady","shape":"standard","seed":"207931098936247","scale":0.1,"reads":1,"cells":300000,"sources":200,"clients":1,"parts":1,
 "fill_ns":900000000000,"duration_ns":60000000000,"fault_at_ns":10000000000,"fault_for_ns":30000000000,"from_s":0,"seconds":60,
 "offered_per_s":200000,"events_per_s":200170,"events_shed":0,"events_per_cpu_s":50481,
 "ack_p99_ms":72.3,"read_p99_ms":47.3,"other_region_read_p99_ms":141.5,"many_read_p99_ms":74.7,"fresh_p99_ms":286.3,"price_p99_ms":1286.3,
 "max_pause_ms":223.9,"max_watermark_age_ms":291.1,"max_missing_multiplier_ms":169.5,"max_checkpoint_age_s":12.269,
 "nodes":6,"server_cores":3.965,"busiest_node_cores":0.697,"busiest_node_messages_per_s":697.501,
 "rss_bytes":10149715968,"disk_bytes":5227722545,"state_bytes_per_copy":1195468824,"wan_bytes_per_event":10.292,
 "drain_s":0,"recovery_s":0,"epoch_changes":0,"sender_cores":1.602,"fill_events_per_s":1985551,"state_bytes_per_event":6.631,
 "events_checked":216292750,"cells_checked":433,"wrong":0,
 "gates":[{"name":"wrong","value":0,"limit":1,"pass":true},
  {"name":"fresh_p99_ms","value":286.3,"limit":500,"pass":true},
  {"name":"ack_p99_ms","value":72.3,"limit":100,"pass":true},
  {"name":"read_p99_ms","value":47.3,"limit":20,"pass":false},
  {"name":"many_read_p99_ms","value":74.7,"limit":100,"pass":true},
  {"name":"price_p99_ms","value":1286.3,"limit":2000,"pass":true},
  {"name":"max_watermark_age_ms","value":291.1,"limit":2000,"pass":true}]}
```

## `twinsurge bench --scale 0.1 --reads 0 --json`

```json
{"scenario":"steady","shape":"standard","seed":"209361034580302","scale":0.1,"reads":0,"cells":300000,"sources":200,"clients":1,"parts":1,
 "fill_ns":900000000000,"duration_ns":60000000000,"fault_at_ns":10000000000,"fault_for_ns":30000000000,"from_s":0,"seconds":60,
 "offered_per_s":200000,"events_per_s":200173,"events_shed":0,"events_per_cpu_s":67653,
 "ack_p99_ms":97.5,"read_p99_ms":0,"other_region_read_p99_ms":0,"many_read_p99_ms":0,"fresh_p99_ms":318.3,"price_p99_ms":1350.3,
 "max_pause_ms":351.9,"max_watermark_age_ms":403.1,"max_missing_multiplier_ms":206.3,"max_checkpoint_age_s":13.205,
 "nodes":6,"server_cores":2.959,"busiest_node_cores":0.522,"busiest_node_messages_per_s":696.692,
 "rss_bytes":7510052864,"disk_bytes":2724574859,"state_bytes_per_copy":1195526296,"wan_bytes_per_event":10.157,
 "drain_s":0,"recovery_s":0,"epoch_changes":0,"sender_cores":0.815,"fill_events_per_s":777586,"state_bytes_per_event":6.641,
 "events_checked":258594552,"cells_checked":431,"wrong":0,
 "gates":[{"name":"wrong","value":0,"limit":1,"pass":true},
  {"name":"fresh_p99_ms","value":318.3,"limit":500,"pass":true},
  {"name":"ack_p99_ms","value":97.5,"limit":100,"pass":true},
  {"name":"read_p99_ms","value":0,"limit":20,"pass":true},
  {"name":"many_read_p99_ms","value":0,"limit":100,"pass":true},
  {"name":"price_p99_ms","value":1350.3,"limit":2000,"pass":true},
  {"name":"max_watermark_age_ms","value":403.1,"limit":2000,"pass":true}]}
```
