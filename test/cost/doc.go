// Package cost tests, on real processes, which requests are refused and that no caller can hurt another.
// A search must come within its timeout during a flood, so run this package on a machine that is otherwise idle.
package cost
