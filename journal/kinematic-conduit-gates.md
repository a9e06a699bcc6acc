# On SWMM, a gate on a kinematic conduit flooded its joint

**Found by.** The independent test of studies.

**How it showed.** Under `KINWAVE`, two open gates lost 1,400 m3 at their sealed joints, reported as street flooding with exit status 0. SWMM also refused that
model's saved RDII file.

**Cause.** Kinematic routing has no backwater and ignores a surcharge depth, so all that the orifice passes beyond the pipe's full flow leaves at the joint.
The binary RDII file holds node indices, and a gate's junction moves to the end of such a model.

**Fix.** The run stops with exit status 2 at the first overflow of a joint. A model whose gates stay within their pipes' full flow still runs.
SWMM gets a copy of the RDII file with the new indices.

**Tests.** `test_a_gate_that_floods_its_joint_under_kinematic_routing_is_refused`, `test_saved_rdii_enters_its_own_nodes_with_a_gate_on_a_conduit`.

**Rejected by reasoning.** A storage node as the joint: without backwater it would store water that belongs behind the gate.

**Cost.** Such a storm needs `DYNWAVE` or the native plant.
