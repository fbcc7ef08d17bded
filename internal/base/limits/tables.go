package limits

// A shard keeps rows in memory for each file. These bound what they take.
const (
	// fileBytes is for a private file with new content, apart from its path and its blocks of text.
	fileBytes = 256
	// tombstoneBytes is for the record that a file is gone, until a merge drops both.
	tombstoneBytes = 84
	// textPerTableByte follows from a row of 8 bytes for each block, whose lines have 1 KB or more on average.
	textPerTableByte = 128
)

// TableBytesToAdd bounds the memory that a shard needs for a new file.
func TableBytesToAdd(pathBytes, contentBytes int) uint64 {
	return uint64(fileBytes+min(pathBytes, OrdinaryPathBytes)) + TableBytesOfText(contentBytes)
}

// TableBytesOfText is the part of TableBytesToAdd that is for the content.
func TableBytesOfText(contentBytes int) uint64 { return uint64(contentBytes / textPerTableByte) }

// TableBytesToRemove bounds the memory that a shard needs for a while to remove a file.
func TableBytesToRemove(pathBytes int) uint64 {
	return uint64(tombstoneBytes + min(pathBytes, OrdinaryPathBytes))
}

// TableBytesForOthers is the room that an owner must leave free when its files take so many bytes. So no owner can use up
// everyone's, the next one leaves some again, and a cluster with a single owner still has the use of eight ninths.
func TableBytesForOthers(held uint64) uint64 { return held / 8 }
