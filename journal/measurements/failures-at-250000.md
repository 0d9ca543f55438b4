# Failures at 250,000 machines

**Status:** current.

## The question

Only the swap had a verdict at 250,000 machines. Is each fleet also held, under real conditions, through a killed leader, a dark zone and a rolling restart?
What do a power cut, a stalled disk, twice the load and half an hour of swaps do to it? A run needs 32 cores that do nothing else, so these were made on one such machine.
A second batch asks the same of the direct fleet once its heap is in huge pages, and of an upgrade from release 5.
A third asks whether room for repeated keep-alives ends the storm after an overload or a power cut.
