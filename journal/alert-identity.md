# A second failure never paged, and lasting alerts resolved

Found by testers: CN6, S6, CN22, CN7 and S4.

**How it showed.** With N3's PLC down, the failure of its neighbour R2 sent no page in 15 minutes. When N3 failed between R2 and N4,
N4's alert resolved. A spill of 90 s just after another's reached the pager only as "resolved". An isolated historian kept a finished
spill firing, and a returning one paged it again.

**Cause.** A series stood for a group of neighbours and was labelled by its oldest member, and the group was computed anew at each
scrape. The rule took the maximum over all targets, whether or not they heard the site. Alertmanager sent a group's changes every 5 minutes.

**Fix.** `active_alarm` has a series for each site of a cause. The same mistake had three more forms: an alarm that becomes another's
consequence, a priority that rises at 20 sites, and "A or B" that becomes "A". So an alert now starts with `active_alarm` and lasts as long
as `raised_alarm`, which has no priority and includes consequences. `site_reporting` lets the rules ignore a historian that does not hear
a site while another does, and hold an alert while none does. `group_interval` is 20 s.

**Options that I dropped, by reasoning.** Exporting only current alarms resolves the spill of a site that dies. Grouping by site sends a page
for each outfall in a storm, and still delays a site's second spill. `keep_firing_for` needs Prometheus 2.42.

**Cost.** One more series for each site. A kind of alarm that keeps changing can notify every 20 s. Users must copy the new rules and route.
An isolated historian's old alarm can still page if the other historian then loses that site too.

**Tests.** `tests/scada/test_paging_rules.py` runs the rules in `promtool`; `NodeStateTest` has the series; `test_paging.py` fails three
neighbouring PLCs under the real Prometheus and Alertmanager.
