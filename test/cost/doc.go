// Package cost tests, on real processes, which requests are refused and that no caller can hurt another.
package cost
