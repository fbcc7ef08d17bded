# Prometheus for the three hosts of docs/operations.md. List every process: a machine's metrics
# addresses are in its processes.json. The alerts and the dashboard expect the job's name.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: spur
    static_configs:
      # etcd, catalog, gateway and two shard processes
      - targets: ["host1:8071", "host1:8073", "host1:8075", "host1:8100", "host1:8101"]
      - targets: ["host2:8071", "host2:8073", "host2:8075", "host2:8100", "host2:8101"]
      - targets: ["host3:8071", "host3:8073", "host3:8075", "host3:8100", "host3:8101"]
