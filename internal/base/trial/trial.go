// Package trial switches settings at random every few seconds, alike in all processes, and traces searches. It is for one experiment.
package trial

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

// The settings.
const (
	QuietOwners = iota
	PricedHedges
	MoreHedges
	SteepYields
	HalfGap
	Proxies
	HintOnSample
	EarlyHedges
	EarlyRaces
)

var (
	random, _ = strconv.ParseUint(os.Getenv("TRIAL_RANDOM"), 2, 64)
	always, _ = strconv.ParseUint(os.Getenv("TRIAL_ALWAYS"), 2, 64)
)

// On reports whether a setting is on now.
func On(setting int) bool {
	x := uint64(time.Now().Unix()/2) * 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return ((x^x>>31)&random|always)>>setting&1 == 1
}

var (
	mu  sync.Mutex
	out = sync.OnceValue(func() *bufio.Writer {
		file, err := os.OpenFile(os.Getenv("TRIAL_TRACE"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		if err != nil {
			return nil
		}
		return bufio.NewWriterSize(file, 16<<10)
	})
)

// Trace writes a line. Durations are in milliseconds.
func Trace(kind string, values ...any) {
	if out() == nil {
		return
	}
	for i, v := range values {
		if d, ok := v.(time.Duration); ok {
			values[i] = strconv.FormatFloat(d.Seconds()*1000, 'f', 1, 64)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	fmt.Fprint(out(), kind, " ", time.Now().UnixMilli(), " ", fmt.Sprintln(values...))
}
