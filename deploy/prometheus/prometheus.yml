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
      - targets: [east-1.example.com:7600, west-1.example.com:7600]
