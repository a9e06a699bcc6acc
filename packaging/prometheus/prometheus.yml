# An example for one deployment. Relative paths are relative to this file.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [stormmesh-rules.yml]

scrape_configs:
  - job_name: stormmesh
    authorization:
      credentials_file: prometheus.token
    static_configs:
      - targets: ["127.0.0.1:8080"]

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]
