package gateway

import (
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// advisedFrom is the content of a shard from which a split is advised. It leaves a fifth of limits.ShardBytes for the days that one may take.
const advisedFrom = limits.ShardBytes / 5 * 4

var splitObstacles = map[wire.SplitObstacle]string{
	wire.SplitObstacle_AWAITS_REPAIR:     api.SplitAwaitsRepair,
	wire.SplitObstacle_AWAITS_REPLICAS:   api.SplitAwaitsReplicas,
	wire.SplitObstacle_AWAITS_ROOM:       api.SplitAwaitsRoom,
	wire.SplitObstacle_AWAITS_REQUESTS:   api.SplitAwaitsRequests,
	wire.SplitObstacle_AWAITS_UPGRADE:    api.SplitAwaitsUpgrade,
	wire.SplitObstacle_AWAITS_CHECKPOINT: api.SplitAwaitsCheckpoint,
}

func (s *Server) resize(c *call) error {
	var shape api.Shape
	if err := c.decode(&shape); err != nil {
		return err
	}
	const hint = `Send a body such as {"shards": 16} or {"replicas": 2}.`
	change := &wire.SetShape{}
	if shape.Shards == nil && shape.Replicas == nil {
		return api.Errorf(api.CodeInvalidRequest, hint, "the request changes nothing")
	}
	if shape.Shards != nil {
		if *shape.Shards < 1 || *shape.Shards > limits.Shards {
			return api.Errorf(api.CodeInvalidRequest, hint, "shards must be from 1 to %d", limits.Shards)
		}
		change.Shards = uint32(*shape.Shards)
	}
	if shape.Replicas != nil {
		if *shape.Replicas < 1 || *shape.Replicas > limits.Replicas {
			return api.Errorf(api.CodeInvalidRequest, hint, "replicas must be from 1 to %d", limits.Replicas)
		}
		change.Replicas = uint32(*shape.Replicas)
	}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_SetShape{SetShape: change}}, shape)
}

// shardsOf describes the shards, and their growth.
func shardsOf(status *wire.ClusterStatus, now time.Time) api.ShardStatus {
	cluster := status.Cluster
	shards := api.ShardStatus{
		Total: cluster.Serving().Len(), Target: int(cluster.Target()), Serving: int(status.Serving), Replicated: int(status.Replicated),
		Merging: int(status.Merging), WithoutRoom: int(status.WithoutRoom), LargestBytes: int64(status.LargestShardBytes),
		PostponedChanges: int(status.PostponedRefilings),
	}
	if !cluster.IsGrowing() {
		shards.Advised = advisedShards(cluster, status.LargestShardBytes)
		return shards
	}
	shards.Split = &api.Split{Shards: int(cluster.OpenSplits()), Done: toThousandths(splitsDone(cluster)), WaitsFor: splitObstacles[status.SplitObstacle]}
	// Splits that are open together get on together, so their pace shows only once one has ended.
	if done := shards.Split.Done; done > 0 && cluster.Splits.GetRetired() > cluster.Growth.GetFrom() {
		taken := max(0, now.Sub(time.UnixMilli(cluster.Growth.GetAskedMs())))
		shards.Split.SecondsLeft = int64(taken.Seconds()*(1-done)/done) + 1
	}
	return shards
}

// advisedShards returns the next count of equal shards at which the largest is under advisedFrom, or 0 if it is now.
func advisedShards(cluster *wire.Cluster, largest uint64) int {
	if largest < advisedFrom {
		return 0
	}
	serving := cluster.Serving()
	shards := int(1/serving.RangeOf(cluster.GetSplits().GetSwitched()).Share() + 0.5) // As if all were as large as the first.
	for ; largest >= advisedFrom && shards < limits.Shards; largest /= 2 {
		shards = min(2*shards, limits.Shards)
	}
	if shards <= serving.Len() {
		return 0
	}
	return shards
}

// splitsDone returns which part of the work of the latest resize is done. A split's work is its share of the hashes, and a switch is half of it.
func splitsDone(cluster *wire.Cluster) float64 {
	var all, done float64
	for shard := cluster.GetGrowth().GetFrom(); shard < cluster.Target()-cluster.GetShards(); shard++ {
		work := cluster.Live().RangeOf(shard).Share()
		all += work
		if shard < cluster.GetSplits().GetRetired() {
			done += work
		} else if shard < cluster.GetSplits().GetSwitched() {
			done += work / 2
		}
	}
	if all == 0 {
		return 1
	}
	return done / all
}

func roomWaitsOf(n *wire.NodeStatus) (waits []api.RoomWait) {
	for _, w := range n.RoomWaits {
		waits = append(waits, api.RoomWait{Work: w.Work, Bytes: int64(w.Bytes)})
	}
	return waits
}
