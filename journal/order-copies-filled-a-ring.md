# Copies of orders filled a gateway's ring (LS8)

**Found by** a tester. After a historian's restart, 240 lockouts filled the ring of a gateway at a plain manhole, whose controller stopped for 140 s.

**Cause.** Each copy takes 10 records, and the ring's size allows nothing for them.

**Fix.** A gateway puts off copies while its ring is three quarters full. The historian asks again, and the other gateways' copies count meanwhile.
A larger ring was rejected: any size has a burst that fills it, and every installed gateway would have to move its replicas.

Looking at that move showed another bug: with two historians a ring that grew left both replicas behind, because the code took the file's last 16 MiB for the only one. It now moves all of them.

**Tests.** `OrderCopies.DoNotFillAGatewaysRingWhileNothingIsAcknowledged` and `StateDirectory.P2TheReplicasOfTwoHistoriansMoveOutOfARingThatHasGrown` fail without the fixes.

**Cost.** If every gateway has the smallest ring, a burst beyond about 120 orders is confirmed only once the historian acknowledges again.
