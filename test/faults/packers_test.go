//go:build linux && stress

package faults

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/spur-search/spur/test/harness"
)

// awaitPacking waits until a gateway's pushes are stored by another one.
func (tr *trial) awaitPacking(gateway *harness.Member) {
	const packed = "spur_pushes_packed_total"
	tr.Await("a push to go to a packer", func(ctx context.Context) error {
		before, err := gateway.Metric(ctx, packed)
		_, failure := gateway.Admin.Push(ctx, spread("acme/packed", rand.Text(), 1))
		after, _ := gateway.Metric(ctx, packed)
		if after == before {
			return errors.Join(errors.New("it was stored by its own gateway"), err, failure)
		}
		return failure
	})
}

func TestAPackerIsKilledPausedAndCutOff(t *testing.T) {
	shape := redundant()
	shape.Members[harness.Gateway] = 5 // The first by address is then the second's packer.
	tr := begin(t, 75, shape)
	gateways := slices.SortedFunc(slices.Values(tr.Members(harness.Gateway)), func(a, b *harness.Member) int { return cmp.Compare(a.Advertised(), b.Advertised()) })
	packer, sender := gateways[0], gateways[1]
	tr.admin = sender.Admin
	for _, f := range faults {
		tr.awaitPacking(sender)
		tr.survives(f, packer, brief)
	}
	tr.end()
}
