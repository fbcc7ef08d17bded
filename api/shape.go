package api

// Shape is PATCH /api/v1/cluster, and its answer. What it leaves out stays as it is.
type Shape struct {
	// Shards is how many the cluster is to have. They can only become more.
	Shards *int `json:"shards,omitempty"`
	// Replicas is how many each shard is to have.
	Replicas *int `json:"replicas,omitempty"`
}

// Split is the progress towards more shards.
type Split struct {
	// Shards counts those that are being split just now.
	Shards int `json:"shards"`
	// Done goes from 0 to 1. SecondsLeft assumes the pace so far, and is 0 until there is one.
	Done        float64 `json:"done"`
	SecondsLeft int64   `json:"seconds_left"`
	// WaitsFor is empty if it only needs time.
	WaitsFor string `json:"waits_for,omitempty"`
}

// What a Split may wait for.
const (
	// SplitAwaitsRepair: a repository is damaged, or a checkpoint is being written again.
	SplitAwaitsRepair = "repair"
	// SplitAwaitsReplicas: a replica is down, or is being moved.
	SplitAwaitsReplicas = "replicas"
	// SplitAwaitsRoom: a machine lacks free space.
	SplitAwaitsRoom = "room"
	// SplitAwaitsRequests: an export or another long request still asks a shard that has been split.
	SplitAwaitsRequests = "requests"
	// SplitAwaitsCheckpoint: no replica of a new shard can store its checkpoint.
	SplitAwaitsCheckpoint = "checkpoint"
	// SplitAwaitsUpgrade: an upgrade has yet to be finished.
	SplitAwaitsUpgrade = "upgrade"
)

// Zone is the shard processes that may all be lost at once, such as those of one data centre.
type Zone struct {
	// Name is empty for the processes that were given none, though others were.
	Name      string `json:"name"`
	Processes int    `json:"processes"`
	Up        int    `json:"up"`
	// ServesAlone counts the shards that would be missing without the zone.
	ServesAlone int `json:"serves_alone"`
}

// WeighRequest is POST /api/v1/cluster/weights.
type WeighRequest struct {
	// DryRun changes nothing. Reset forgets all measurements.
	DryRun bool `json:"dry_run,omitempty"`
	Reset  bool `json:"reset,omitempty"`
}

// Weights is its answer.
type Weights struct {
	Machines []MachineWeight `json:"machines"`
}

// MachineWeight says what a machine's part of the load is in proportion to.
type MachineWeight struct {
	Machine string  `json:"machine"`
	Cores   float64 `json:"cores"`
	// Speed is how quickly its cores search, where the median machine's are 1. It is 0 if it has searched too little to tell.
	Speed float64 `json:"speed"`
	// Weight is the one that its operator has Given, or else its cores at their speed.
	Weight float64 `json:"weight"`
	Given  bool    `json:"given"`
}
