# `drain` called a stop safe though the other voters could not reach each other

**Status:** fixed.

**Found by** a model-run test of the operator's tools. With the link between two followers cut, their leader was "safe to stop". No write succeeded after the stop. f7ed10af does the same.

**Cause.** The drained voter asked only whether each other voter was fit, as seen from itself.

**Fix.** Each report names the voters whose reports do not arrive. A drain begins, and ends as safe, only while one remaining voter is linked both ways with a majority of fit ones.

**Not chosen:** a count of the voters that are heard. It cannot tell whether an unfit voter is among them, so with one of five down it would either refuse a sound drain or allow an unsound one.

**Cost.** Four bytes in a report. A cut shows after 2 s. A voter on an earlier release names nobody, so a cut between two such voters is not seen.

**Test.** `TestDrainWaitsUntilTheOtherVotersHearEachOther`.
