# Breaking the last fixes

A model-made review, by a tester that wrote none of the code. It found two holes in [the comparison of a quarantined disk](../bugs/forked-history/quarantined-disk-is-compared-too-late.md), which are fixed, and a third that is a known issue.
