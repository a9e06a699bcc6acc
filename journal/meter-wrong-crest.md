# A wrong crest made a healthy meter's water unknown

**Found by** the independent test of the store.

**How it showed.** Each spill lost its first step, with an alarm, if its overflow pipe rises to the outfall, or a dummy conduit with an offset follows the weir.

**Cause.** Both checks of the meter took the highest inlet on the route for the crest. That misses a high outlet, and counts an offset that a dummy conduit ignores.

**Fix.** The check for a stall takes the highest end of any link. The check for a false rise takes the highest inlet of any link but a dummy.

**Test.** `*TheCrestsOfAMetersChecksBracketTheTrueOne`.
