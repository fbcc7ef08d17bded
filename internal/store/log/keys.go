package log

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// What etcd holds. Numbers are big-endian.
//
//	/spur/head                      format(1) epoch(8) hash(32)
//	/spur/entries/<epoch, 16 hex>   format(1) epoch(8) hash(32) parent(32) payload
//	/spur/anchor                    the caller's bytes
//	/spur/head/sealed               once the log has left this etcd: the other one's claim
//	/spur/claim                     if the log is moving to this etcd, or has: a random id
//	/spur/copied                    while it is moving here: the last entry so far, as a head
//	/spur/note                      the last note of the Board, as an entry of epoch 1
//
// The format byte is never raised, since no hash covers it: a later release's could not be told from damage. It is payloads that have versions.
const (
	format      = 1
	headSize    = 1 + 8 + 32
	entryHeader = headSize + 32
)

var (
	headKey   = []byte("/spur/head")
	anchorKey = []byte("/spur/anchor")
	// sealKey follows headKey, so that one read up to headEnd finds both.
	sealKey   = []byte("/spur/head/sealed")
	headEnd   = []byte("/spur/head0")
	claimKey  = []byte("/spur/claim")
	copiedKey = []byte("/spur/copied")
	noteKey   = []byte("/spur/note")
)

const entryPrefix = "/spur/entries/"

func entryKey(epoch uint64) []byte { return fmt.Appendf(nil, "%s%016x", entryPrefix, epoch) }

func encodeHead(p Position) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{format}, p.Epoch), p.Hash[:]...)
}

func encodeEntry(e Entry) []byte {
	return append(append(encodeHead(e.Position), e.Parent[:]...), e.Payload...)
}

func hasSeal(found []*mvccpb.KeyValue) bool {
	return len(found) > 0 && bytes.Equal(found[len(found)-1].Key, sealKey)
}

// decodeHead takes the result of reading headKey. If that read went on to headEnd, it may fail with ErrMoved.
func decodeHead(found []*mvccpb.KeyValue) (Position, error) {
	if len(found) == 0 {
		return Position{}, nil
	}
	if hasSeal(found) {
		return Position{}, ErrMoved
	}
	return decodePosition(found[0], headSize)
}

func decodePosition(kv *mvccpb.KeyValue, minSize int) (Position, error) {
	if len(kv.Value) < minSize || kv.Value[0] != format {
		return Position{}, fmt.Errorf("%w: %s isn't in format %d", ErrDamaged, kv.Key, format)
	}
	return Position{binary.BigEndian.Uint64(kv.Value[1:]), [32]byte(kv.Value[9:])}, nil
}

func decodeEntry(kv *mvccpb.KeyValue) (Entry, error) {
	position, err := decodePosition(kv, entryHeader)
	if err != nil {
		return Entry{}, err
	}
	entry := Position{position.Epoch - 1, [32]byte(kv.Value[headSize:])}.Next(kv.Value[entryHeader:])
	if entry.Position != position {
		return Entry{}, fmt.Errorf("%w: %s fails its hash", ErrDamaged, kv.Key)
	}
	return entry, nil
}
