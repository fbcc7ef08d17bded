package room

// These are the prices of what has yet to be written.
const (
	// PerByte is what a byte of a push is taken to need. Random letters take 2.3 bytes, and source code under one.
	// A byte of locations takes one, and adds up to two to the reserve.
	PerByte = 3
	// RowBytes is about what a location takes, besides its path.
	RowBytes = 128
	// PerMergedRowByte is what a merge of runs needs for each byte that it keeps, since it spills twice as much as it writes.
	PerMergedRowByte = 3
)

// Replica is what one replica adds to its disk's Books.
type Replica struct {
	// Passing is what its folder will give back, such as the files of a merge that is under way.
	Passing int64
	// Unwritten is what is still in memory, in bytes of content.
	Unwritten int64
	// Merge is what its largest merge needs.
	Merge int64
	// Refiling is what a second row for each of its locations would take, less what its dead rows take already.
	Refiling int64
}

// Books describe one disk at one moment, in bytes.
type Books struct {
	Free int64
	// Replica sums the replicas up. Its Merge is the largest, since large merges take turns.
	Replica
}

// Add enters a replica.
func (b *Books) Add(r Replica) {
	b.Passing += r.Passing
	b.Unwritten += r.Unwritten
	b.Merge = max(b.Merge, r.Merge)
	b.Refiling += r.Refiling
}

// Usable is the free space once the writes that are under way have ended.
func (b *Books) Usable() int64 { return b.Free + b.Passing - PerByte*b.Unwritten }

// Reserve is the standing reserve: room to refile or delete every location once, and then to merge.
func (b *Books) Reserve() int64 { return b.Merge + b.Refiling }

// Spare is by how much the replicas may grow. It is negative if the reserve isn't whole.
func (b *Books) Spare() int64 { return b.Usable() - b.Reserve() }
