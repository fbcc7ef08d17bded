// Package exp traces calls and switches settings by the wall clock, for one experiment.
package exp

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

var (
	dir                       = os.Getenv("SPUR_EXP")
	switched, always, tracing atomic.Uint64
	mu                        sync.Mutex
	out                       *bufio.Writer
)

func init() {
	var on uint64
	fmt.Sscan(os.Getenv("ON"), &on)
	always.Store(on)
	if dir == "" {
		return
	}
	go func() {
		var lastGC uint32
		for range time.Tick(time.Second) {
			var a, b, c uint64
			text, _ := os.ReadFile(dir + "/knobs")
			fmt.Sscan(string(text), &a, &b, &c)
			switched.Store(a)
			always.Store(b)
			tracing.Store(c)
			mu.Lock()
			if out != nil {
				out.Flush()
			}
			mu.Unlock()
			_ = lastGC
			_ = runtime.NumCPU
		}
	}()
}

// Follow calls set at each change of a setting.
func Follow(bit uint, set func(bool)) {
	was := false
	for {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + time.Millisecond)))
		if on := On(bit); on != was {
			was = on
			set(on)
		}
	}
}

// On says whether a setting is on now.
func On(bit uint) bool {
	if always.Load()>>bit&1 == 1 {
		return true
	}
	if switched.Load()>>bit&1 == 0 {
		return false
	}
	slot := time.Now().Unix()
	if bit == 8 {
		slot /= 3
	}
	x := uint64(slot) * 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return (x^x>>31)>>bit&1 == 1
}

// Tracing says whether to log.
func Tracing() bool { return tracing.Load() != 0 }

// Now is in steps of 100 µs.
func Now() int64 { return At(time.Now()) }

// At is in steps of 100 µs.
func At(t time.Time) int64 { return t.UnixMicro() / 100 % 1e9 }

// D is in steps of 100 µs.
func D(d time.Duration) int64 { return int64(d / (100 * time.Microsecond)) }

// Log writes a line.
func Log(format string, args ...any) {
	if !Tracing() {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	if out == nil {
		f, _ := os.Create(fmt.Sprintf("%s/trace-%d", dir, os.Getpid()))
		out = bufio.NewWriterSize(f, 1<<20)
	}
	fmt.Fprintf(out, format+"\n", args...)
}
