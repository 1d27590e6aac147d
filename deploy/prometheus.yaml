# One scrape of any coordinator returns every node's metrics. Point the target at a name that resolves to all of them.
# The cluster file must list that name in shared_names, so that the coordinators' certificates have it.
# The token comes from: shunt token create prometheus --role monitor
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - prometheus-alerts.yaml

scrape_configs:
  - job_name: shunt
    metrics_path: /metrics/cluster
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/shunt-ca.pem
    authorization:
      credentials_file: /etc/prometheus/shunt-token
    static_configs:
      - targets: ["shunt.example:7443"]
