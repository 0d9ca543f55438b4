# What the fixes since f7ed10af cost

Not measured yet.
