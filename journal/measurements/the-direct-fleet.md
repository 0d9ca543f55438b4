# The direct fleet, under real conditions

**Status:** current.
