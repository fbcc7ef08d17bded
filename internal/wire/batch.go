package wire

import "google.golang.org/protobuf/encoding/protowire"

// VisibleOfBatch returns the Visible of an encoded Batch, or zero if it is malformed. It passes over the commands without decoding them.
func VisibleOfBatch(encoded []byte) uint64 {
	wanted := (&Batch{}).ProtoReflect().Descriptor().Fields().ByName("visible").Number()
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return 0
		}
		if number == wanted {
			visible, _ := protowire.ConsumeVarint(encoded[protowire.SizeTag(number):])
			return visible
		}
		encoded = encoded[size:]
	}
	return 0
}
