package wire

// SliceKey names one shard's slice of a bundle.
type SliceKey struct {
	Object string
	Shard  uint32
}
