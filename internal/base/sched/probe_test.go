package sched

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProbeWaitsAsLongAsARequestWould(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var p Probe
	stop, err := p.Start()
	require.NoError(t, err)
	defer stop()
	time.Sleep(time.Millisecond)
	require.Zero(t, p.Wait(), "nothing has been measured")

	// With its one thread busy, the process reads nothing.
	began := time.Now()
	for time.Since(began) < time.Millisecond {
		continue
	}
	require.Positive(t, p.Wait())
	require.Eventually(t, func() bool { return p.Wait() == 0 }, time.Minute, 2*probeLife, "an old measurement is forgotten")
}
