# Noise across a drowned gate passed for a cloudburst

**Status.** Partly replaced. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares. The estimate of the outflow's error remains, and the revocation by runoff uses it.

**Found by** the fault search. `--orders` seed 57000159 and `--races` seeds 60100468 and 60103007 broke P4, because a site drew on its overflow share for 31 minutes in light rain.

## How we looked

One seed in 2,000 fails, which is too few to compare fixes. A private build of the audit printed every run of 8 rejected minutes, and every excess above
60% of its tolerance. 2,000 seeds gave 25 such runs. Eight of the nine that we traced had the same cause.

## Cause

Backwater drowns an open gate, which then loses millimetres of head. The rating takes the square root of the positive part of a noisy difference, so it reads 0 half of the
time and 0.3 to 2 m3/s otherwise. Continuity books that mean as runoff. The reserve then holds the gate open, which keeps it drowned. True swings through the gate add to it, because only the forward half counts.

The ninth was a pump that ran on in an empty well, and was counted at its rating.

## Fix

`ReachState::outflow_error_m3s` is the flow that one standard deviation of head accounts for, plus the backflow, or the whole flow of a pump under its dry-run depth.
The detector deducts it, filtered as the runoff is, from the runoff that must be proven. The forecast is unchanged, so a true cloudburst, which loses centimetres, is found as before.

Seed 60005291 had a third cause. The hardware had opened the gate of a long pool, whose level at the gate fell ahead of the rest: a runoff of -2.8 m3/s. When the gate closed, the rest arrived as +2.7.
The recent peak of a negative runoff now counts as error too.

Not done: deducting the error from the runoff that a site reports. The next site measures the reported release again, so the two errors cancel there. Lowering only one of them
would hide a true cloudburst behind drowned gates.

They do not cancel at once when a branch returns from a radio outage: see [steps](steps-passed-for-a-cloudburst.md).

## Tests and cost

`FalseRunoffTest`, `P4TheReboundAfterANegativeRunoffStartsNoReserve`, and the seeds. With [the governor's fix](surge-erased-excess.md) and [the order of least demands](silent-branch-behind-a-relay.md), 184 storms
(`sweep.py --seeds 60000-60003 --storms extreme cloudburst heavy cells --storms-per-city 2`) spilled 2,570,177 m3 against 2,571,367, and 3 did harm, as before.
