//go:build !crashpoints

package server

func smallJobs() int { return 0 }
