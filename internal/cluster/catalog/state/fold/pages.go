package fold

import (
	"time"
)

// LagThreshold is the age from which the API reports a push that searches don't see yet.
const LagThreshold = 10 * time.Second

// MaxBehind is how many repositories a report of lag names.
const MaxBehind = 100

// Pages of lists and of updates end at these sizes, which keep an answer to about a megabyte.
const (
	MaxListed    = 1000
	MaxPageBytes = 1 << 20
)
