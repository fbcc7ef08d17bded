package postings

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func randomBytes(r *rand.Rand, size int) []byte {
	data, sparse := make([]byte, size, size+vectorSlack), r.IntN(3)
	for i := range data {
		data[i] = [...]byte{byte(r.Uint32()), byte(r.Uint32() & r.Uint32()), byte(r.Uint32() | r.Uint32())}[sparse]
	}
	return data
}

func TestOnesAgreeWithThePlainTwin(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		data := randomBytes(r, 1+r.IntN(1<<r.IntN(12)))
		start := r.UintN(uint(len(data)) * 8)
		end, first := start+r.UintN(uint(len(data))*8), r.Uint32()
		require.Equal(t, appendOnesPlain([]uint32{7}, data, start, end, first), appendOnes([]uint32{7}, data, start, end, first), "seed %d", seed)
	}
}

func TestLowsAgreeWithThePlainTwin(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		width, at := 1+r.UintN(28), r.UintN(100)
		var positions []uint32
		for bucket := r.Uint32N(3); len(positions) < 200 && bucket < 1<<(31-width) && r.IntN(50) > 0; bucket += 1 + r.Uint32N(3) {
			positions = append(positions, bucket+uint32(len(positions)))
		}
		lows := randomBytes(r, int(at+uint(len(positions))*width)/8+Slack)
		from, to := r.Uint32N(4<<width), r.Uint32N(1<<min(31, width+8))
		want, got := slices.Clone(positions), slices.Clone(positions)
		require.Equal(t, want[:addLowsPlain(want, lows, at, width, from, to)], got[:addLows(got, lows, at, width, from, to)], "seed %d", seed)
	}
}

func TestThePlainIntersectionAgreesWithKeepAmong(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		values, others := randomList(r, 1<<14), randomList(r, 1<<14)
		want := appendSharedPlain(nil, values, others)
		require.True(t, slices.Equal(want, KeepAmong(values, others)), "seed %d", seed)
	}
}
