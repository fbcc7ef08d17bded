package width

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/standin"
)

// leastPause is a pause that is worth its two signals. Shorter ones add up.
const leastPause = time.Millisecond

// Tenant makes a real program run as it would on a simulated machine. It stops the program while the
// machine stalls, and for as long as the machine's tunnel needs for the program's packets. Unlike a Network, it needs no core for that.
type Tenant struct {
	Program    local.Process
	Hardware   standin.Hardware
	PacketCost time.Duration
}

// Run goes on until ctx or the program ends.
func (t Tenant) Run(ctx context.Context) error {
	tunnel := t.Hardware
	tunnel.Cores = 1
	machine := standin.NewMachine(tunnel)
	charged, err := countPackets(t.Program.PID)
	var owed time.Duration
	for err == nil && wait.Sleep(ctx, chargeEvery) {
		var packets float64
		packets, err = countPackets(t.Program.PID)
		done, _ := machine.Book(time.Duration((packets - charged) * float64(t.PacketCost)))
		charged = packets
		owed += time.Until(done)
		if owed >= leastPause && err == nil {
			began := time.Now()
			err = pause(t.Program, owed)
			owed -= time.Since(began)
		}
	}
	return err
}

func pause(p local.Process, length time.Duration) error {
	if err := p.Pause(); err != nil {
		return err
	}
	time.Sleep(length)
	return p.Resume()
}
