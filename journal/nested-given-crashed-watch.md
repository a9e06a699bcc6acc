# A deeply nested `given` crashed `watch`

**Found by** a tester (TL8), with an array of 200,000 levels.

**Cause.** The value was converted to another JSON type, which copies it recursively.

**Fix.** Only its string and its integer are read.

**Test.** `RequestClockTest.ADeeplyNestedGivenTimeIsRefused`.
