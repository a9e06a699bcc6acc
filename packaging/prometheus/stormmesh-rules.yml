# Prometheus rules for the job "stormmesh", or for one job "stormmesh-NAME" for each deployment. A job's
# targets are the `stormmesh watch` processes of one deployment. docs/paging.md describes the alerts.
groups:
  - name: stormmesh
    rules:
      # While no target has current data, an alarm is unknown and not over. It keeps its last state, so that
      # an outage sends neither a false "resolved" nor a second page.
      - record: job:stormmesh_active_alarm:latched
        expr: >
          max without (instance) (stormmesh_active_alarm)
          or (job:stormmesh_active_alarm:latched and on (job) up
              unless on (job) stormmesh_phase{phase="running"} == 1)

      - alert: StormmeshAlarm
        expr: job:stormmesh_active_alarm:latched{priority="high"}
        labels: {priority: high}
        annotations: &alarm_annotations
          summary: >-
            {{ $labels.alarm }} at {{ or $labels.site "the historian" }}
            {{- if $labels.outfall }}, outfall {{ $labels.outfall }}{{ end }}
            {{- if gt $value 1.0 }}; {{ $value }} sites are affected{{ end }}

      # The delay lets the historian attribute an alarm to its cause.
      - alert: StormmeshAlarm
        expr: job:stormmesh_active_alarm:latched{priority="medium"}
        for: 1m
        labels: {priority: medium}
        annotations: *alarm_annotations

      - alert: StormmeshAlarm
        expr: job:stormmesh_active_alarm:latched{priority="low"}
        for: 1m
        labels: {priority: low}
        annotations: *alarm_annotations

      - alert: StormmeshWatchDown
        expr: max by (job) (up{job=~"stormmesh(-.+)?"}) == 0
        for: 1m
        labels: {priority: high}
        annotations:
          summary: No `stormmesh watch` answers, or it refuses the token, so no new alarm can page. Control goes on.

      - alert: StormmeshHistorianDown
        expr: >
          count by (job) (stormmesh_historian_readable)
          unless on (job) stormmesh_phase{phase=~"running|catching_up"} == 1
        for: 1m
        labels: {priority: high}
        annotations:
          summary: The historian has stopped or its store cannot be read, so no new alarm can page. Control goes on.

      - alert: StormmeshHistorianBehind
        expr: >
          max by (job) (stormmesh_phase{phase="catching_up"}) == 1
          unless on (job) stormmesh_phase{phase="running"} == 1
        for: 30m
        labels: {priority: medium}
        annotations:
          summary: The historian has not caught up with every reachable site, so alarms may be missing.

      - alert: StormmeshNotScraped
        expr: absent(up{job=~"stormmesh(-.+)?"})
        for: 1m
        labels: {priority: high}
        annotations:
          summary: Prometheus has no job named stormmesh or stormmesh-NAME, so no alarm can page.
