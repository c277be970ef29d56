# Scrapes a cluster that has certificates. For one without, drop the three
# lines about TLS and the token. Nodes label their own metrics with region and node.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: twinsurge
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: read.token} # twinsurge token --scope read prometheus
    static_configs:
      # List every node. Each reports only its own logs and ranges, and the alerts add them up.
      - targets: [east-1.example.com:7600, east-2.example.com:7600, east-3.example.com:7600]
      - targets: [west-1.example.com:7600, west-2.example.com:7600, west-3.example.com:7600]
