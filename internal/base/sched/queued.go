package sched

import "runtime/metrics"

// Queued returns how many of this process's goroutines are waiting for each of its threads.
// Jobs that wait for a turn aren't among them, so it tells whether brief work is piling up.
func Queued() float64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()) / float64(samples[1].Value.Uint64())
}
