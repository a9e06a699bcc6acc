# Reading what SWMM reads, and refusing what it refuses

**Problem.** The reader skipped whatever it did not know. `FLOW_UNIT CMS` read metres as feet, and `[INFLWS]` dropped all inflow.
It also refused rows that SWMM runs. We went through each of SWMM 5.2.4's row readers, and then checked the result by making one
typing error in each of 1,500 valid models.

| first run of the mutants | count |
| --- | ---: |
| both refuse | 847 |
| both run | 598 |
| SWMM refuses; we run with a warning | 8 |
| only SWMM refuses (both fixed) | 2 |
| only we refuse | 42 |
| a lost date made a run of years, which timed out | 3 |

Of the 42, 17 were a stray word under `[OPTIONS]`, now skipped unless it is a flow unit. Most others are times such as `4,5`, which
SWMM reads as 4. We keep refusing those: agreeing would be a silent wrong answer.

## Unknown sections

SWMM refuses all, but other programs add their own and those must load. A list of vendors' names can never be complete. So an
unknown section is refused if its name is one or two edits from one that moves water, or if a row is an inflow, a rule or the flow
unit. The loss of most other rows leaves an undefined name, which is refused anyway. The rest are skipped with a warning.

## Refuse, warn or agree

Networks that SWMM refuses though their meaning is clear, such as two weirs to one outfall, ran in the last release. They still
run, with a warning. Our first version refused an ideal pump beside another link, and broke a model in our own tests.

Where SWMM runs, we agree unless it discards what the user wrote or breaks physics. Those quirks are the table in
`docs/plant.md`, and each warns. These looked like quirks, but models depend on them, so we follow them:

- A control curve takes the left side of the last condition evaluated in any rule, in the file's units: hours for `TIMEOPEN`, days for `TIME`.
- Within a rule the last action on a link wins. A pump at half speed is neither `ON` nor `OFF`.
- A PID controller forgets an error that has stopped changing.
- A subcatchment of zero width or slope gives no runoff. Our comment had claimed the opposite.

The warning for storage above the crowns first fired on any tank with a long pipe. It now needs ten such nodes.

## Text and rain

Converting a whole file, or a whole line, from Windows-1252 when it is not UTF-8 lets a comment change how a name is read. Converting
each invalid byte gives a name the same spelling in every row and file.

`time` in `rain.csv` is on the model's calendar. Starting the run at the first row would be convenient, but would shift dry-weather
patterns and dated tides against the rain. A record that misses the run is refused. Bellinge's record as 391,905 ISO rows is checked in
0.4 s, and 12.8 years of it through one unit hydrograph give 939,690 m3, the rain's own total, in 34 MB.

Of 196 variations of a model, a scenario, a sites file and both kinds of rain file, none was misread and each refusal named its cause.
