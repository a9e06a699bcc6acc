# Prometheus rules for the job "stormmesh", or for one job "stormmesh-NAME" for each deployment. A job's
# targets are the `stormmesh watch` processes of one deployment. docs/paging.md describes the alerts.
groups:
  - name: stormmesh
    rules:
      # What a historian says of a site is ignored while only other historians hear that site.
      - record: instance:stormmesh_site_reporting:outdated
        expr: stormmesh_site_reporting == 0 and on (job, site) stormmesh_site_reporting == 1

      # An alert lasts until its alarm is known to be over, also if it becomes a consequence or changes its
      # priority. While no target has current data of its site, it is unknown and not over, so that an outage
      # sends neither a false "resolved" nor a second page. A pending alert ends if it becomes a consequence.
      - record: job:stormmesh_active_alarm:held
        expr: >
          (job:stormmesh_active_alarm:latched
            and on (job, alarm, site, outfall, priority) ALERTS{alertname="StormmeshAlarm", alertstate="firing"}
            and on (job, alarm, site, outfall)
            (stormmesh_raised_alarm unless on (job, instance, site) instance:stormmesh_site_reporting:outdated))
          or (job:stormmesh_active_alarm:latched
              and on (job, site) max by (job, site) (stormmesh_site_reporting) == 0
              unless on (job, alarm, site) stormmesh_shelved_alarm)
          or (job:stormmesh_active_alarm:latched and on (job) up
              unless on (job) stormmesh_phase{phase="running"} == 1
              unless on (job, site) stormmesh_site_reporting)

      # A priority that rises pages again, and one that falls does not.
      - record: job:stormmesh_active_alarm:latched
        expr: >
          max without (instance) (
            (stormmesh_active_alarm{priority="high"}
             or (stormmesh_active_alarm
                 unless on (job, alarm, site, outfall) job:stormmesh_active_alarm:held{priority="high"}))
            unless on (job, instance, site) instance:stormmesh_site_reporting:outdated)
          or job:stormmesh_active_alarm:held

      # It lasts 40 s at least, since Alertmanager drops an alert that ends within its `group_wait`.
      - alert: StormmeshAlarm
        expr: >
          job:stormmesh_active_alarm:latched{priority="high"}
          or (max_over_time(job:stormmesh_active_alarm:latched{priority="high"}[40s])
              and on (job, alarm, site, outfall, priority) ALERTS{alertname="StormmeshAlarm"}
              unless job:stormmesh_active_alarm:latched offset 40s)
        labels: {priority: high}
        annotations: &alarm_annotations
          summary: >-
            {{ $labels.alarm }} at {{ or $labels.site "the historian" }}
            {{- if $labels.outfall }}, outfall {{ $labels.outfall }}{{ end }}
            {{- if gt $value 1.0 }}; {{ $value }} sites are affected{{ end }}

      # Without a level, a count that stands still does not end `spill`, so one alert can span several spills.
      # A start that is later than the first one of that alert adds an alert, with that start as a label.
      - record: instance:stormmesh_spill_start_seconds:first
        expr: >
          (instance:stormmesh_spill_start_seconds:first or stormmesh_spill_start_seconds)
          and on (job, site) job:stormmesh_active_alarm:latched{alarm="spill"}

      - record: job:stormmesh_spill_start_seconds:recurred
        expr: >
          max by (job, site) (
            (stormmesh_spill_start_seconds > instance:stormmesh_spill_start_seconds:first
             and on (job, instance, site)
               (stormmesh_raised_alarm{alarm="suspect_sensor"} or stormmesh_shelved_alarm{alarm="suspect_sensor"})
             unless on (job, instance, site) instance:stormmesh_site_reporting:outdated)
            or job:stormmesh_spill_start_seconds:recurred)
          and on (job, site) job:stormmesh_active_alarm:latched{alarm="spill"}

      - alert: StormmeshAlarm
        expr: >
          0 * job:stormmesh_active_alarm:latched{alarm="spill", priority="high"}
          + on (job, site) group_left job:stormmesh_spill_start_seconds:recurred
        labels: {priority: high, recurrence: '{{ printf "%.0f" $value }}'}
        annotations:
          summary: another spill at {{ $labels.site }}, outfall {{ $labels.outfall }}

      # A spill or a flood that no scrape has shown, as in an outage of the historian, of `watch` or of the radio,
      # pages after its end. Its own alert counts as a scrape two minutes later, and so ends.
      - record: job:stormmesh_raised_alarm:timestamp
        expr: >
          max by (job, alarm, site) (
            (timestamp(stormmesh_raised_alarm{alarm=~"spill|flood"})
             unless on (job, instance, site) instance:stormmesh_site_reporting:outdated)
            or timestamp(stormmesh_shelved_alarm{alarm=~"spill|flood"})
            or timestamp(ALERTS{alertname="StormmeshMissedAlarm"} offset 2m))

      # An age falls if the historian's clock is set back, so an occurrence that a scrape has shown is kept by its
      # start. The 10 s cover the age of the state that a scrape gets.
      - record: instance:stormmesh_returned_alarm_start_seconds:scraped
        expr: >
          stormmesh_returned_alarm_start_seconds and (
            timestamp(stormmesh_returned_alarm_age_seconds) - stormmesh_returned_alarm_age_seconds - 10
            <= on (job, alarm, site) group_left max_over_time(job:stormmesh_raised_alarm:timestamp[3d]))

      # It repeats that comparison, since a scrape may arrive between the two rules. A spill that a scrape had as
      # active is known by its start too.
      - alert: StormmeshMissedAlarm
        expr: >
          max without (instance) (
            stormmesh_returned_alarm_age_seconds
            unless (stormmesh_returned_alarm_start_seconds
                    == last_over_time(instance:stormmesh_returned_alarm_start_seconds:scraped[3d]))
            unless (stormmesh_returned_alarm_start_seconds{alarm="spill"}
                    == on (job, instance, site) group_left
                    max by (job, instance, site) (last_over_time(stormmesh_spill_start_seconds[3d])))
            unless (timestamp(stormmesh_returned_alarm_age_seconds) - stormmesh_returned_alarm_age_seconds - 10
                    <= on (job, alarm, site) group_left max_over_time(job:stormmesh_raised_alarm:timestamp[3d])))
        labels: {priority: high}
        annotations:
          summary: >-
            {{ $labels.alarm }} at {{ $labels.site }}{{ if $labels.outfall }}, outfall {{ $labels.outfall }}{{ end }}
            began {{ humanizeDuration $value }} ago, and ended before it could page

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
