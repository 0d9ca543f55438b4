# A pause in the events doubled the link's window

**Status:** fixed.

**Found by** an unsteady test. `TestTheWindowFollowsALinkThatSlowsDown` allows a queue of 15 ms, where the aim is 5. It usually saw 13, and once 15.3.

**Cause.** Nobody looks at the last writes of a burst, so they still fill the window when the next begins. Its first write then waited, and the first look found a whole window acknowledged and none late. That passed for a link with room to spare.
The runs differed because the model's goroutines woke at the same instant, in any order.

**Fix.** The first look after a pause does not grow the window. The same run now peaks at 6.8 ms.
Each goroutine of the model acts in a nanosecond of its own, so twenty runs on one to four processors gave the same figures.

**Test.** `TestWritesThatPassedDuringAPauseDoNotGrowTheWindow` saw 12.7 ms without the fix.
