# Proving a PLC before it is driven

## The problem

Every safety argument rests on the PLC's program, which the utility writes. `--check` read one sample. A program that forgot its starts at a power cut, or had no cut-out, looked like any other.

## The decision

`--test-plc` exercises each rule over Modbus, and then writes a stamp into the PLC. The controller drives only a PLC with its site's stamp.

| question | options | choice, and why |
| --- | --- | --- |
| Where is the pass kept? | On the controller's disk; in the deployment; in the PLC | In the PLC. A lost disk then needs no technician, and a replaced PLC is untested by itself. The stamp depends on the site's name, so a spare from another site is untested too. |
| How does the technician confirm a step? | Enter; the PLC shows the switch | The PLC. That proves the wiring as well. |
| Which keys do its commands have? | A new epoch; sequences from 2^30 in the present one | High sequences. With a new epoch the next boot finds a key that its disk lacks, and the historian books a gap. |
| Which clock times the checks? | The host's; the PLC's | The PLC's, once its rate has been checked. A pause of the host then fails no check. |
| Where are the planted defects? | Flags in the reference program; a second model; substitutions in its text | Substitutions. The reference stays free of test code, and each defect is a slip that a programmer could make. |

The Structured Text program has since [met a compiler](structured-text-compiled.md).

## Tests

`tests/deployment/test_plc_acceptance.py`: the reference passes as a gate and as a pump, and each planted defect fails with its own message.
