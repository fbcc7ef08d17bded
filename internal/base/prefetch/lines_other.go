//go:build !amd64 && !arm64

package prefetch

// lines does nothing, since Go itself has no way to ask.
func lines(_, _ uintptr) {}
