# The 12/24 rule against its published definition

The method is in the Environment Agency's guidance "Water companies: environmental permits for storm overflows and emergency overflows"
(13 September 2018). That page itself was not at hand. The check used a verbatim quotation of its first three clauses, and all five as
[UKWIR](https://ukwir.org/case-study-improving-knowledge-on-sewer-spills) sets them out. The two agree:

1. Counting starts at the first discharge.
2. All discharges in the first block of 12 hours are one spill.
3. Each later block of 24 hours with a discharge is one more.
4. That continues until a block of 24 hours has none.
5. The next discharge starts the sequence again.

`SpillCounter` needed no change. `SpillsTest.FollowsEachClauseOfThe12And24HourMethod` has an example of each clause, worked from this text.
The least counted flow of 1 L/s is ours: the clauses count any discharge.
