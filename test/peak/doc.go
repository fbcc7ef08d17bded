// Package peak times a cluster of real processes on one machine, under a code host's traffic, while parts of it
// fail. It has only benchmarks, and they need Linux.
package peak
