//go:build amd64 || arm64

package prefetch

// lines asks for the line at first, and for each after it that begins before end.
func lines(first, end uintptr)
