# An example. Replace the webhook with the receiver of your paging service.
route:
  receiver: pager
  # One page for each kind of alarm lists all its sites, so a storm or a failed backhaul sends few.
  group_by: [job, alertname, alarm, priority]
  group_wait: 20s
  group_interval: 5m
  repeat_interval: 4h
  routes:
    - matchers: [priority = low]
      receiver: discard

receivers:
  - name: pager
    webhook_configs:
      - url: http://127.0.0.1:9095/
  - name: discard
