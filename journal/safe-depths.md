# Control flooded streets at the defaults (FD1)

**Found by** a review, on twelve synthetic towns under measured cloudbursts of 2 to 20 years. `mesh` added 1,612 m3 to `passive`'s 9,732.

**Cause.** The revocation came on time, but the water could not leave. A wet well empties only at its pumps' rate, a trunk pool needs 20 minutes, and a burst of
3 minutes floods the heads of the sewers before a gate has opened.

**Fix.** Commissioning lets full sites hand over in a cloudburst, traces each site's water to the streets, and lowers its depth until it adds at most 0.06 m3 for each m3 stored.
