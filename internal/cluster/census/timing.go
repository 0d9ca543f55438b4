package census

import "time"

// For balance.go.
const (
	// balanceInterval is the time between two rounds of balancing. A census is no newer than that.
	balanceInterval = time.Second
)

// For census.go.
const (
	// freshFor is how long one census answers for, however many ask.
	freshFor = time.Second
	// takeLimit outlasts a member's wait for a silent one.
	takeLimit = 2 * time.Second
	// StartLimit is how long a replica that has never been fit counts as starting.
	StartLimit = time.Minute
)

// For seen.go.
const (
	// restartTime outlasts the reboot of a machine.
	restartTime = 15 * time.Minute
)

// For down.go.
const (
	// knockLimit is the most that a dark machine adds to a list of endpoints.
	knockLimit = 200 * time.Millisecond
)

// For farewell.go.
const (
	// farewellLimit is the most that a silent upstream adds to a stop.
	farewellLimit = 300 * time.Millisecond
)
