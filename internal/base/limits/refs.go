package limits

// The files of branches and tags. Each takes memory on its shard, even if its content is stored already.
const (
	// RepoRefFilesPerShard bounds what one change of a repository's access has a shard file anew.
	RepoRefFilesPerShard = 250_000
	// MostRepoRefFiles is as many as the largest push has.
	MostRepoRefFiles = 5_000_000
	// RefFilesPerShard is a third of what a full shard has of default branches.
	RefFilesPerShard = 2_000_000
)

// RepoRefFiles bounds the files of all refs of one repository, in a cluster of so many shards.
func RepoRefFiles(shards int) uint64 {
	return min(uint64(shards)*RepoRefFilesPerShard, MostRepoRefFiles)
}

// ClusterRefFiles bounds the files of all refs in such a cluster.
func ClusterRefFiles(shards int) uint64 { return uint64(shards) * RefFilesPerShard }
