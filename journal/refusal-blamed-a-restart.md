# Beside a cut-off historian, every refusal exited 1

**Found by** a tester (CR5). The message said that a historian may have taken the order before it restarted. None had.

**Cause.** Any answer gave the program a ticket, so a delayed repeat could have been taken there, and the peer's refusal was not final.

**Fix.** A historian that cannot judge the order gives no ticket.

**Test.** `OutdatedView.ARefusalIsFinalAfterAHistorianThatCouldNotJudgeTheOrder`.
