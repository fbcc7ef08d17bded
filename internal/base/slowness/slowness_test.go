package slowness

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const work = 100 * time.Microsecond

// machine has one core.
type machine struct {
	Gauge
	total Sample
}

// pass returns the figure after so many samples, with these hundredths of the time at work and stolen.
func (m *machine) pass(samples int, took, busy, stolen time.Duration) (figure time.Duration) {
	for range samples {
		time.Sleep(sampleEvery)
		m.total = Sample{took, m.total.Busy + sampleEvery*busy/100, m.total.Stolen + sampleEvery*stolen/100, m.total.All + sampleEvery}
		figure = m.Read(func() Sample { return m.total })
	}
	return figure
}

func TestAFigureFollowsTheProcessorAndTheHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m machine
		require.Zero(t, m.pass(leastSamples-1, work, 25, 0), "too few samples")
		require.Equal(t, work, m.pass(1, work, 25, 0))
		require.Equal(t, work, m.pass(mostSamples, work, 100, 0), "the machine's own load doesn't count")
		require.Equal(t, work, m.pass(mostSamples/4, 50*work, 100, 0), "nor do some samples that it has interrupted")
		require.Equal(t, 2*work, m.pass(mostSamples, 2*work, 25, 0))
		require.Equal(t, work*4/3, m.pass(mostSamples/2, work, 25, 0), "half of the samples were slow")
		require.Equal(t, 3*work, m.pass(mostSamples, work, 25, 25))
		require.Equal(t, 3*work, m.Read(nil), "no sample is due")
		require.Zero(t, m.pass(mostSamples, work, 2, 4), "the machine is idle")
		m.total = Sample{}
		require.Zero(t, m.pass(1, work, 25, 0), "the counters went back")
	})
}

func TestThisMachineCanBeSampled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the counters")
	}
	sample := OfThisMachine()
	require.Positive(t, sample.Work)
	require.Greater(t, sample.All, sample.Stolen)
}
