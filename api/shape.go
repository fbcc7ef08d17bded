package api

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
