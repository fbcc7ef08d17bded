package gateway

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// leastMeasured is how long a machine must have searched for its speed to count. That is about a thousand searches.
	leastMeasured = 500 * time.Millisecond
	// Speeds are rounded to speedStep, so that noise moves no data. One beyond mostSpeedRatio is a fault to be found, and no reason to empty a machine.
	speedStep      = 0.1
	mostSpeedRatio = 4
)

// zonesOf returns none if no process has a zone.
func zonesOf(status *wire.ClusterStatus) (zones []api.Zone) {
	byName := map[string]api.Zone{}
	for _, n := range status.Nodes {
		zone := byName[n.Node.GetZone()]
		zone.Name, zone.ServesAlone = n.Node.GetZone(), int(status.ServedOnlyIn[n.Node.GetZone()])
		zone.Processes++
		if !n.Node.GetDown() {
			zone.Up++
		}
		byName[zone.Name] = zone
	}
	if _, someLack := byName[""]; someLack && len(byName) == 1 {
		return nil
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b api.Zone) int { return cmp.Compare(a.Name, b.Name) })
}

// weigh logs how quick each machine has lately been. It isn't done unasked, since it may move gigabytes.
func (s *Server) weigh(c *call) error {
	var req api.WeighRequest
	if err := c.decode(&req); err != nil {
		return err
	}
	ctx, cancel := c.briefly()
	defer cancel()
	status, err := s.cfg.Catalog.Status(ctx, &wire.Empty{})
	if err != nil {
		return err
	}
	var speeds map[string]float32
	if !req.Reset {
		speeds = speedsOf(status.Nodes)
	}
	if !req.Reset && len(speeds) < 2 {
		return api.Errorf(api.CodeInvalidRequest, "Let the cluster serve its usual searches for a few minutes, and try again.",
			"fewer than two machines have searched for long enough to be compared")
	}
	if !req.Reset {
		keepUnmeasured(status.Nodes, speeds)
	}
	if req.DryRun {
		return c.answer(weightsOf(status.Nodes, speeds))
	}
	command := &wire.Command{Kind: &wire.Command_SetSpeeds{SetSpeeds: &wire.SetSpeeds{ByMachine: speeds}}}
	return s.writer.submit(c, command, weightsOf(status.Nodes, speeds))
}

// speedsOf compares the machines that have searched for long enough.
func speedsOf(nodes []*wire.NodeStatus) map[string]float32 {
	chargedUs, busyUs := map[string]uint64{}, map[string]uint64{}
	for _, n := range nodes {
		chargedUs[n.Node.GetMachine()] += n.ChargedUs
		busyUs[n.Node.GetMachine()] += n.BusyUs
	}
	rates := map[string]float64{}
	for machine, busy := range busyUs {
		if busy >= uint64(leastMeasured.Microseconds()) && chargedUs[machine] > 0 {
			rates[machine] = float64(chargedUs[machine]) / float64(busy)
		}
	}
	sorted, speeds := slices.Sorted(maps.Values(rates)), map[string]float32{}
	for machine, rate := range rates {
		ratio := min(max(rate/sorted[len(sorted)/2], 1.0/mostSpeedRatio), mostSpeedRatio)
		speeds[machine] = float32(math.Round(ratio/speedStep) * speedStep)
	}
	return speeds
}

// keepUnmeasured adds the earlier speed of each machine that has no new one, as after its restart.
func keepUnmeasured(nodes []*wire.NodeStatus, speeds map[string]float32) {
	for _, n := range nodes {
		machine, earlier := n.Node.GetMachine(), n.Node.GetSpeed()
		if speeds[machine] == 0 && earlier != 0 {
			speeds[machine] = earlier
		}
	}
}

// weightsOf returns the machines' weights once they have these speeds.
func weightsOf(nodes []*wire.NodeStatus, speeds map[string]float32) (weights api.Weights) {
	byName := map[string]api.MachineWeight{}
	for _, n := range nodes {
		node := proto.CloneOf(n.Node)
		node.Speed = speeds[node.Machine]
		m := byName[node.Machine]
		m.Machine, m.Speed, m.Given = node.Machine, float64(node.Speed), node.Weight > 0
		m.Cores += float64(node.Cores)
		m.Weight += node.Capacity()
		byName[node.Machine] = m
	}
	weights.Machines = []api.MachineWeight{}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		m := byName[name]
		m.Cores, m.Speed, m.Weight = toThousandths(m.Cores), toThousandths(m.Speed), toThousandths(m.Weight)
		weights.Machines = append(weights.Machines, m)
	}
	return weights
}

// toThousandths hides the digits that a float32 gains as a float64.
func toThousandths(x float64) float64 { return math.Round(x*1000) / 1000 }

func shardsInOneZone(status *wire.ClusterStatus) (shards float64) {
	for _, count := range status.ServedOnlyIn {
		shards += float64(count)
	}
	return shards
}
