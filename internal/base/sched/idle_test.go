package sched

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkThatAwaitsIdlenessLetsEachRequestInFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	idler, err := NewIdler()
	require.NoError(t, err)
	network, client, err := os.Pipe()
	require.NoError(t, err)
	defer network.Close()
	defer client.Close()
	var answered atomic.Int64
	go onEachByte(network, func() { answered.Add(1) })

	const pieces = 100
	promptly := 0
	for sent := range int64(pieces) {
		for began := time.Now(); time.Since(began) < idleLasts; {
			continue // A piece of work, in which Go doesn't look at the network.
		}
		_, err := client.Write([]byte{0})
		require.NoError(t, err)
		idler.Await()
		if answered.Load() > sent {
			promptly++
		}
	}
	require.Greater(t, promptly, pieces/2, "Go now and then runs a goroutine out of turn")
	require.NoError(t, idler.Close())
	time.Sleep(idleLasts)
	idler.Await()
}
