package codec

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
)

// randomText mixes noise, pieces of the dictionary (its end too), repeats from any distance, and runs.
func randomText(r *rand.Rand, size int) []byte {
	var text []byte
	for len(text) < size {
		n := 1 + r.IntN(1<<r.IntN(11))
		switch kind := r.IntN(4); {
		case kind == 0:
			text = append(text, dictionary[DictionarySize-n-r.IntN(1<<r.IntN(16)):][:n]...)
		case kind == 1 && len(text) > 0:
			distance := 1 + r.IntN(min(len(text), 1<<r.IntN(18)))
			for range n {
				text = append(text, text[len(text)-distance])
			}
		default:
			for range n {
				text = append(text, byte(r.Uint32()))
			}
		}
	}
	return text[:size]
}

// decodeBoth checks that whatever the fast decoder accepts, the library decodes
// alike, and that the fast one writes nowhere outside of its Slack.
func decodeBoth(t *testing.T, block []byte, size int) (text []byte, ok, fast bool) {
	const margin = 64
	text = make([]byte, size)
	ok = decodePortable(text, block)
	long := make([]byte, size)
	longOK := decodeLong(long, block)
	if ok && len(block) > 0 {
		require.True(t, longOK && bytes.Equal(text, long), "the long decoder differs on %x", block)
	}
	space := make([]byte, margin+size+Slack+margin)
	fast = len(block) > 0 && decodeFast(space[margin:margin+size], slices.Grow(block, Slack))
	if fast {
		require.True(t, ok && bytes.Equal(text, space[margin:margin+size]), "the decoders differ on %x", block)
	}
	require.Equal(t, make([]byte, 2*margin), slices.Concat(space[:margin], space[margin+size+Slack:]))
	return text, ok, fast
}

func TestRoundTripAndDamage(t *testing.T) {
	e, fastOnes := NewEncoder(), 0
	const seeds = 500
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		text := randomText(r, 1+r.IntN(1<<r.IntN(19)))
		block := e.Append(nil, text)
		require.Equal(t, block, NewEncoder().Append(nil, text), "seed %d: earlier blocks changed the output", seed)
		got, ok, fast := decodeBoth(t, block, len(text))
		require.True(t, ok && bytes.Equal(text, got), "seed %d", seed)
		if fast {
			fastOnes++
		}
		got, ok = Decode([]byte("x"), block, len(text))
		require.True(t, ok && "x"+string(text) == string(got), "seed %d", seed)
		_, ok = Decode(nil, block, len(text)+1)
		require.False(t, ok, "seed %d", seed)
		for range 4 {
			block[r.IntN(len(block))] = byte(r.Uint32())
			decodeBoth(t, block, len(text))
			decodeBoth(t, block[:r.IntN(len(block))], r.IntN(len(text)))
		}
	}
	if runtime.GOARCH == "amd64" {
		require.Greater(t, fastOnes, seeds/2)
	}
}

func TestTheDictionaryIsUsed(t *testing.T) {
	require.Len(t, dictionary, DictionarySize)
	text := []byte("\tif err != nil {\n\t\treturn nil, err\n\t}\n\treturn false;\n")
	require.Less(t, len(NewEncoder().Append(nil, text)), len(text)/2)
}

func FuzzDecode(f *testing.F) {
	f.Add(NewEncoder().Append(nil, dictionary[100:400]), uint16(300))
	f.Add(NewEncoder().Append(nil, bytes.Repeat([]byte("abc"), 200)), uint16(600))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		decodeBoth(t, data, int(size))
		if len(data) > 0 {
			text, ok, _ := decodeBoth(t, NewEncoder().Append(nil, data), len(data))
			require.True(t, ok && bytes.Equal(data, text))
		}
	})
}

// BenchmarkCodec uses enough blocks of Go's source that the processor can't learn their branches.
func BenchmarkCodec(b *testing.B) {
	dir, err := corpus.GoSource()
	require.NoError(b, err)
	paths, err := filepath.Glob(dir + "/net/http/*.go")
	require.NoError(b, err)
	var text []byte
	for _, path := range paths {
		file, err := os.ReadFile(path)
		require.NoError(b, err)
		text = append(text, file...)
	}
	const size = 2048
	text = text[:len(text)/size*size]
	e, buffer := NewEncoder(), make([]byte, size, 2*size)
	var blocks [][]byte
	for piece := range slices.Chunk(text, size) {
		blocks = append(blocks, slices.Grow(e.Append(nil, piece), Slack))
	}
	b.Logf("compressed to %.4f", float64(len(slices.Concat(blocks...)))/float64(len(text)))
	run := func(name string, each func(i int)) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				for i := range blocks {
					each(i)
				}
			}
		})
	}
	run("encode", func(i int) { e.Append(buffer[:0], text[i*size:][:size]) })
	run("decode", func(i int) { Decode(buffer[:0], blocks[i], size) })
	run("decodePortable", func(i int) { decodePortable(buffer, blocks[i]) })
}

func TestLongTextsOfEveryPeriod(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, period := range []int{1, 2, 3, 7, 1000, 60_000, 3 * longText} {
		text := bytes.Repeat(randomText(r, period), 3*longText/period)
		got, ok := Decode(nil, NewEncoder().Append(nil, text), len(text))
		require.True(t, ok && bytes.Equal(text, got), "period %d", period)
	}
}
