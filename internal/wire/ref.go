package wire

// RefBit is set in the id of a branch or tag, and in no repository's. In all else a ref is a repository to shards.
// Without that bit, refs' ids are dense and start at 1. They are reused, once the log floor has passed their deletion.
const RefBit uint32 = 1 << 31

// IsRef reports whether an id is that of a branch or tag.
func IsRef(id uint32) bool { return id&RefBit != 0 }
