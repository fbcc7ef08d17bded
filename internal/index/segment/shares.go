package segment

import (
	_ "embed" // for the tables
	"math"
)

// These say, for each slot, what share of the blocks of other code has it, and what share of its paths. They are
// the same for every shard, so a plan that goes by them tells nothing of what one holds. Command train/shares writes them.
var (
	//go:embed shares-text.bin
	sharesInText string
	//go:embed shares-paths.bin
	sharesInPaths string
)

// stepsPerHalving puts a share in a byte, to within 5%.
const stepsPerHalving = 8

// EncodeShare returns the byte that stands for a share in the tables. A higher one is commoner.
func EncodeShare(share float64) byte {
	return byte(max(0, math.Round(math.MaxUint8+stepsPerHalving*math.Log2(share))))
}

var decodedShares = func() (shares [math.MaxUint8 + 1]float32) {
	for code := range shares {
		shares[code] = float32(math.Exp2(float64(code-math.MaxUint8) / stepsPerHalving))
	}
	return shares
}()

func sharesOf(ofLines bool) string {
	if ofLines {
		return sharesInPaths
	}
	return sharesInText
}

// expected returns a slot with the count that the tables give it in the view's mask.
func (fd *finder) expected(slot uint32) listed {
	share := sharesOf(fd.stored.ofLines)[slot]
	return listed{slot: slot, share: share, count: 1 + uint32(decodedShares[share]*float32(fd.seenBlocks()))}
}

// CountSlots adds the length of each slot's list to counts, and returns the number of blocks. It leaves a small segment out.
func (s *Segment) CountSlots(counts []int) (blocks int) {
	if s.stored.small() {
		return 0
	}
	for bucket := range s.stored.bucketCount() {
		for r := s.stored.readBucket(bucket); r.next(s.stored); {
			counts[r.slot] += int(r.count)
		}
	}
	return int(s.stored.blocks)
}
