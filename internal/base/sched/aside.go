package sched

import (
	"os"
	"strings"
	"sync"
)

var experiment = os.Getenv("SPUR_X")
var xYield, xPoll = !strings.Contains(experiment, "noyield"), strings.Contains(experiment, "poll")

func stepAside() {
	if xYield {
		yieldThread()
	}
	if xPoll {
		pollNetwork()()
	}
}

var pollNetwork = sync.OnceValue(func() func() {
	r, w, err := os.Pipe()
	if err != nil {
		return func() {}
	}
	polled := make(chan struct{})
	go func() {
		for one := make([]byte, 1); ; polled <- struct{}{} {
			_, _ = r.Read(one)
		}
	}()
	return func() {
		if _, err := w.Write([]byte{0}); err == nil {
			<-polled
		}
	}
})
