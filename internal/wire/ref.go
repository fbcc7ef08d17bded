package wire

// RefBit is set in the id of a branch or tag, and in no repository's. In all else a ref is a repository to shards.
// Without that bit, refs' ids are dense and start at 1. They are reused, once the log floor has passed their deletion.
const RefBit uint32 = 1 << 31

// IsRef reports whether an id is that of a branch, a tag or a history.
func IsRef(id uint32) bool { return id&RefBit != 0 }

// HistoryBits are both set in the id of a repository's history, which is a ref to all that stores, repairs or collects it.
// Without them, its id is one of the refs' numbers.
const HistoryBits = RefBit | 1<<30

// IsHistory reports whether an id is that of a history.
func IsHistory(id uint32) bool { return id >= HistoryBits }
