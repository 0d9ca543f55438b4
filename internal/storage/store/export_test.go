package store

// RequireContinuation is the check that ends a Fetch.
var RequireContinuation = (*Store).requireContinuation

// MostHeld is the limit on a hold.
var MostHeld = mostHeld
