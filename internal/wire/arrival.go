package wire

import (
	"bytes"
	"cmp"
)

// Compare orders patches by epoch, by history, and then by key, which follows the mainline.
func (a *Arrival) Compare(b *Arrival) int { return a.compareTo(b.GetEpoch(), b.GetRepo(), b.GetKey()) }

func (a *Arrival) compareTo(epoch uint64, repo uint32, key []byte) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), epoch), cmp.Compare(a.GetRepo(), repo), bytes.Compare(a.GetKey(), key))
}

// EndOf returns the place after all patches of an epoch.
func EndOf(epoch uint64) *Arrival { return &Arrival{Epoch: epoch + 1} }

// Has reports whether a patch is in the range. It asks for the key only if the epoch doesn't decide.
func (r *Arrivals) Has(epoch uint64, repo uint32, key func() []byte) bool {
	first, last := r.GetAfter().GetEpoch(), r.GetThrough().GetEpoch()
	if epoch != first && epoch != last {
		return first < epoch && epoch < last
	}
	own := key()
	return r.GetAfter().compareTo(epoch, repo, own) < 0 && r.GetThrough().compareTo(epoch, repo, own) >= 0
}
