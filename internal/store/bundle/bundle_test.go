package bundle_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

// object is a Source that holds one bundle, and counts requests.
type object struct {
	data     []byte
	requests int
}

func (o *object) Get(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	o.requests++
	return o.data[min(offset, int64(len(o.data))):min(offset+length, int64(len(o.data)))], nil
}

func add(b *bundle.Builder, path, content string) blob.ID {
	id, _ := blob.Hash([]byte(content))
	b.AddOp(&wire.Op{Blob: id[:], Path: []byte(path)})
	b.AddBlob(id, []byte(content))
	return id
}

// sample is what testdata/v1.bundle holds.
func sample() *bundle.Builder {
	first, second := bundle.NewBuilder(sharding.Even(4)), bundle.NewBuilder(sharding.Even(4))
	add(first, "main.go", "package main\n")
	add(first, "long.txt", strings.Repeat("a line that repeats\n", 50))
	add(second, "copy.go", "package main\n")
	big := blob.Oversized([]byte("big\xff"))
	second.AddOp(&wire.Op{Blob: big[:], Path: []byte("big\xff"), Remove: true, Oversized: true})
	first.Absorb(second, 1)
	return first
}

// describe prints all that a bundle holds.
func describe(source bundle.Source, ref *wire.BundleRef) (lines []string, err error) {
	stored, err := bundle.ReadSlices(context.Background(), source, ref, 0, 3)
	for shard, data := range stored {
		slice, err := bundle.DecodeSlice(ref, data)
		if err != nil {
			return nil, err
		}
		for _, op := range slice.Ops {
			lines = append(lines, fmt.Sprintf("%d %.3x %q tag=%d remove=%t oversized=%t", shard, op.Blob, op.Path, op.Tag, op.Remove, op.Oversized))
		}
		for _, b := range slice.Blobs {
			lines = append(lines, fmt.Sprintf("%d %.3x holds %.12q, %d bytes", shard, b.Id, b.Content, len(b.Content)))
		}
	}
	slices.Sort(lines)
	return lines, err
}

var sampleLines = []string{
	`0 dc125c "big\xff" tag=1 remove=true oversized=true`,
	`2 06ab7d "copy.go" tag=1 remove=false oversized=false`,
	`2 06ab7d "main.go" tag=0 remove=false oversized=false`,
	`2 06ab7d holds "package main", 13 bytes`,
	`3 b70242 "long.txt" tag=0 remove=false oversized=false`,
	`3 b70242 holds "a line that ", 1000 bytes`,
}

func TestAbsorbTagsOperationsAndKeepsContentOnce(t *testing.T) {
	data, ref := sample().Encode()
	lines, err := describe(&object{data: data}, ref)
	require.NoError(t, err)
	require.Equal(t, sampleLines, lines)
}

func TestOpensTheStoredFixture(t *testing.T) {
	data, err := os.ReadFile("testdata/v1.bundle")
	require.NoError(t, err)
	lines, err := describe(&object{data: data}, &wire.BundleRef{HeaderLength: 18, Size: uint64(len(data))})
	require.NoError(t, err)
	require.Equal(t, sampleLines, lines)
}

func TestAnyDamageIsAnError(t *testing.T) {
	data, ref := sample().Encode()
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 0x10
		for _, damaged := range [][]byte{flipped, data[:i]} {
			_, err := describe(&object{data: damaged}, ref)
			require.ErrorIs(t, err, frame.ErrDamaged, "byte %d", i)
		}
	}
}

func TestAnyRangeOfShardsTakesAtMostTwoRequests(t *testing.T) {
	const shards = 300
	for files, wantRequests := range map[int]int{40: 1, 1000: 2} {
		random := rand.NewChaCha8([32]byte{})
		builder, inShard := bundle.NewBuilder(sharding.Even(shards)), map[uint32][]string{}
		for i := range files {
			content := make([]byte, 500)
			_, _ = random.Read(content)
			shard := add(builder, fmt.Sprint(i), string(content)).Shard(shards)
			inShard[shard] = append(inShard[shard], string(content))
		}
		data, ref := builder.Encode()
		ref.Object = "b"
		recent := bundle.NewRecent(1 << 24)
		recent.Add("b", data)
		for first := uint32(0); first < shards; first += 37 {
			last, source := first+50, &object{data: data}
			stored, err := bundle.ReadSlices(t.Context(), source, ref, first, last)
			require.NoError(t, err)
			require.LessOrEqual(t, source.requests, wantRequests)
			served, err := recent.ReadSlices(t.Context(), &wire.SlicesRequest{Bundle: ref, First: first, Last: last})
			require.NoError(t, err)
			require.Equal(t, stored, served.Slices)
			for shard := range uint32(shards) {
				if shard < first || shard > last || inShard[shard] == nil {
					require.NotContains(t, stored, shard)
					continue
				}
				slice, err := bundle.DecodeSlice(ref, stored[shard])
				require.NoError(t, err)
				require.Len(t, slice.Blobs, len(inShard[shard]))
				for i, b := range slice.Blobs {
					require.Equal(t, inShard[shard][i], string(b.Content))
				}
			}
		}
		_, err := recent.ReadSlices(t.Context(), &wire.SlicesRequest{Bundle: &wire.BundleRef{Object: "other"}})
		require.Error(t, err)
	}
}

// FuzzRead seals its input, so that the parsers behind the checksums are reached.
func FuzzRead(f *testing.F) {
	data, err := os.ReadFile("testdata/v1.bundle") // It has no salt, so its slices pass in every worker.
	require.NoError(f, err)
	ref := &wire.BundleRef{HeaderLength: 18}
	f.Add(data[:ref.HeaderLength-4], data[ref.HeaderLength:])
	stored, _ := bundle.ReadSlices(f.Context(), &object{data: data}, ref, 0, 3)
	for _, slice := range stored {
		f.Add([]byte{}, slice[:len(slice)-4])
	}
	f.Fuzz(func(t *testing.T, table, rest []byte) {
		header := frame.Seal(slices.Clone(table), 0)
		if _, err := describe(&object{data: slices.Concat(header, rest)}, &wire.BundleRef{HeaderLength: uint32(len(header))}); err != nil {
			require.True(t, errors.Is(err, frame.ErrDamaged) || errors.Is(err, release.ErrTooNew), err)
		}
		if _, err := bundle.DecodeSlice(nil, frame.Seal(slices.Clone(rest), 0)); err != nil {
			require.ErrorIs(t, err, frame.ErrDamaged)
		}
	})
}

func TestALaterVersionIsNotDamage(t *testing.T) {
	later := frame.Seal([]byte("SPURBDL\xff"), 0)
	_, read := describe(&object{data: later}, &wire.BundleRef{HeaderLength: uint32(len(later))})
	_, checked := bundle.Check(later, 0)
	for _, err := range []error{read, checked} {
		require.ErrorIs(t, err, release.ErrTooNew)
		require.NotErrorIs(t, err, frame.ErrDamaged)
	}
}
