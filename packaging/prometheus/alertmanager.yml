# An example. Replace the webhook with the receiver of your paging service.
route:
  receiver: pager
  # One page for each kind of alarm lists all its sites, so a storm or a failed backhaul sends few.
  group_by: [job, alertname, alarm, priority]
  group_wait: 20s
  # An alert that begins and ends between two notifications of its group never pages.
  group_interval: 20s
  repeat_interval: 4h
  routes:
    - matchers: [priority = low]
      receiver: discard

receivers:
  - name: pager
    webhook_configs:
      - url: http://127.0.0.1:9095/
  - name: discard
