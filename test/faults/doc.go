// Package faults breaks real clusters while the checker's load runs on them. Its tests need Linux.
//
// Horizons are seconds long, so checkpoints, merges and garbage collection run all the while. A test
// waits for what must happen in the end, and asserts no speed beyond the API's own bounds.
package faults
