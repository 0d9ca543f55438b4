package store

// RequireContinuation is the check that ends a Fetch.
var RequireContinuation = (*Store).requireContinuation
