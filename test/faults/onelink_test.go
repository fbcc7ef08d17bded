//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func (tr *trial) membersIn(zone string, roles ...string) []*harness.Member {
	return slices.DeleteFunc(tr.Members(roles...), func(m *harness.Member) bool { return m.Zone != zone })
}

// streams counts the streams of the log that a zone's gateways feed.
func (tr *trial) streams(ctx context.Context, zone string) (streams int, err error) {
	for _, gateway := range tr.membersIn(zone, harness.Gateway) {
		fed, err := gateway.Metric(ctx, "spur_feeder_streams")
		if err != nil {
			return 0, err
		}
		streams += int(fed)
	}
	return streams, nil
}

func (tr *trial) awaitStreams(zone string, want int) {
	tr.Await(fmt.Sprint(zone, " to feed ", want, " processes"), func(ctx context.Context) error {
		streams, err := tr.streams(ctx, zone)
		if err == nil && streams != want {
			err = fmt.Errorf("it feeds %d", streams)
		}
		return err
	})
}

// The third zone still reaches both, so its gateways must take over those processes that have lost the leader.
func TestACutBetweenTheLeadersZoneAndOneOtherMovesOnlyThatZonesProcesses(t *testing.T) {
	shape := threeZones()
	shape.Members[harness.Gateway] = 9
	tr := begin(t, 91, shape)
	leaders := tr.gatherLeaders()
	others := slices.DeleteFunc([]string{"zone1", "zone2", "zone3"}, func(zone string) bool { return zone == leaders })
	cutOff, third := others[0], others[1]
	processes := len(tr.membersIn(cutOff, harness.Shard))
	tr.awaitStreams(cutOff, processes)
	tr.admin = tr.membersIn(third, harness.Gateway)[0].Admin
	for _, a := range tr.membersIn(cutOff) {
		for _, b := range tr.membersIn(leaders) {
			tr.Cut(a.Name, b.Name)
			tr.Cut(b.Name, a.Name)
		}
	}
	tr.awaitStreams(third, 2*processes)
	word := tr.newWord()
	tr.push(spread("during/"+word, word, 100))
	// Only a replica in its own zone can answer a gateway there for the shards that it shares with the leader's zone.
	tr.admin = tr.membersIn(cutOff, harness.Gateway)[0].Admin
	tr.finds(word, 100)
	tr.awaitStreams(leaders, processes)

	tr.Heal()
	tr.AwaitHealthy()
	for _, zone := range []string{leaders, cutOff, third} {
		tr.awaitStreams(zone, processes)
	}
	tr.end()
}

// Its gateway hears the catalog again, and so takes searches, while it still has no link to the other zones' shard processes.
func TestNoShardIsMissingWhileAZonesLinksReturnOneByOne(t *testing.T) {
	tr := begin(t, 92, threeZones())
	returning := "zone1"
	if tr.Leader(harness.Catalog).Zone == returning {
		returning = "zone2"
	}
	word := tr.newWord()
	tr.push(spread("before/"+word, word, 100))
	tr.finds(word, 100)

	gateway, inside := tr.membersIn(returning, harness.Gateway)[0], tr.membersIn(returning)
	outside := slices.DeleteFunc(tr.Members(), func(m *harness.Member) bool { return m.Zone == returning })
	eachWay := func(change func(from, to string), a, b *harness.Member) {
		change(a.Name, b.Name)
		change(b.Name, a.Name)
	}
	for _, a := range inside {
		toEach(outside, func(b *harness.Member) { eachWay(tr.Cut, a, b) })
	}
	tr.admin = outside[slices.IndexFunc(outside, func(m *harness.Member) bool { return m.Role == harness.Gateway })].Admin
	tr.Await("the zone's processes to be down", func(context.Context) error {
		if slices.ContainsFunc(tr.status().Machines, func(m contract.Machine) bool { return !m.Up }) {
			return nil
		}
		return errors.New("all are up")
	})

	var last []*harness.Member
	stop := tr.neverMissing(gateway)
	for _, a := range inside {
		for _, b := range outside {
			if a == gateway && b.Role == harness.Shard {
				last = append(last, b)
			} else {
				eachWay(tr.Mend, a, b)
			}
		}
	}
	tr.admin = gateway.Admin
	for _, process := range last {
		tr.finds(word, 100)
		eachWay(tr.Mend, gateway, process)
	}
	tr.AwaitHealthy()
	stop()
	tr.end()
}
